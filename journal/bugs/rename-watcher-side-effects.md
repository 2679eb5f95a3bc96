# The watcher of renames took inotify instances, and failed jobs falsely

Both were side effects of [watching a job's ancestors](mount-left-unnoticed.md).

**Instances.** `run` counted the mounts of volumes to estimate how many of its user's 128 instances were taken. Jobs in separate mount namespaces took them all, and 64 bind mounts turned the watcher off for nothing.
No interface counts the instances, so `run` now creates nine, and keeps one only if it got them all. Near the limit it holds the remaining ones for a few system calls.
dnotify has no such limit, but its events name no entry. fanotify has a limit of its own, but without root it needs file handles, which overlayfs lacks by default. Neither was built.

**Hard links.** `IN_MOVE_SELF` belongs to the inode. For a symbolic link `run` now watches `IN_MOVED_FROM` of the parent, which has the name. The watcher's thread reads those events as they come,
so a busy parent overflows the queue only while `run` is paused, and that fails the job.

**Tests.** `test_job_leaves_the_last_inotify_instance`, the case `64-other-mounts` of `test_job_fails_after_an_undone_rename_while_run_was_paused`, and `test_job_succeeds_after_a_rename_of_another_hard_link_of_a_link` were expected to fail, and now pass.
