# The history checker excused more than is promised

**Found by** a model-run review of the project's history.

| Exemption | Now |
|---|---|
| No error and no late takeover counted on the volume that is filled. That hid a refused write that failed the mount, and `SIGBUS` in unrelated files | Takeovers count. The recorder marks the errors that a full volume permits: `ENOSPC` or a short write, and a reader's use of a replaced inode. Any other counts. Only a writer that does not reserve its mapped pages stays exempt, since such stores fail a mount by design; half of the writers reserve them |
| Every cache record that did not parse was dropped | Only one that ends at a page boundary of the file, where SIGKILL can cut a write |
| The gap between cache jobs had been raised from 3 to 4 s | 3 s again |
| An operation on a mount counts from a second outage that begins within its 10 s | Kept. The operation is several system calls, each of which can wait for one outage and succeed. No call waits 10 s without a majority, and the mount cannot know that two calls belong together |

The load now also reads a slot right after a failed write, lists a directory during another listing, and on root's readers calls `sendfile` through a
descriptor that was opened before the write. Loads from an earlier mapping are an option, because they find a [known issue](stale-mapping-on-reader.md).
With `--kill-writes`, a child overwrites each file and is killed; what the writer reads after `fsync` must then be on the volume. That fails on 0.2.0 in all four modes,
but only with the file mapped, and it found [a remaining case](write-killed-without-close.md).

**Tests.** `PrefixRuleTest.PermitsOnlySpaceErrors*`, the `reserved` cases of `test_file_history.py`, `test_writer_and_volume_agree_after_killed_overwrites`, and `test_only_a_record_that_ends_at_a_page_boundary_may_be_incomplete`.
