# A staged job without descendants slowed every system call of its machine

**Found by** a profile of the waits of [small jobs](../measurements/job-fixed-cost.md). With 12 jobs at once, one in five waited about 60 ms in `perf_event_open`.

**Cause.** From the command's exit, each remaining descendant gets a counter of `ENOSPC` on the tracepoint `raw_syscalls:sys_exit`. The guard and the supervisor of `run` are descendants too, and on a busy machine they often have not exited by then.
While such a counter exists, all system calls of the machine pass that tracepoint, and its creation and removal patch the kernel's code and wait for grace periods.

**Fix.** The two helpers get no counter, and are not searched for writable files. They were forked before the mount, and open no file in it. If the supervisor dies, its orphans take its depth in the process tree, but the job then fails anyway.

**Test.** `test_only_the_descendants_of_the_command_get_a_counter`.
