# A rename above a nested mount, and a cover in a chroot, went unnoticed

**Found by** an independent, model-run tester. In both cases the job's writes went elsewhere, and an empty output was published with exit code 0. Both were in 0.4.0 too.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| With `--cache w --output w/sub/dist`, the command renames `w/sub`, and later restores it; 5 of 5 runs | The watcher skipped all paths in the job's own mounts, because a lookup there would wait for the thread that makes it | A helper thread adds those inotify watches while the loop serves its requests. Without inotify, the mount's location is checked every 100 ms | `test_job_fails_if_its_nested_mount_was_moved_and_restored` |
| In a chroot whose root is no mount point, a mount covers an ancestor of the directory; 6 of 6 runs | The mount table omits the mount that holds such a root, and the search for covers stopped at a parent without a row | It needs only the parent's id | `MountTableFile.FindsACoverWhoseParentIsOutsideTheChroot` |

**Cost.** A job with a directory between two nested mounts starts one more thread, and wakes every 100 ms if the outer mount is FUSE.

## Writes beneath the mount

The same tester let a service write an output, whose mount namespace lacked the mount. `run` published an empty output in 5 of 5 runs, because only `unmount --publish` compared the covered directory's mtime.
`run` now does so for outputs and seals. It does not for other mounts, whose directory can be the working directory of the job's caller. A change that leaves that mtime alone, as in a subdirectory, still goes unnoticed.
The test is `test_file_that_is_created_beneath_the_mount_prevents_the_seal`.
