# On a reader, a removed directory had no status

**Partly superseded** by [reader sessions](../design/reader-sessions.md). The open cases are fixed.

**Found by** a model-run review of the journal.

**Symptom.** `fstat` of a removed directory gave `ENOENT` if the reader had ever visited a subdirectory, and `ESTALE` once the writer had reused its space.

**Cause.** The same request precedes each use of a cached name, and no update reaches a removed directory. So it failed, or the kernel would have followed a stale name.

**Fix.** The mount updates the nearest ancestor that has a name. The kernel then forgets the unused directories below, and the request succeeds if none is left.
A reclaimed directory keeps its last known status, and has no entries.

An independent, model-run test of that fix found that `..` led to the old parent if the directory had moved before its removal. The tree now records the last parent,
and the request fails unless the kernel has that one (`test_removed_directory_has_no_earlier_parent`). A checkpoint does not store it, so a first request also fails after the reader has loaded one.
A second such test found that this failed `stat` of a name whose directory was exchanged and removed meanwhile, in 81 of 15,850 calls. That was worse, so the check was undone for an orphan
that has had no subdirectory. Its `..` stays wrong, as in 0.2.0 (one case of that test, expected to fail).

**Test.** `test_removed_directory_has_a_status_and_no_entries` in `tests/system/test_file_unlinked_inodes.py`.

**Open.** This fix fails while a former subdirectory is in use, because the kernel keeps its name (the second case of that test). It also does not apply after one has moved:
that update gives the removed directory a private name in the root, so `..` would be wrong.
The same `ENOENT` [ended path walks](replaced-directory-gave-enoent.md).
