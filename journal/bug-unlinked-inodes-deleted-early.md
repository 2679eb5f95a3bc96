# Unlinked inodes were deleted too early, or kept their space

**Found by** independent, model-run tests: of the mount, with real tools, and of the documents.

| Symptom | Cause | Fix |
|---|---|---|
| A refused `fallocate` on an empty volume ended a reader's open file | The writer deleted every orphan before it found that the change could not fit | It first checks the change against the named and open files |
| An open, unlinked FIFO, or a file held by `O_PATH`, gave `ESTALE` on the writer | The kernel sends no `OPEN` for these, and only open orphans were kept | A referenced orphan stays, [also on a full volume](bug-o-path-file-deleted.md) |
| `stat` of a path that always existed gave `ESTALE` on a reader | The file was replaced and deleted between `LOOKUP` and `GETATTR`, also in the kernel's retry | The tree keeps the last status of the latest 1,024 deleted inodes. It answers that request if the kernel has the same size, mode and owner |
| A closed, unlinked file caused `ENOSPC` during a failover | Readahead kept it open | The removal returns once those reads are answered. With `--async` it can therefore wait for the network |

A file that a *reader* had open was deleted once its space was reused, because the writer did not know of it. It now asks the leader for the
[registered files](bug-stale-mapping-on-reader.md) after the unlink is stored (`fs/orphan_readers.h`). A change that needs the space waits in the `ChangeQueue`. It gets `ENOSPC` only once every
running reader has reported after the call began, so neither a dead reader nor a file that was just closed causes one. Nor does a read-only token: its files go last instead, also after those that a reader which is unknown to a new leader may have open.

**Open.** A reader registers a file at `OPEN`, and the kernel sends that after the lookup. If the file is replaced in between, and its space is needed, the reader has 50 ms.
Registering at each lookup would double the round trips of `stat`.
On a full volume, a reader with a read-only token gets `ESTALE` for a replaced file, because a token must not cause `ENOSPC`
(`test_replaced_file_stays_readable_with_a_read_only_token` in `test_file_reader_limits.py`, expected to fail).

**Tests.** `tests/system/test_file_unlinked_inodes.py`, and `FileSystemTest.DeletesNoOrphanForAChangeThatCannotFit`.
