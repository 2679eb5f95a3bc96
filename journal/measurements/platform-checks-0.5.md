# Sanitizers, fuzzers and a minimal system for 0.5.0

These checks ran at `4a1d4e0f`, on 32 CPUs with a load of 85 to 140, so no duration here is a measurement. No sanitizer reported an error of the product.

| Check | Result |
|---|---|
| `make demo` and `make test` in a `minbase` root of Debian 12, on 2 CPUs | Passed, and no package was missing. The root needs `make` and an `/etc/hosts`. It was compiled on more CPUs |
| TSan: unit tests | All 26 programs passed. The simulator was not run |
| TSan: system tests of `make test` | 1,536 passed and 9 failed, with no report |
| ASan and UBSan: unit tests, and the timed system tests | 25 of 26 programs passed, and all 144 system tests. The simulator and the untimed system tests were not run |
| All 11 fuzzers, for 30 s and then 240 s each | No failure. The slowest, `node_cache_fuzzer`, ran only 710 inputs in the longer run |
| Tests that run only with `--full-size` | All passed or failed as expected, except one case of `test_overload.py`. `test_fleet_run.py` and the package from a clone were not run |

| Failure | Cause | Change |
|---|---|---|
| A sanitized nbdkit hung at its exit after an error | It does so without ramvol's plugin too, on glibc's locale lock. The preloaded sanitizer probably starts inside p11-kit's `newlocale` | The harness orders the constructors |
| UBSan: a misaligned segment in `daemon_test` | The test passed a vector | It passes mapped memory |
| TSan: two bounds on a daemon's memory | Shadow memory | Under TSan they count a fifth |
| TSan: the library's test of `fork` | TSan supports no new thread in that child | Skipped under TSan |
| TSan: both cases of `test_job_through_crashes.py` exceeded their timeout of 300 s | One passed in 399 s with a longer timeout | None |
| TSan: the history, an upgrade and an anchor loss, with two tests on two CPUs | All three passed one at a time on four CPUs | None |
| `test_overload.py`: "the load did not saturate the link" | The saturated node handed all 300 volumes over, and the load caught up | The test accepts that as evidence of saturation |
| The same case in a second run: one of 300 volumes took two terms, 2 ms apart | Both followers campaigned by transfer. `resign_leadership` chooses its successor regardless of a running transfer | None. No call failed |
| `test_mounts_behave_like_tmpfs` with `--full-size` exceeded its timeout of 300 s on two CPUs | It had found no difference by then | None |

## A second reading of the last changes to the tests

| Test | Verdict |
|---|---|
| `RootOverload.GetsFewConnectionsAndKeepsServingWithAThirtiethOfACore` | **Weaker:** 70 jobs per second instead of 80. Four simulated executions gave 117 to 120, so it is 80 again |
| `RecoveryFromStandbyVoters` | **Weaker, with the product:** it no longer drops the Raft messages to the survivors. [The bug's entry](../bugs/deleted-volume-after-root-recovery.md) says so |
| Two assertions on half a lease in `test_file_read_leases.py` | They took their start time after the pause, and accepted a leader that waited for a part of the lease. They now start before a renewal, and require the whole lease |
| The others | As strict, or stricter |

## The last checks

These ran on the same machine, at a load of 75 to 110.

| Check | Source | Result |
|---|---|---|
| An independent tester's histories: mounts with leases and mappings, names, freshness, crashes and a model of block volumes | `b6cd2781` | No lost write and no wrong read. It found [one late error](../bugs/nbdkit-flush-after-revocation.md), and two open cases of bwrap. It did not cover scale, memory cgroups, other kernels, clock errors, corrupt metadata, `recover-root`, salvage, ttls, rotations, the order of evictions, mounts without root, or the kernel's NBD client |
| A cluster of 0.4.0 upgrades, rolls back, upgrades and finalizes under checked load | `b6cd2781` | Passed |
| The simulated fleet's `lose-node` and `lose-root`, on 1,000 nodes | `b6cd2781` | Passed, after [the fix of the status](../bugs/busy-cluster-never-healthy.md). The node's rebuild took 10.1 s |
| `make test` | `d2ec0c58` | `test_early_upload_is_replaced_after_changes_without_an_event` failed once. Its pause outlasted the attachment's 9.5 s, although the whole test takes 3 s. Other overload tests were pinned to CPUs that it assumes to be its own, which is the probable cause. It then passed 20 times |
| `make test-kernels`, with 16 emulated guests | `f3464026` | **Not passed.** The messages that we read were timeouts, lapsed attachments and leases, or I/O errors, and no history had wrong data. Most of those tests passed alone. Two lacked `/dev/net/tun`, which guests now have |
