# A search of /proc deadlocked with mmap

**Found by** an audit of every read of another process's state, after a reader's mount had deadlocked in `process_vm_readv`: another thread of its caller held the mmap lock, and waited for that mount.

| The serving thread read | Lock | Verdict |
|---|---|---|
| `maps` of each process of its user, after a lazy unmount without root | `exec_update_lock` and the mmap lock | **Deadlock.** An `mmap` over a dirty mapping waits for its write-backs under the second lock |
| `syscall`, `stack`, `stat` and `fdinfo` of a request's sender | `exec_update_lock` | Safe. The sender waits in a request that `execve` does not send under that lock, and `execve` in another thread first waits for it |
| `status` of a killed sender or of a helper thread | None | Safe |
| The buffers of a large `write` | The mmap lock | Safe, because a helper thread already read them |

**Fix.** A helper thread searches `/proc`. `fuse/thread_state.h` states the rule for later callers.

The inspection of a large `write` also gave up for good on a caller that was runnable but had no CPU, since `/proc` shows no call for that. The write was then slow, but right. A later request now tries again; no test forces that case.

**Tests.** `tests/system/test_file_caller_locks.py`. The first guess was the flush of an `execve`, but that test passed without the fix: Linux 7.3 and Debian's 6.12 flush before they take the lock.
