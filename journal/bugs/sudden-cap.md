# A capped link let attachments lapse, also on other machines

Partly superseded by [renewal-rounds.md](../design/renewal-rounds.md).

**Found by.** The project's simulator and fleet runs, and an independent, model-run test of availability.

**Symptom.** `CappedLink.*` failed in 9 of 96 runs (16 seeds), with elections and expiries. With 50 real nodes in five network namespaces, an
upgrade beside one capped link ended attachments on the other machines too.

| Cause | Fix | Test |
|---|---|---|
| The floor of a budget fell too slowly, and a leader stopped reporting its losses when they were worst | A loss divides the floor by 32, not 8. A leader reports losses for 4 s | `CappedLink.*` |
| Healthy nodes took the capped machine's losses for their own, until it reported its saturation, and again after each restart. Their floors fell to the minimum | A peer counts only once it has answered. Below 512 KiB, a second machine must have lost a ping too | `CappedNeighbour.*`: the slowest write of another machine took 7.5 to 11.1 s without this, and 3.4 to 4.1 s with it |
| At its minimum, a node sent about 100 KB/s. A renewal waited behind one large write until the attachment had lapsed | Entries that a commit has awaited for 2 s get a class and a budget of their own. A node's minimum could then fall from 16 to 6 KiB, which drops fewer packets | `MinimalBudget.*` |
| The first two seconds dropped all heartbeats of one leader, and so its warning too | One leader's warning extends the node's timeouts for all leaders | `GroupTest.WaitsLongerForASilentLeaderAfterAnotherHasReportedLosses` |

**What remains.** The two hardest cases of `CappedLink.*`, with all roles on the capped machine, failed in 12 of 80 runs before the last three fixes, and in 1 of 122 after them.
Each process must notice the cap by itself. Until then an idle client hands a whole write to TCP, so 18 writers keep the link dropping packets for about 5 s.

With the 50 real nodes, on a machine with other load, one run before these fixes had an election, and ended 126 attachments on other machines. Two of four runs after them had
neither, but ended 13 and 16 of 120 on the capped machine. In the third, the upgrade still waited after 90 s; it restarts no node whose group has a follower outside the log. In the fourth it failed, on starved CPUs.

A lossy leader also steps down after 1.5 s, while its followers still wait for it. With 3 s, the loss of a majority was reported after 10.4 s, so that was undone.

Tried without a gain: 128 KiB after 1.5 s, and 48 KiB after 1 s, for overdue entries. Not built: renewals outside the log, which would change the fencing protocol.
