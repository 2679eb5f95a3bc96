# Slow volumes held two queues that a healthy volume needed

**Found by** an independent tester, in two set-ups. In both, one node leads 20 volumes with slow followers, and one volume whose nodes and links have no fault.

| Set-up | The healthy volume | Cause |
|---|---|---|
| Both followers of the slow volumes have 12 Mbit/s | Writes of 1 MiB took 15 to 23 s | Only a group with a single usable follower had an admission window of its own. These groups shrank the node's window, and each healthy write waited for one commit of each of them |
| One client writes to all 21 volumes | A write of 4 KiB failed with `no_quorum` | The leader stops a connection's credit once 32 MiB of its writes wait, whatever their volumes. The healthy write was never sent |

**Fix of the first.** A slow write moves to a window of its set of followers, which all groups with those followers then use until it is idle. A write is slow after 500 ms, or after 125 ms if its window moves less than 32 MiB/s.
The first version moved only the slow writes. The new window then missed the younger ones and admitted too much, which `LogRetention.CommitsWhileFullNodesKeepEntriesForEachOther` showed as seven copy passes. Now all move together.
The age alone would not do, because a full window adapts so that commits take 250 ms at any rate. Always using a window for each set was rejected: a cell has about 500 pairs, so neither the node's limit nor that of a tenant would bound anything.

**Fix of the second.** Once the oldest write of a group has waited for 250 ms, the group's first 10 MiB no longer count for their connection. That covers one attachment's pipeline, whatever the group waits for. They still count for the node's 256 MiB.
Refusing those writes instead would make the client send them again and again.

Neither rule applies while the leader's own link is full, because all groups then wait alike.

**Tests.** `SlowMajority.WithTwoSlowFollowersDoesNotDelayAHealthyVolumeOfItsLeader` and `SlowMajority.DoesNotDelayAHealthyVolumeOfTheSameClient`. Each failed without the fixes.

**Cost.** One connection with many stalled volumes can now hold more than 64 MiB of the leader's heap, within the node's limit.
