# Tests of the core that 0.4.0 had weakened

**Found by** an independent review of the changes between releases 0.3.0 and 0.4.0.

| What 0.4.0 did | Now | Result |
|---|---|---|
| The simulator counted a write's 10 s from its first complete transmission, which allowed 20 s | It counts from the call, or from the verdict of the write before it. The record of transmissions is removed, and nothing extends the bound | See below |
| It deleted the list of seeds with late operations, so that bug had no expected failure | Seeds change their executions, so besides seed 7984, two scenarios show the bug: `test_reads_beside_short_cuts` and `test_large_write_with_the_minimal_budget` | All three are expected to fail, each with its own message |
| In the cache model, one eviction excused the absence of every key | It excuses only the evicted key, which the model reads from the root leader's log line | Passes |
| `MinimalBudget` ran only at feature level 2 | It also runs at the highest level | **It fails there**: the write takes 34.6 s. From level 3 on, a late commit gets no larger budget. [That budget made capped links fail](../design/renewal-rounds.md#removing-the-old-heuristics), so it was not restored, and the case is an expected failure |
| `FailsACreationWhoseVolumeIsLost` ran only at level 2 | `ReportsNoSuccessForACreationWhoseVolumeIsLost` is the same scenario at the highest level | The call cannot give `lost` there, because it ends before the recovery has outwaited the old root's lease. The test requires `unknown_outcome`, and then the state `lost` |
| The test of a creation with two nodes avoided a paused gateway | `LeavesNothingBehindOfACreationThatAPausedGatewayHolds` already covered the running client | Needs nothing |
| 40% of the seeds started at level 2, and no large run followed | 60% start at the highest level, and about 27% reach it during their faults | The runs of this release are below. They are far smaller than 100,000 seeds |
| Nothing ran the two disabled tests of the root's lease | `test_only_one_root_serves_names` already ran them | Needs nothing. Each other disabled test has such a wrapper too, except for the size of `RootCappedLink` that takes over 15 minutes |
| It deleted the tests of removed releases and features | The deadlock of `readv` beside `mmap` has `test_split_read_completes_while_its_process_waits_in_mmap`. `watch_test.cc` covers the watches, which serve only clients of 0.3.0 and so get no random coverage again | Needs nothing more |

## Random runs

With the strict bound and the strict cache model, and before this release's fixes of replication, seeds 0 to 1,499 passed.
After those fixes, seeds 5,000 to 6,999 and the 416 of `seeds.txt` had one failure. In seed 7984, a write of 1 MiB succeeds after 11.6 s. Its client sends it again after each of several crashes, and each transfer counts as progress and defers the timeout.
That is the known issue which the loosened bound hid, so the seed has moved from `seeds.txt` to `test_write_beside_a_series_of_crashes`.
With the handover of starved leaders, seeds 8,000 to 9,499 and the other 415 of that file passed.

## Seeds that no longer show their bugs

Five seeds were expected to fail, and all pass now. A seed's execution changes with the code, so that shows nothing, and at one failure in 20,000 or 100,000 seeds no search for others fitted the time. Their two tests are removed.

| Seeds | Bug | State |
|---|---|---|
| 1213959, 1225185 | A new leader refused a successor for seconds | [Their traces](../design/simulator.md) fit [the late bound of a new replica](new-replica-delays-successor.md), which is fixed and has a scenario |
| 1202109 | A successor moved 3.7 MB through a budget of 56 KB | Open. `test_large_write_with_the_minimal_budget` shows that kind |
| 1219686 | No change within the bound, with clocks 20% off | The successor was admitted in time, and its first change then took over 1.4 s. That fits [the wait for a reader](consecutive-waits.md), but was not confirmed |
| 1250250 | A change of leader during daemon crashes | Its cause is still unknown, and it stays a known issue without a test |

`test_capped_link_on_a_failing_seed` also passed with its seed 75. That bug remains: seeds 245 and 477 were the two of 405 that caused an election, and the test now uses the first.
