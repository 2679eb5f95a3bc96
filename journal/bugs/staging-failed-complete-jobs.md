# Staging failed jobs that FUSE completed

**Found by** two independent testers, from public reports and as a new user.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A reader of a removed file cost the output after 30 s | The kernel refuses a read-only remount while a removed inode is in use | A read lease on each file shows that none has a writer. The tree is then imported while it is writable, and checked again | `test_reader_of_a_removed_file_does_not_delay_the_publication`, `test_writer_during_the_import_of_a_tree_that_stays_writable_fails_the_job` |
| Without `CAP_SYS_PTRACE`, a writer of another user was terminated | Its descriptors were unreadable | Such a process does not stage | `test_output_is_not_staged_if_the_files_of_other_users_cannot_be_seen` |
| A seccomp filter that refused `mount_setattr` failed the job | The choice of staging preceded that call | The choice follows all mount calls | `test_output_is_not_staged_if_a_filter_refuses_a_mount_call` |

`mount_setattr` makes one mount read-only in spite of a removed file, but misses the writers of bind mounts and of other namespaces. So it was not used.

**Cost.** Beside a removed file, the tree is walked twice more, and a bind mount of it stays writable after the job.
