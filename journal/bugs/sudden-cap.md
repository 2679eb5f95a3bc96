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

## Warnings that reach only part of a cell

`cap-upgrade` on 40 simulated nodes had elections in 3 of the new seeds 301 to 360. A trace showed that in the first 1.3 s, only 24 to 31 of the other 39 nodes heard any warning from the capped one. In all three seeds, two followers that had heard none elected a leader.
A node now forwards a warning to all its peers, at most once in 2 s. The test is `LossWarning.*`.

**R7 is still missed.** Seeds 401 to 460 then had no error, lapse or rebuild, but again 3 with an election. The two that were traced have another cause: the capped leader heard no answer of either follower for 3 s, and stepped down.
With 4.5 s instead, those three seeds passed, seed 345 still had two elections, and no scenario test failed because of it. That was not kept: a call fails 6.5 s after its last progress, which assumes 3 s here and 3 s at the followers, and too few seeds were run to show that the bound of 10 s holds.

## A write timed out just after its queue had started to move

After unrelated changes, `CappedLink.*/2` failed with its fixed seed. The cap had dropped one writer's packets for 7.5 s. Its new connection then moved data, and the leader had answered once since, when the write reached its timeout of 8 s.
The time in a queue starts only with a second such answer. A first one within the last second now defers the timeout too, up to the existing test at 9.5 s.

## A leader that keeps its term, but not its claims

The 4.5 s above were rejected because stepping down did three things at once: it ended the leader's answers to clients, on which the bound of 10 s rests; it started its followers' timers; and it made an election certain.
The first two still happen after 3 s. The leader then answers no probe, and its heartbeats lack `kHasQuorum`. Only the third waits until the followers' own 3 s have passed, so an answer in that time ends the episode.
The tests are `SaturatedLeader.*`. [simulator.md](../design/simulator.md) has the result of R7.

## Writers behind the cap lose their attachments

[A later entry](capped-writers-lost-attachments.md) has the fix.

With 72 writers on the capped machine, `CappedLink` ended an attachment in 2 of 40 new seeds. Once clients had stopped connecting to followers in advance, it did so in 6 of 40, and on the test's own seed. In the traced runs, the writer's data
connection was in TCP's backoff for most of the write's 8 s. Before it counted its link as saturated, it sent three probes of 9 KB for a path that drops large packets. For all writers that is several times the link's buffer.

| Option | Seeds with errors |
|---|---|
| Replace a silent data connection after 2 s if its control connection answers | 6 of 40 |
| Probe through proxies although the control connection answers | 5 of 40 |
| No padding while the control connection's round trip shows a queue | 1 of 48; 3 of 48 others |
| That, and keep the data connection for 8 s | 9 of 48 |
| **No padding while it shows a queue or its ping is late** | 1 of 48, in a build with a switch for each option |
| Either rule for padding, and the replacement after 2 s | 4, 2 and 6 of 48 |

These samples are small. Together they suggest that the padding has caused over half of the failures, and that the replacement gains nothing. The test's own seed passes with the last option, but that is chance, so it was not taken.
The seed fails with the chosen one, and `test_writers_behind_a_suddenly_capped_link` is expected to fail.

Not tried: resetting a connection that a link abandons. In the traces, a closed connection still delivered writes of up to 512 KiB four seconds later, outside every budget.

## An upgrade waits beside a capped link

[A later entry](upgrade-waited-for-capped-follower.md) has the fix.

Of four upgrade runs with 50 real nodes, one had not ended after 90 s. Another waited with the reason that a volume needed the node for its quorum, while followers on the capped machine were behind. That is the documented rule.
Restarting such a node would leave the volume to a copying replica if the new daemon failed, so the rule was kept.
