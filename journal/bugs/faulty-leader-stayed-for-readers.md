# A leader behind a faulty link stayed for its readers

**Found by** an independent tester, on real processes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A node's outgoing packets of over 1,400 bytes were dropped. Each of 12 jobs that had to read from it failed with `no_quorum` | A client reported only a waiting write to the [stall detector](stalled-leader.md), and a mount reads before it writes | It reports a waiting read too | `PartialFault.ALeaderThatCannotSendLargePacketsIsReplacedForARead` |
| A node lost 40 to 55% of its packets. Remote readers took up to 21 s, or failed | A [slow leader](../design/slow-nodes.md) stayed if its writer was local | It stays only if the volume has no reader session | `DelayedLink.*` |

The first version counted a read like a write. But only a write shows the leader that it has ended, so an answered read could still cause a handover beside restarts.
So a probe now says which kind waits, and a read counts only beside a faulty link.

**Cost.** While a read waits for over a second, a leader with an idle link tests its paths to the followers about twice a second. A local writer behind a slow link loses its local leader once the volume has a live reader.
