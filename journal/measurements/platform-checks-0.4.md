# Kernels, sanitizers, fuzzers and a minimal system for 0.4.0

These checks shared 32 CPUs with a load of 55 to 200, and at times the hypervisor withheld 64% of their time. The builds alone took up to 70 minutes.
So several checks are partial, few were repeated on the final source, and no duration here is a measurement.

| Check | Commit | Result |
|---|---|---|
| `make demo` in a `minbase` root of Debian 12 | 7d76cff1 | Passed. No package was missing |
| The steps of `make test` there, each on 2 CPUs | 7d76cff1 | `ctest`: 99 of 99. System tests: 1,313 passed and 6 failed |
| TSan: `net_test`, `fuse_test`, `ramvold_test` | 7d76cff1 | 152 passed. The other unit tests and the simulator were not built |
| TSan: mounts, jobs and most faults | 7d76cff1 | 1,064 passed and 4 failed, with no report in ramvol's code. Eight tests of the CSI driver had reports inside gRPC |
| TSan: 89 tests of rebuilds, failovers, upgrades and NBD, with forced I/O threads | 7d76cff1 | 85 passed, with no report |
| ASan and UBSan: private mounts, jobs, NBD, archives and backups | 7d76cff1 | 432 passed and 7 failed, with no report. No unit test was built |
| All 13 fuzzers, 180 s each, from empty corpora | 7d76cff1 | No failure. The slowest, `node_cache_fuzzer`, ran only 234 inputs, and `journal_fuzzer` 1,737 |
| Linux 6.1 and 6.12: `test_private_*.py` | 7d76cff1 with 87e12a7f, then 7f8ec6fc | All 75 passed, were skipped or failed as expected, some only in a later run |
| Linux 6.1 and 6.12: `test_run*.py` | The same | Of 290, 240 and 195 passed. The rest are expected failures, skipped, unfinished or listed below |
| The other tests in guests | The same | **Mostly not run:** about 80 of the 600 `test_file_*.py` on each kernel, at 7d76cff1, and a part of the cgroup and mount tests |
| Linux 6.1: `test_file_*.py` and `test_mount*.py`, stopped after 472 of 635 tests | 4b7a579a, the final `src/` | 430 passed, and 36 were skipped or failed as expected. Six cases of `test_no_write_is_lost_beside_mappings` failed: five had calls of over 10 s and broke no other rule, and one did not start within 60 s |
| `make test-kubernetes` with `--cpus 4`, on 6.1 and 6.12 | The final `src/` | All five passed on each. In two earlier runs with one starved CPU, the API server timed out or closed its connections |
| `make test-pipelines`, `make demo` | The final `src/` | Passed |
| Linux 7.3.11 with cgroup v1 | 7f8ec6fc | 7 passed, and 3 of `test_guest_mount_growth.py` timed out. Cgroup v2 and `syncfs` were not run |

A cluster on one host uses no TLS, and a sanitized daemon is too slow to saturate its window. So **an ordinary run under TSan starts no I/O thread**: 1 of 219 daemons had one.
For the forced run, `ramvold/main.cc` was changed to `TlsPolicy::kAlways`, and to `OffloadOptions` that hand every flush to a thread. Then 27 of 123 sampled daemons had one.

## Failures with a known cause

| Failure | Cause | Change |
|---|---|---|
| An old `stat` on Linux 6.1, without a bound for a directory | A [late reply](../bugs/late-lookup-restored-old-size.md#closing-that-window) | Fixed |
| Lapses and timeouts in about 100 runs of tests in guests | Their vCPU waited for the host for 50 to 70% of the time, by its `schedstat`, and [two faults of the guests](../design/kernel-guests.md#guests-on-an-overloaded-host) amplified that. Nine that had still failed passed once each guest had a CPU | Those two are fixed |
| A torn asynchronous read | Its parts were over the documented 0.5 s apart. A probe without a sanitizer tore once in 1,532 reads, in a call of 0.80 s | The test checks only faster calls, and the known issues name the case |
| A backup's test got `ESRCH` | A thread exited while the test read its `wchan`. Four other tests had that pattern | `read_thread_files` |
| A replaced volume was `not_found` | Its ttl ended between the test's listing and its deletion | The test checks that the volume is gone |
| A job read the mount table on 6.12 | `RESOLVE_CACHED` always fails on the guest's overlay, and the job then falls back | The test is skipped there |
| Two tests compared a log that had a warning of a stall | The load | The harness omits that warning |
| Four tests of seeds in the minimal root | `debootstrap` creates no `/etc/hosts`. They passed with one | None |
| Five tests under ASan | Four need programs that were not built, and one bounds the resident memory | None |
| A paused writer got SIGHUP | The shell that had started pytest exited at that time, which orphaned its process group | None |

## Failures whose cause is not proven

- **A writer lapsed after `cluster rotate-secret`,** in 3 of 11 runs on one host with daemons forced to `kAlways`, with and without I/O threads. All three were at a load above 140, and in one the client left two handshakes unanswered for 5 s.
  With CPU time of their own, 12 of 12 such runs passed, and so did all 37 with unchanged daemons. Starvation of the client is likely.
- **`test_ignored_refusal_after_the_command_prevents_the_publication[write]` published once under ASan.** The test stops `run` 1 s after the command's exit, and assumes that `run` has seen that exit by then. It counts no refusal before that.
- **`test_job_waits_for_a_descendant_that_writes[short-lived-writers]` fails on 6.12 under emulation,** also with a whole CPU. Its writer does not finish in 30 s beside four waiting jobs at nice -20. Nothing is sealed.
- On 6.12, three tests of `test_run_staging.py` that upload up to 256 MiB timed out, and were not repeated. So did `test_guest_mount_growth.py` on each kernel, and some tests of `test_file_history.py` and `test_file_directory_moves.py`. One of those histories had an unexplained `EIO` from a mapping.
- Under TSan a takeover took 10.2 s, a recorder did not exit within 30 s, and `test_job_through_crashes.py` and a rotation in namespaces passed their timeouts. In the minimal root, `cpack` passed its 120 s.
