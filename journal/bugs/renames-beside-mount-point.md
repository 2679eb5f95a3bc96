# Renames beside a mount point failed a paused job

**Found** by an independent tester, before a release. While `run` was paused for 0.2 s, another process renamed 18,000 files in the parent of a mount point above the job's directory. The job failed with "was moved", and published nothing.

**Cause.** To [drop its timer](../measurements/job-fixed-cost.md), `run` watched that parent for `IN_MOVED_FROM`, which reports every entry. These events only wake the watcher.
But they shared one queue with the `IN_MOVE_SELF` events that record an undone rename, and after an overflow of that queue any path may have been renamed.

**Fix.** The parent is watched with fanotify. Its events have a queue of their own, and its overflow loses nothing, because each event only causes a check of the present path. Where fanotify refuses the parent, the timer of 100 ms remains.

| Rejected without a trial | Why |
|---|---|
| Ignoring the overflow, or comparing times after it | An undone rename would go unnoticed, or a busy directory would still fail the job |
| A second inotify instance | The default of 128 would serve 60 jobs instead of 120, and a job without one can miss an undone rename. fanotify has a separate limit |
| `IN_ONESHOT` | The parent is also an ancestor, and an instance has one watch for each inode, so its `IN_MOVE_SELF` would end too |
| `IN_MOVE_SELF` of the covered directory | Only a privileged process can open it |
| The timer for every path with a mount point | That includes most workspaces |

**Cost.** A job below a mount point creates a fanotify instance, by the [same rule](rename-watcher-side-effects.md) as its inotify instance. It keeps the timer if the parent is on overlayfs before Linux 6.6, or beyond 120 such jobs of one user by default.

The first version closed the two instances in turn, and each close waited for the kernel to free its marks. Removing the fanotify marks first leaves one wait.
The table has the median wall time of `run --volume -- true` below a mount point, in ms, before and after, in three alternating runs on 4 CPUs of a shared machine.

| Version | One job at a time | 12 at once |
|---|---|---|
| Two waits | 28, 44; 28, 44; 28, 48 | 47, 57; 50, 72; 57, 77 |
| One wait | 28, 28; 28, 25; 28, 28 | 57, 59; 62, 55; 56, 49 |

**Remains.** The parent of a symbolic link in the path can still overflow the inotify queue, because its events are the only record of a replaced link.

**Test.** `test_renames_beside_a_mount_point_neither_fail_a_paused_job_nor_hide_a_rename`.
