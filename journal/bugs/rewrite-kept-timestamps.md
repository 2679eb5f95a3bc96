# A rewrite after `stat` kept the file's times

**Found by** an independent, model-run test. About 90% of such rewrites kept mtime and ctime, so a cache of digests missed them. On the same machine's tmpfs none did.

**Cause.** The mount [read the kernel's clock from a pipe](../design/one-copy.md#timestamps). Since Linux 6.13, tmpfs and ext4 give a fine-grained time to a file whose time was queried. pipefs does not.

| Option | Verdict |
|---|---|
| `CLOCK_REALTIME` after a `stat` | It does not raise the kernel's lower bound, so a later local file would be older |
| One nanosecond more than the previous time | The same |
| `futimens` and `fstat` on a file of `memfd_create` | Chosen. It is a file of tmpfs, and the `fstat` is the query. 1,000 rewrites gave 1,000 times, in order with local files, for the same two system calls |

Before Linux 6.13 the changes within a tick share a time, as on that kernel's tmpfs.

**Tests.** `test_rewrite_after_stat_changes_the_times_as_on_tmpfs` fails with 0.3.0. `test_times_are_ordered_with_those_of_local_files` still passes.
