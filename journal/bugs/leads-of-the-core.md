# Leads of the core

An independent, model-run test of the core left these leads. They were checked by reading the code, not by experiment. None showed a
loss or a wrong answer.

| Lead | Result |
|---|---|
| After a resize, a retried write that has committed gets `invalid_argument` | Fixed: a replica that knows a smaller size asks for a retry (`ParameterUpdate.AWriteWaitsForALeaderWithTheOldSize`) |
| A resent grant holds a volume with no client | [At most 9.5 s](delayed-seal-and-grant.md). It starts a new term, so it admits no old write |
| The leader's loss while a follower copies | [Open](failover-waits-for-copy.md). Calls fail with an explicit error |
| A large discard or `verify` stalls the event loop | `verify` takes 512 pages in a step. The discard is [fixed](large-discard-stalled-daemons.md) |
| A copy and its replay exceed a full volume's reservation | A chunk or entry that does not fit is refused and not acknowledged, so this can only delay |
| 8,192 jobs on one layer exhaust a node's connections | Connections beyond the [limits](readers-exhaust-connections.md) get an error. Not run at that size |
| A follower on a lossy link leaves the log | It catches up by copy passes, and serves no read until it is complete |
