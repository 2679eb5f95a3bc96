# A reader's user can search a directory that forbids it

**Found by** the project's journal, [from the source](reader-page-cache.md). The test below first showed it.

**Symptom.** On a reader mounted without root, `access` of a name in root's directory of mode 0700 succeeded 115 and 129 times in two runs of 5 s,
while the writer moved an open directory into it and out again. With moves elsewhere it never did. Only the user who holds the token can use such a mount.

**Cause.** `InodeProbe::open_with_permissions` has the kernel cache a mode with search permission for the mount's own lookup. A caller
that got its reply earlier, and resumes only now, is checked against that mode.

**Open.** No fix was tried.

**Test.** `test_directory_without_search_permission_is_never_searched` in `tests/system/test_file_reader_privileges.py`, expected to fail.
