# A new ttl ended under a reader that could have used a proxy

**Found by** reading the code of the [readers' renewals](../design/fleet-connections.md). The simulator reproduced it.

**Symptom.** A machine lost its paths to all three replicas of a sealed volume, and a ttl of 1 s was added. The volume was deleted, although the reader could have renewed through the nodes of another attachment.
The same happened with an older ttl, if the reader had been its node's delegate since before that ttl.

**Cause.** A delegate that no member answered, and that knew of no ttl, made an ordinary call only every 20 s. That spares a silent group a storm of probes, but only such a call uses proxies.

**Rejected.** The replicas could hold each new ttl for 20 s longer. Every replaced output that had a reader would then keep its memory for that time, and the second case would remain.
And with the pause removed altogether, a reader without another attachment still lost the volume: its only proxies are the members themselves.

**Fix.** The pause now applies only while the client has no open link, and so no proxy. The call that it skips could only repeat the delegate's own attempts. The idle readers of a popular volume have no such link, so they cause no more connections.
A reader that reaches no member, directly or through a node that it knows, loses its attachment like any client that is cut off.

**A variant**, from an independent tester: a client connects only to each volume's target. If the local node led its other volume, it had no link that could be a proxy, unlike a client of 0.4.0.
An overdue renewal that no member has answered now first opens links to two members of the client's other volumes. That costs a delegate two connections while its group is silent.

**Tests.** `RenewalsThroughProxy.*`.

## The fix brought back a storm of connections

With both changes, the delegate of a job that also writes a volume made 61 connection attempts in 12 s while the replicas dropped all packets. The earlier bound for eight idle jobs was 24.
The delegate now makes no call in that case. Its own attempts alternate between a voter and the same voter through one proxy, so it still has one connection at most.
`RenewalsBesideDisjointVolume.TryOnePathAtATimeWhileTheGroupIsSilent` counts those attempts.

## Reads had the same gap

A read or a write found no proxy either if the client was cut from all three replicas, and its only other link was to its own machine. It failed with `no_quorum`.
A channel that no member has answered for a second now opens the same two links. The test is `ProxySelection.ConnectsToTheMembersOfAnotherVolume`.
