# Leads of the mount

A model-run review suspected these without a reproduction.

| Lead | Result |
|---|---|
| A killed write erases the stores in its page | [A bug](killed-write-erases-stores.md) |
| With `--write-back`, `close` does not acknowledge `O_RDONLY \| O_TRUNC` | The `open` itself now waits, as [a change by path](path-change-was-deferred.md) does. That test has a case for it |
| A lapsed writer reports a false end of file | `read` and `lseek` fail at once, and `sendfile` once the mount has dropped its pages (`test_lapsed_writer_reports_no_end_of_file`) |
| Checkpoints omit a directory's next cookie | A reader's listing can return a name that the next writer has added (`test_listing_omits_a_name_that_a_successor_adds`). A writer keeps the counter in memory, so its own listings cannot |
| The check for a direct read ignores PID namespaces | That function is gone. Its successors read /proc only if it belongs to the mount's namespace |
| A queued `FUSE_RELEASE` gives a false `unknown_outcome` | [A bug](false-unknown-outcome-after-umount.md) |
| A slow reader never finishes a checkpoint | [A bug](slow-reader-never-answered.md) |
| AIO gives `EIO` on a full volume | Reproduced on a reader, for an open file that was [deleted for its space](unlinked-inodes-deleted-early.md). `read` gives `ESTALE`, but fanotify refuses AIO, and cannot return that error |
