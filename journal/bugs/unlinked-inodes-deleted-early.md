# Unlinked inodes were deleted too early, or kept their space

**Found by** independent, model-run tests: of the mount, with real tools, and of the documents.

| Symptom | Cause | Fix |
|---|---|---|
| A refused `fallocate` on an empty volume ended a reader's open file | The writer deleted every orphan before it found that the change could not fit | It first checks the change against the named and open files |
| An open, unlinked FIFO, or a file held by `O_PATH`, gave `ESTALE` on the writer | The kernel sends no `OPEN` for these, and only open orphans were kept | A referenced orphan stays, [also on a full volume](o-path-file-deleted.md) |
| `stat` of a path that always existed gave `ESTALE` on a reader | The file was replaced and deleted between `LOOKUP` and `GETATTR`, also in the kernel's retry | The tree keeps the last status of the latest 1,024 deleted inodes. It answers that request if the kernel has the same size, mode and owner |
| A closed, unlinked file caused `ENOSPC` during a failover | Readahead kept it open | The removal returns once those reads are answered. With `--async` it can therefore wait for the network |

A file that a *reader* had open was deleted once its space was reused, because the writer did not know of it. It now asks the leader for the
[registered files](stale-mapping-on-reader.md) after the unlink is stored (`fs/writer/orphan_readers.h`). A change that needs the space waits in the `ChangeQueue`. It gets `ENOSPC` only once every
running reader has reported after the call began, so neither a dead reader nor a file that was just closed causes one. Nor does a read-only token: its files go last instead, also after those that a reader which is unknown to a new leader may have open.

Reading the code showed two more ways to lose such a file.

| Cause | Fix |
|---|---|
| A report has 512 ranges, and widened ranges kept no file | They keep every file, and the reader covers the gaps with the fewest pages of orphans. At first they did so only once the reader knew of an open orphan, and an independent, model-run test lost one in a pause of 0.2 s |
| An orphan that one list had found unused was never checked again, although a slow `open` could register it later | A change that needs space uses no list that is more than 50 ms older than its call |

**Open.** Each has a test that is expected to fail, in `test_file_unlinked_inodes.py` or `test_file_reader_limits.py`.

| Case | Why it stays |
|---|---|
| A reader with a read-only token, or one that is silent for 1.75 s, on a full volume | No fix is possible: the space serves either that reader or the writer's change, and neither a token nor a dead reader may cause `ENOSPC` |
| An `O_PATH` descriptor | No fix is possible: the kernel sends no `OPEN`, and its reference looks like that of any cached name |
| An `open` that takes over 50 ms, and registers between the list and the deletion | The writer would have to announce a deletion in the journal before its last list, which is a new format. The writer also skips the list until the response to one of its writes has shown a reader |
| A reader with closed orphans in more than 511 gaps keeps some of them, so one large change can get `ENOSPC` | A report has no room for more ranges. Consecutive writes succeed, since each report frees further gaps. Beyond 4,096 ranges of all readers they fail too, because the leader always covers the same gaps (no test) |

**Tests.** `tests/system/test_file_unlinked_inodes.py`, and `FileSystemTest.DeletesNoOrphanForAChangeThatCannotFit`.
