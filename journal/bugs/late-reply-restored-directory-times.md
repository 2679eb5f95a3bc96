# A late reply restored a directory's old attributes

**Found by** an attempt to reproduce another race. A `stat` in a private directory was known to return old times within a window of nanoseconds, between the kernel's clearing of `inval_mask` and its store of the times.
Three processes polled a directory while a fourth changed it 16,906 times, and got 3,879 old answers. That was too many for the window.

**Cause.** `fuse_dir_changed` and `fuse_update_ctime` mark attributes as invalid, but unlike a write they do not advance `attr_version`. So a thread that was preempted after the reply to its `GETATTR` applied that reply after a later change,
with an unlimited timeout. The directory then kept its old times and link count until its next change.

**Fix.** The mount invalidates the inode before such a change, which does advance the version, unless the changing thread is the only one that has got a timeout for it. That adds 0.3 to 2% to the requests of `pnpm`, `python` and `node`.
The same program then had no old answer in 65,000 changes. `test_late_reply_does_not_restore_the_attributes_of_a_directory` fails without it.

## The window of nanoseconds remains

A file's new values reach the kernel only while no timeout runs. The commit "Try short timeouts and discarded replies for directories" does the same for directories, with timeouts of 20 to 200 ms.
The only notification that makes the kernel discard a directory's reply also invalidates its permissions, so until the timeout has ended, every path through it sends a request.

| Requests, one run each | `node` | `python` | `pnpm` |
|---|---|---|---|
| As built | 62,400 | 55,800 | 148,800 |
| With that commit | 106,700 | 103,900 | 200,300 |

It was removed, because it does not close the race either. The kernel applies the reply to a `SETATTR` or a `LINK` in every case, and only an applied reply ends a timeout. So those calls would have to wait until the timeout has ended, or no attribute could be cached.
A `stat` beside a `chmod` got the time from before a `write` once in 15,000 attempts; `test_stat_beside_chmod_never_returns_the_time_before_a_write` is expected to fail. For a directory, the window was never hit.
The cure is in the kernel: `fuse_change_attributes_common` should clear the mask last.

The race of a `write` and a `chmod` has [since been closed](../design/private-attributes.md), by ending the timeout before the write.

An independent tester found the late reply again in 0.4.0, and once saw a file's change time stay old. That is the same race beside a rename or a change of an extended attribute.
`test_late_reply_does_not_restore_the_change_time_of_a_file` forces it.
