# A mount took a job's writes and left unnoticed (partly open)

The limit of 63 other mounts and the false failure for a hard link are superseded by [a later entry](rename-watcher-side-effects.md), and most of what remains by [another](undone-change-redirected-writes.md).

**Found by** an independent, model-run reading of the [previous fix](mount-inside-a-job.md). An independent, model-run test of the mount found the third and fourth cases.

In each case the command's writes went elsewhere, and `run` exited with 0 and published.

| Case | Cause | Fix |
|---|---|---|
| A brief cover | The watcher slept for 200 times its CPU time after each read of the table | It reads at once, at the mount's priority |
| A foreign mount inside the directory left before the exit | The table does not say who made a mount, so it counted as the command's own | Its `umount` walks a path through the job's mount. That request names the thread, and `run` fails unless it is a descendant |
| The directory was unmounted while a bind mount of the volume remained | One check looked for the device anywhere, and the other ignored a missing mount | A missing mount counts as hidden |
| An ancestor was renamed, and the next job took the old path | The check followed the mount to its new path | `run` fails after any move, and checks for one every 100 ms |
| That rename was undone between two checks, or while `run` was paused | A check sees only the present path | inotify records `IN_MOVE_SELF` of each ancestor |

The fourth fix first allowed a move unless the old path was a directory again. A second independent, model-run test got past that with a symbolic link, and by moving the replacement away.
It then gave another target to a link in the `DIR` of a job without root, so those links are checked too (`test_job_fails_if_a_link_in_its_path_was_replaced`).
A third such test found that this failed a job after a link got another spelling of its target, or below `/proc/thread-self`. Targets without `..` are now normalized, and that link is exempt.
[The ancestors of those links](renamed-parent-of-link.md) are watched too.

On Linux 6.1 the second fix first failed: the mount preempts its caller, and `sched_yield` did not let that go to sleep, so `/proc` showed no system call. The mount now sleeps after 100 yields.

**Cost.** In three alternating runs with 30 jobs and 60 mounts, each job uses 0.54 ms of CPU time for a change of the table, not 0.13 ms. The start of a job is unchanged within the noise.
While a writable mount is inside the directory, a `stat` through it takes 26 µs, not 16.

**What remains.** Each has a test that is expected to fail.

- A mount that leaves before the watcher has read the table.
- An inner one that is removed with no path walk by a visible thread: through `/proc/self/fd`, or from an outer PID namespace.
- A link that gets another target and then the old one between two checks. Its inode's events are those of `ln -sfn` with the same target, which must not fail a job. To count the events of its directory was not tried.
- An undone rename of an ancestor that inotify does not watch. That needs read permission, and one of a user's instances, by default 128. So `run` takes none beside over 63 other mounts of volumes.
- Jobs in separate mount namespaces do not count each other, so they can take all of those instances. An independent, model-run test of the mount found this regression, which is kept because a loss is worse. No fix was tried.
  It also found that watching links failed a job after `ln --backup`, so only an inode that is back at its path counts (`test_job_fails_after_an_undone_rename_of_a_link`).
- Renaming another hard link of a symbolic link fails the job, although its writes reach the volume (`test_job_succeeds_after_a_rename_of_another_hard_link_of_a_link`, expected to fail). `IN_MOVE_SELF` belongs to the inode, and does not say which name moved.
  This regression is kept, and no fix was built. To ignore an inode with several links would hide an undone rename again, which loses writes. `IN_MOVED_FROM` of the parent has the name, but a busy parent would overflow the queue.

**Why detection cannot be complete.** `poll` on the table reports only that something has changed, and merges changes. `FAN_MNT_ATTACH` needs Linux 6.15 and `CAP_SYS_ADMIN`, and gives only an id, which `statmount` no
longer resolves once the mount has left. A mount on the directory or above it sends no FUSE request. To fail after each unexplained change would fail every job beside any short mount.

**Failed attempt at the inner mounts.** `run` failed if an inner mount had left and no descendant was seen to unmount one. That caught both cases. But it also failed jobs that lost nothing:
33 of 100 that mounted and at once unmounted their own tmpfs, and all 100 that unmounted it through a descriptor. It was undone.

**Failed attempt at prevention.** The command got a private mount namespace, which no later mount can enter. It needs root, and broke plain use:

- The volume of a nested `run` was invisible to a helper in the outer namespace, such as a container daemon. Its file went to the disk and both runs exited with 0, which is the same loss without any fault.
- The namespace held a copy of every other mount, so `umount` of an unrelated `ramvol mount` no longer released its volume.
- Two tests of `test_run_cleanup.py` failed, because an unmount no longer reached the job.

Propagation would restore these, and the foreign mounts with them.

**Tests.** In `tests/system/test_run_isolation.py`: `test_job_fails_after_a_brief_cover_in_a_large_mount_table`, `test_job_fails_after_a_foreign_inner_mount_has_left`,
`test_job_fails_if_its_directory_was_replaced`, `test_job_fails_after_an_undone_rename_while_run_was_paused` and `test_job_fails_if_only_a_bind_mount_of_its_volume_remains`. In `test_released_clients.py`:
`test_job_fails_after_a_released_job_inside_its_directory`.
