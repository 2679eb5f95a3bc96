# Set-id bits survived a truncation through overlayfs

Found in a model-run review of the docs. `FUSE_HANDLE_KILLPRIV_V2` leaves the clearing of those bits to the mount, and saves a request for each write. But overlayfs
truncates with its mounter's credentials, so the request did not ask for it. The mount also could not tell `chown(-1, -1)` of any user from the request that precedes a write, and did not know
the caller's `CAP_FOWNER`.

The mount no longer asks for that capability, so the kernel decides as for a local disk. It then asks for `security.capability` before every `write`, which costs one local request.

In the default mode that answer came from memory, also for a user's `getxattr`. The first request now gets `EOPNOTSUPP`. A write ignores that, and is fenced itself;
`getxattr` repeats the request, and the second one is confirmed.

The comparison with tmpfs has its caller with `CAP_DAC_OVERRIDE` and `CAP_FSETID` again, and an unchanged `chown` as its reference.

Tests: `test_truncation_through_overlayfs_clears_the_set_id_bits`, `test_capability_query_of_a_user_is_confirmed` and `test_file_random.py`.

## setgid without group execute permission, and `trusted.*`

`fuse_setattr` clears setgid only with that permission, and a request does not carry the caller's groups or capabilities. So the bit survived a write, and any uid 0 listed `trusted.*`.
The mount now reads both from /proc, only for such files (`mount/kernel_workarounds/caller_privileges.cc`). overlayfs sends a change with its mounter's credentials, but /proc shows the caller's. The mount uses those if
the thread's kernel stack has `ovl_setattr` and no copy-up.

Only root can read that stack, and /proc does not show a caller outside the mount's PID namespace. But a write sends an empty `FUSE_SETATTR` only if the kernel has decided to remove a privilege.
In those two cases the mount now takes that request for the kernel's decision.

**Cost.** `chown(-1, -1)`, and a write that removes a capability, send the same request. From an outer PID namespace they now clear the bit for a supplementary member of the group.
That is limited to owners and to files that others may write, and it removes a privilege, whereas the old rule kept one.

**Open, with no correct rule.** A truncation, a `chown`, a write to a file that is also setuid, and `listxattr` send the same uid, gid and fields for a privileged caller and for an unprivileged one.
Any rule is wrong for one of them: it would take the bit from a member of the group, or hide `trusted.*` from a copy-up. An unseen uid 0 counts as privileged in a write too, so that root's `chown(-1, -1)` keeps the bit.

Tests: `test_write_of_another_group_clears_setgid`, `test_change_through_overlayfs_clears_setgid_without_group_execute`, `test_setgid_through_overlayfs_without_root`, `test_caller_of_an_outer_pid_namespace_has_no_privileges` (the open cases of both are expected to fail) and `test_trusted_attributes_are_listed_only_with_the_capability`. The comparison with tmpfs draws every mode again.

## The safe error, after 0.4.0

A kept bit is a privilege, and a cleared one is not. So a caller of an outer PID namespace whose uid is not 0 and whose gid is not the file's now clears the bit also by a truncation, a `chown`, or a change that only removes setuid.
**Cost.** A supplementary member of the group loses the bit in the same calls.

Through overlayfs without root, /proc shows the caller's groups, and the doubt was only whether the request is a copy-up. A copy-up sets the size before the mode, and the owner together with the group. So a truncation, or a `chown` of only one id, is now the caller's.
The cases `truncate`, `new-group` and `setuid` of the last two setgid tests above fail without this. `trusted.*` stays as it was: hiding it from an unseen uid 0 would make a copy-up drop those attributes.
