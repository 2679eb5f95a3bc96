# A reader's user can search a directory that forbids it (open for cached subdirectories)

**Found by** the project's journal, [from the source](../design/reader-page-cache.md). The test below first showed it.

**Symptom.** On a reader mounted without root, `access` of a name in root's directory of mode 0700 succeeded 115 and 129 times in two runs of 5 s,
while the writer moved an open directory into it and out again. With moves elsewhere it never did. Only the user who holds the token can use such a mount.

**Cause.** `InodeProbe::open_with_permissions` has the kernel cache a mode with search permission for the mount's own lookup. A caller
that got its reply earlier, and resumes only now, is checked against that mode.

**Fix.** Without root, a reader's `FUSE_LOOKUP` repeats the permission check with the real mode (`may_search_directory`). It reads `/proc` only for a directory that lacks a search bit.
An independent, model-run test of the reader found that this denied a lookup by a rootless overlayfs. A caller in another user namespace that maps the directory's ids now passes
(`test_overlayfs_without_root_searches_with_the_capabilities_of_its_mounter`).

**Open.** The kernel keeps the names of directories, so a subdirectory that it has looked up before is reached without a request.
An attempt failed. The mount's own lookup gave the name no timeout while the mode was changed. In three runs of 5 s, the moved directory was still reached 0 to 2 times, instead of 96 to 98.
A sibling that had been cached before the `chmod` was reached 24 to 84 times, instead of 77 to 147.

**Test.** `test_directory_without_search_permission_is_never_searched` in `tests/system/test_file_reader_privileges.py`. Its case `moved` is expected to fail.
