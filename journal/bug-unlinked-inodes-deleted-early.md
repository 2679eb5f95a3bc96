# Unlinked inodes were deleted too early, or kept their space

**Found by** independent, model-run tests: of the mount, with real tools, and of the documents.

| Symptom | Cause | Fix |
|---|---|---|
| A refused `fallocate` on an empty volume ended a reader's open file | The writer deleted every orphan before it found that the change could not fit | It first checks the change against the named and open files |
| An open, unlinked FIFO, or a file held by `O_PATH`, gave `ESTALE` on the writer | The kernel sends no `OPEN` for these, and only open orphans were kept | A referenced orphan stays, [also on a full volume](bug-o-path-file-deleted.md) |
| `stat` of a path that always existed gave `ESTALE` on a reader | The file was replaced and deleted between `LOOKUP` and `GETATTR`, also in the kernel's retry | The tree keeps the last status of the latest 1,024 deleted inodes. It answers that request if the kernel has the same size, mode and owner |
| A closed, unlinked file caused `ENOSPC` during a failover | Readahead kept it open | The removal returns once those reads are answered. With `--async` it can therefore wait for the network |

**Open**, each with a test that is expected to fail:

- A file that a *reader* has open is still deleted once its space is reused, which can be at once. The writer does not know what readers have open; that needs
  the [registration](bug-stale-mapping-on-reader.md). A minimum age while readers are attached was not built: every job that replaces a large file beside
  any reader would get `ENOSPC` from a volume that `df` shows as empty. For the same reason `open` of such a path can still lose the race that `stat` had.

**Tests.** `tests/system/test_file_unlinked_inodes.py`, and `FileSystemTest.DeletesNoOrphanForAChangeThatCannotFit`.
