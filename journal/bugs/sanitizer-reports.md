# A data race in the monitor, and other reports of the sanitizers

**Found by** the unit, simulator and system tests, without those marked `long_fault`, under each sanitizer. Six fuzzers found nothing in 180 s each, and UBSan nothing.

| Report | Cause | Fix |
|---|---|---|
| TSan: a race on the monitor's snapshot, in `test_monitor.py` | GCC 12's `atomic<shared_ptr>::load` releases its lock with relaxed order | A mutex |
| TSan crashed in the daemon, in dozens of tests | The holder of the address space shares the main thread's thread-local storage, and called an instrumented method of `std::atomic` | It uses builtins |
| TSan: the history recorder crashed, or a read got `EINTR` | TSan takes `clone` for a fork, and its `signal` omits `SA_RESTART` | `clone_process` and `sigaction` |
| Tests of nbdkit's `--run` and of the counter of system calls failed | The sanitizer's runtime was preloaded into Python, and makes system calls | The tests avoid that, with the same assertions |

**Not fixed.** LSan once reported 128 bytes of libfuse at the exit of `ramvol run`, probably another process's request that was unanswered when the mount ended.
Under TSan, which adds shadow memory, two tests of `test_limits.py` exceed their bounds on memory. `test_program_passes[fork]` fails too, because TSan supports no thread after a fork.

**Second run.** TSan and ASan reported nothing, and six fuzzers nothing in 240 s each. The simulator's scenarios and seeds did not finish under TSan within 40 minutes.
UBSan found a shift by -1 in `CappedNeighbour`, which drew a log-uniform delay from 0. It now draws from 1 ns.
On an overloaded machine, three more system tests failed by timeouts under TSan, and two under ASan. In `test_history.py` under ASan, a writer's first read of all 64 slots met several faults, and outlasted the 30 s for its exit; no operation of it took over 8 s.
A third ASan run, of about three quarters of the system tests, reported only those 128 bytes of libfuse again, in `test_extension_returns_if_the_shell_is_in_the_volume`.
