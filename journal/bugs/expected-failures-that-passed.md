# Tests that were expected to fail, and passed

A mark of a known issue accepts a pass, so a fixed bug and a test that has gone stale look the same. Of 76 marked cases, 24 passed unexpectedly on Linux 7.3.0, on a machine with a load of 80 to 190.

| Test | Evidence | Result |
|---|---|---|
| `test_mapping_is_not_older_than_a_read_on_another_mount`, and the case `writes-and-reads` of `test_file_history.py` | Both passed 11 of 11 runs, and the first fails with 0.3.0. Read leases drop the pages before the commit | Fixed. The size can still lag, which has a new test |
| `test_walk_succeeds_after_an_undone_rename` | Passed 11 of 11 runs, and fails with 0.3.0 | Fixed |
| `test_write_ends_within_10_s_if_the_last_follower_drops_large_packets` | [Its own entry](write-without-timeout-behind-black-hole.md) | Fixed |
| `CorruptLeader.CommitsWithAFollowerThatNeedsACopy` | Passed on 60 of 60 seeds. The copy still waits for the repair, but the copying voter now acknowledges entries in its copy log | Fixed from feature level 3 on |
| Three tests of a capped link | With a restart of the daemons, 120 seeds passed. With capped readers, 1 of 60 seeds had two calls fail with `no_quorum`. After later changes to the links, 1 of 90 had an election | Rare. One test on the latter seed replaces the three, which took two minutes |
| `test_leader_on_lossy_link_is_replaced` | Each case failed 1 of 11 runs | Rare |
| `test_exchanged_directory_always_exists` | Failed 1 of 11 runs | Rare |
| The case `restored-immediately` of a replaced link | Failed 2 of 11 runs | A race |
| The case `with_watchdog` of a killed writer | Failed 10 of 11 runs | A race |
| `test_many_mappings_see_an_acknowledged_write` | In one of three runs, all 900 mappings were old after the write | The test was too small to fail reliably. It has 2,000 mappings now, and needs `--full-size` |
| `test_stat_beside_chmod_never_returns_the_time_before_a_write` | Passed 11 of 11 runs. Its window is some nanoseconds | Rare |
| `test_untraceable_write_from_non_resident_pages_is_not_late` | A write now takes 0.33 s for each MiB instead of 1 s | The test was too small. It writes 48 MiB instead of 12 |
| `RootBacklog.DISABLED_FailsNoJobThatWaitsForOverAMinute` | The job now reaches the leader through another node, and the test held only its direct connection | The test was stale. It holds both |
| Five cases of killed and refused writes | Their reasons already named kernels before 7.3 | The marks now apply only there |
| Two cases of an append that gets `EINTR` | They need a write-back that zeroes beyond the size, which [7.3.0 lacks](version-gate-disabled-append-guard.md) | Specific to other kernels |

Two attempts to reproduce the earlier `..` of a removed directory failed. Both paused the reader during 1,100 deletions, and the second also filled the volume, so that the writer deleted the directories.
