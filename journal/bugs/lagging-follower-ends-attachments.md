# A pause beside a lagging follower ended attachments (partly open)

**Found by.** The fleet runs of 0.4.0 and 0.5.0 on 100 machines.

**Symptom.** One machine lacked CPU time for a whole run, and received 30 to 120 MB/s where others received about 25. Daemons on two other machines were then paused for 12 s.
Twenty small volumes had their leader on a paused daemon and a follower on the slow machine. They elected the third replica after 2.7 s, but served nothing for 7 s or more, and their attachments lapsed.

**Wrong guess.** We suspected the copy log. In the simulator, 64 volumes whose slow followers mostly copied lost no attachment, and wrote again within 6.1 s. The volumes that fail have a follower that *lags within the log*, and so gets no copy log.
The fleet's logs agree: several of the volumes that the root reported as unavailable had no copy pass in that minute.

**Causes.** Both were found in the simulator. The fleet's logs show neither relays nor lags, so they cannot confirm them.

| Cause | Fix |
|---|---|
| A standby that lacked 128 pages got them through the relay, however slowly that lag had grown. The relay timed out after 250 ms, the leader sent the entries itself, and 1 s later it asked the relay again. Relayed entries take no turn, so the copies filled the relay's connection, and no group with a turn could start a frame. The eight groups that needed the slow node stored no entry in 11 s | No relay is used while the standby lacks an entry that is 1 s old |
| A new leader confirms no renewal until its no-op commits, which is behind the follower's whole lag. But the class of overdue entries had been [limited](../design/renewal-rounds.md) to logs with renewals in them | Until the first commit of a term, entries that are 2 s old are overdue |

**Results (simulated).** One slow node has a follower of 64 volumes, which write 2.1 MB/s in pages of 4 KiB. After 25 s it lacks up to 210 pages of each, and one of 16 other nodes pauses for 12 s.
Each cell counts the attachments that ended in three seeds: of 12 whose leader paused, and of 12 whose other follower paused.

| Link of the slow node, and time of each of its steps | Before | Only the relay's fix | Only the class | **Both** | Both, and a forced copy |
|---|---|---|---|---|---|
| 1.5 MB/s, 50 ms | 12, 0 | 10, 0 | 12, 0 | **0, 0** | 0, 0 |
| 1 MB/s, 50 ms | 12, 0 | 9, 0 | 12, 0 | **1, 0** | 0, 0 |
| 1 MB/s, no delay | 12, 6 | 10, 3 | Not run | **6, 5** | 0, 0 |
| 0.5 MB/s, 50 ms | 12, 0 | 12, 0 | 12, 6 | **12, 4** | 3, 2 |

**Cost.** The budget of overdue entries, 64 KiB, exceeds the buffer of the slowest link. That link dropped 1,250 packets instead of 470, and writes of volumes that had kept their leader timed out, as the last row shows.
The other capped links did not change: `cap-upgrade` on 40 nodes passed four seeds with 24,500 drops instead of 24,800, and 24 runs of `CappedLink` passed with 64,600 instead of 65,900. The fix has not run on a fleet.

**What remains.** The follower must still store its whole lag before the first commit. If its link needs more than about 5 s for the lags of all affected volumes, their attachments lapse.
A volume that keeps its leader keeps renewing, but at 1.5 MB/s its writes still waited until the pause ended.

| Attempt | Result |
|---|---|
| Overdue entries also for the groups that keep their leader. This run had relays switched off, and one seed | At 1.5 MB/s their writes resumed after 8 s instead of 12 s. At 1 MB/s they took the link from the new leaders, and three of four attachments lapsed instead of none. Not kept |
| A forced copy: if a commit has waited 1 s and every responsive follower lacks over 32 applied entries, `Leader::get_releasable_index` returns the applied index. The follower then copies, and its copy log commits the no-op | The last column; at 1 MB/s or more, all volumes wrote again within 7.2 s. Not kept: it makes one of the two running replicas incomplete just when the third has failed. A pass of a large volume can take far longer than the lag would have, and its writes stop once the [copy log is full](../../docs/design/copy-log.md#limits). It needs a rule that compares the two times, and there was no time left to test one |

**Tests.** `LaggingFollower.GetsNoBacklogThroughARelay` and `LaggingFollower.CatchesUpWithANewLeaderBeforeTheAttachmentLapses` fail without the fixes, and passed 20 seeds with them.
`test_attachments_survive_a_pause_beside_a_lagging_follower` shows what remains; its scenario failed in all 20 seeds.
