# A restored link, an unwatched rename or an unseen unmount redirected a job's writes (partly open)

**Found in** the project's own list of known issues. These are the cases that [an earlier fix](mount-left-unnoticed.md) left. In each, the job's writes went elsewhere, and `run` exited with 0.

| Case | Cause | Fix | Test |
|---|---|---|---|
| A link is replaced and restored between two checks | Only its present target was read | inotify counts the replacements. Two without a check between them fail the job | `test_job_fails_if_a_link_in_its_path_was_replaced` |
| An ancestor that inotify cannot watch is renamed and renamed back | Nothing watched it | Its times are sampled every 100 ms. A rename changes its ctime and its parent's mtime, and nothing else | `test_job_fails_after_an_undone_rename_while_run_was_paused` |
| An inner mount leaves through a descriptor, or from an outer PID namespace | No request named the unmounting thread | The job fails if a process outside it has walked a path there, and none of its own was seen to unmount | `test_job_fails_after_a_foreign_inner_mount_has_left`, `test_job_fails_after_an_inner_mount_of_an_outer_pid_namespace_has_left` |

The last fix repeats a failed attempt with one more condition, the foreign walk. Without it, jobs failed for their own mounts. `test_command_may_unmount_its_inner_mounts_at_once_or_through_a_descriptor` has those cases.
To refuse every inner mount, as a staged output does, would leave no directory for a job that builds a root file system.

**Cost.** A job fails needlessly if it replaces a link twice with the same target within one check, or if it unmounts through a descriptor beside another process's `df`.
An independent tester found a third case: without inotify, a `chmod` that keeps the mode, beside a new entry in the parent, has the times of a rename. The fix stays, because a missed rename publishes a wrong tree.

## What stays open

**A rename that is hidden by a later change.** The creation of an entry sets the ctime too, and the kernel keeps no other trace. To fail for every new ctime would fail each job that writes beside its directory.

**A brief cover.** The earlier entry shows that no interface names a mount that has left. To fail after any change of the table during a pause would fail every paused job on a machine where another one starts.
A slave of the job's mount in a private namespace would record a cover on the directory itself, though not one above it. It needs root, and makes the job's mount shared, so the mounts of a container with a bind mount of it could propagate back.
A later prototype polled the mount table of such a namespace, in one run on Linux 7.3. It reported a cover on the directory after that had left, and no unrelated mount. But it missed a cover on an ancestor.
It also gave the same event for a read-only mount inside the directory, and for a mount inside a bind copy, which are both allowed. The event names no mount, so a job that mounts anything there would fail, or would hide a cover. It was not kept.
