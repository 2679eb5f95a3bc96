# An old root served names after a pause that its clock had not counted

**Found by** the design of the [lease](../design/root-lease.md), which listed it as an assumption.

**Symptom.** The old voters' machines are paused with stopped clocks, `recover-root` runs, and they resume behind a partition. The old leader answered for the rest of its lease, so two volumes could get one name.

**Cause.** The lease is a time on the leader's own clock.

**Fix.** An answer waits for grants that were requested after it was decided ([design](../../docs/design/root-recovery.md#rounds-of-grants)). The messages are those of 0.4.0, whose nodes answer `request_lease` at once.
The request times now increase strictly, since a stopped clock would give requests before and after the pause the same one.

| Option | Result |
|---|---|
| Count the voters' commit, and ask only a few further grantors | Wrong. A fenced voter still votes in the old group, and a recovery needs only 16 of the 31 grantors, so fewer than 16 can miss all of them |
| Start the round when the request arrives | Wrong. The pause can fall between that round and the creation of the replicas |
| Ask all grantors, after the commit | The [first attempt](open-faults-of-the-root.md#two-roots-after-recover-root): 21% more messages per job in a simulated burst |
| Ask the fastest half and some spare ones, beside the commit, and the rest after 50 ms | Chosen |

**Cost.** An answer needs half of the grantors now, and not only within the last 6 s. So a new leader first needs sessions with them, and names wait as soon as most of them are silent. These figures are **simulated**, on about 40 nodes:

| | Before | After |
|---|---|---|
| The leader's envelopes for each job of a burst (`PipelineJobs`) | 35.3 | 41.1 |
| Jobs per second with a thirtieth of a core, of 300 and 600 offered | 244, 237 | 266, 271 |
| The longest start in a burst of 3,000 jobs on a saturated leader | 11.1 s | 12.9 s |
| The longest start at 200 jobs per second | 13 ms | 20 ms |
| The same across a pause of the leader: median and maximum of 16 sizes of the cluster | 1.31 s, 2.37 s | 1.27 s, 2.54 s |


These are from real programs: `bench/job_starts.py --nodes 40 --mode pipeline --seconds 6`, three alternating runs on four CPUs of a machine with a load average near 100. No job failed.

| Jobs per second | | Before | After |
|---|---|---|---|
| 50 | The median start (ms) | 10.7, 13.7, 14.6 | 23.0, 24.8, 23.9 |
| | The leader's CPU time per job (ms) | 2.5, 2.7, 2.3 | 3.9, 3.6, 3.0 |
| | Its packets per job | 68, 67, 64 | 125, 121, 91 |
| 400 | The median start (ms) | 85, 482, 277 | 142, 92, 232 |
| | The leader's CPU time per job (ms) | 0.57, 0.57, 0.44 | 0.51, 0.56, 0.54 |
| | Its packets per job | 23, 21, 21 | 24, 26, 24 |

A leader that is not busy pays nearly one round for each answer, and here all the grantors shared three CPUs with the jobs. A busy one shares each round among many answers.

**Tests.** `RootLease.EndsDuringAPauseThatTheLeadersClockDoesNotCount`, `DelaysNoAnswerForOneSilentGrantor` and `AsksTheOtherGrantorsIfSeveralAreSilent`.
`PassesToTheNextLeaderWithoutANewGrant` asserted what this fix gives up, and is replaced by `IsConfirmedForTheNextLeaderByOneRound`. `BusyLeader.GetsAboutOneReportForEachNewReplica` keeps its bound for all other reports, and has a second one for grants.
