# C6 with version 0.5.0

## Question

Do the failures of [the run of 0.4.0](fleet-0.4.md) remain? Leaders on machines without CPU time cost 46 attachments there, and a capped root leader failed 12 jobs. Such nodes now hand over their leaderships, which has not run beside 250,000 writes per second.
One machine carries a sixth of those writes. Ten machines come first, and only 100 have the root's real load.

## Ten machines

This is one run of `4a1d4e0f`, with 100 nodes, 3,000 attachments and 25,000 writes per second, so it is **scaled down**. It had every fault of the plan, and the cells were 42% full.
No operation, whole job or short job failed, and no election was forbidden. The capped machines handed over 76 and 196 leaderships. The load on those machines queued its own writes for up to 54 s.

The history of 597,865 operations broke no rule about data or errors, and its slowest operation took 9.6 s. Of 198 takeovers, the checker reported six behind a reader and three other late ones. Two of those three were under a cap, and took 10.0 and 10.4 s.
The third took 12.4 s, while a competing successor was killed and two other clients of the volume were paused.

## 100 machines

This is one run of `c839382b`, with the plan of [0.4.0](fleet-0.4.md#the-run-at-feature-level-3). [Scale](../../docs/scale.md#a-fleet-on-100-machines) has its table. It took about 90 core-hours.
The machines were other ones, and the median machine lost 0.27 cores to its host instead of 0.4. So the comparison shows which failures remain, and not the gain of a change.

| | 0.4.0 | 0.5.0 |
|---|---|---|
| Attachments that failed | 46 | 20 |
| Of these, without a second fault | 43 | 0 |
| Whole jobs that failed | 12 of 1,613 | 1 of about 2,750 |
| A start at 2,000 per second, p50 and slowest, s | 5.7, 9.9 | 0.19 to 0.31, 3.2 |
| The median job that reads the cache, s | 48 | 10.5 |
| Operations of the history that took over 10 s | 25 | 0 |
| Its late takeovers | 21 | 24 |

**C6 is still missed.**

| Failure | Evidence | Cause |
|---|---|---|
| 20 attachments ended during the pause | In the six whose errors we read, one replica was on a paused machine, and one on machine 35. That machine lacked CPU time throughout, and its followers were copying | In the two groups whose logs we read, the third replica was elected after 2.7 s, and the follower on machine 35 finished a copy pass only 19 and 29 s later. [Two causes](../bugs/lagging-follower-ends-attachments.md) were then found in the simulator, and fixed in part |
| One whole job got `no_quorum` | It ran on the capped machine, 55 s into the cap. That link received 1.8 MB/s, and dropped 87,000 packets | Not traced |
| 24 of 290 takeovers were late, by up to 2.5 s | The checker found eight behind a reader. Of the other 16 it lists five, which all fell into the first cap | Not traced one by one |
| Four nodes were suspect in the first upgrade, and two in the second | | Not traced |

The report first called 663 elections forbidden. All were transfers, because it knew only the handovers of a root leader and of a capped machine. It now also accepts those of a node that the root has logged as slow.
With those events added from the run's logs, 47 remain. The nine that we read had a replica on machine 94 or 69, of which the root had logged other nodes as slow.

Machine 35 queued its own writes for up to 277 s, and none of them failed except on one of those 20 volumes. It received 20 to 120 MB/s, and sent only about 5. Probably its repeated copy passes add to the overload that causes them.
