# A write beneath a nested mount, and a rename from another namespace, went unnoticed (partly open)

**Found by** an independent, model-run tester. The rename was an unconfirmed lead, which the tests below confirmed on the earlier code. In each case the job exited with 0, and published its output.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| The command binds the outer directory without recursion, and writes the inner one there | The thread that serves the outer mount cannot inspect a directory in it, so nested mounts were skipped | A helper thread reads the covered directory's ctime through a copy of the outer mount, before and after the command | `test_job_fails_after_a_change_beneath_its_nested_mount` |
| A namespace without the mount renames the job's directory, and renames it back while `run` is paused | The inotify event only woke the watcher, which then found the path unchanged | The event counts by itself. For a nested mount, the ctime shows it | The same, and `test_paused_job_fails_after_another_namespace_has_undone_a_rename_of_its_mount_point` |

**Cost.** Two more threads and two `stat` calls for each writable nested mount that is no cache. They were not timed.

**Still open.** If the renamed directory is the mount point of another file system, no path leads to its inode, so only its parent can be watched. Those events can overflow, which [must not fail a job](rename-watcher-side-effects.md).
To read their names would narrow the case further. That was not built.
