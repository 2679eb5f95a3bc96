# Waiting jobs bypassed their gateways, and the root lost its leader

**Found by.** An independent tester, in a run of 30,000 jobs on 800 nodes.

**Symptom.** Without any fault, the root leader's machine got 44,000 sockets and lost its leadership. 14,039 jobs failed.

**Cause.** A client left its gateway after 0.4 s of silence, 4 s of waiting, or one `GATEWAY_DISCONNECTED`, and then probed every voter. An idle client also refreshed its view at any node as soon as its gateway was waiting.

**Fix.** The gateway reports its search, and the client stays with it. It tries other gateways one at a time, and voters last. Its wait for an answer no longer counts a stall of its own process. [The design](../design/fleet-connections.md) has the details and what remains: the root keeps its leader, but a full link can still fail some jobs for up to 13 s after a stall.

**Tests.** `WaitingJob.*`.

**Cost.** A client whose gateway and several other nodes are cut off from the root finds a working one later: the sixth after about 5 s.
