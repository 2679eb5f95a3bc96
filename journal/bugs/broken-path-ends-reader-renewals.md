# One broken path deleted a sealed volume under its reader

**Found by.** An independent tester of the [readers' new renewals](../design/fleet-connections.md), before their release.

**Symptom.** At feature level 3, a mounted volume got a ttl of 5 s, and the path from the reader's machine to the leader broke. The volume was deleted after about 15 s.
The same happened at level 4 when a drain moved all three replicas between two renewals, because only an ordinary call looks up the route.

**Cause.** The reader's single connection always took the last voter that had answered as its proxy, which could be on the reader's own machine. Its fallback to an ordinary call came in time only if the volume had had a ttl at the attach.
The test had cut the reader off from the other follower, and so had left only one choice of proxy.

**Fix.** The second implementation of proxies is gone. An overdue renewal is an ordinary call, whether or not the reader knows of a ttl. Only a delegate waits longer, and its node now tells it the ttl.

**Test.** `DirectRenewalsOnBrokenPath.*`, `MovedVolume.*` and `NodeRenewals.LetTheDelegateReachTheLeaderThroughAFollower`.

**Cost.** Without a node's help, all readers of a group that is silent for 2.5 to 5 s connect to all its members, as in 0.4.0.
