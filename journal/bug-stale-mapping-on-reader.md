# A reader's mapping lags behind an acknowledged write (open)

**Found by** independent, model-run tests of the mount and of the documents.

**Symptom.** 472 of 500 loads right after `pwrite` and `fsync` returned the previous version. The lag has no bound if the reader's mount is paused or killed.
The sizes that `FIONREAD` and `copy_file_range` use lag too, and without `CAP_SYS_ADMIN` or a free fanotify group so does `sendfile`.

**Cause.** No request precedes these accesses ([reader-page-cache.md](reader-page-cache.md)), and the writer's acknowledgement does not wait for readers.

**State.** Steps 1 to 3 below were built (f8dcdc4, 21df8e9, 4559d3c; e6805af describes them) and reverted. With them, 0 of 500 loads were stale, and consecutive
writes to a file that a reader had open took 2.1 ms instead of 0.08 ms. Two faults remained, and no fix for either has been tried:

- In the history under faults, three writes took 11.3 to 15.5 s. Each change has its own wait of 9.5 s, which starts once it is stored, so a call can
  probably add it to a failover or to another such wait.
- Before the acknowledgement, a mapping can still return an older version than a `read` that has completed.

## Design

1. At `OPEN` a reader registers the inode with the volume's leader, in a request that is confirmed like a read. It then brings its tree up to the index of the
   response. It repeats its set, with the log index up to which its kernel is current, after each update and as a renewal.
2. The response to a write carries the version of that table (`ClientResponse::reserved` is free), and the writer fetches the table when it differs.
3. A change to the data or size of a registered inode completes once each of its readers has reported that index, or its registration has expired.
   The writer's mount waits, not the daemon: a response that is held for a dead reader would pass the 8 s after which a write is `unknown_outcome`. The mount also
   knows of extensions that touch no data stream.
4. The writer keeps a registered orphan, which closes the open case of [unlinked inodes](bug-unlinked-inodes-deleted-early.md).

## Obstacles

| Obstacle | Consequence |
|---|---|
| A reader whose registration expires must drop its pages. A drop waits for page reads in flight, so it fails them, which is `SIGBUS` | The term cannot be shorter than a failover. So a dead reader delays a write to its files by 10 s |
| A table in the leader's memory is lost by a restart or an election | Waiting out the term would stall every such write for 10 s in each upgrade. So at least the set of registered readers must be in the log, which is a new entry kind, a field of the segment and a feature level |
| A paused or killed mount drops nothing | A second process would need its own `/dev/fuse` clone, to fail requests and invalidate pages. It blocks at a page whose read the paused mount has taken |
| `FIONREAD` cannot fail | It stays wrong after an expiry |

**Tests**, expected to fail: `tests/system/test_file_reader_known_issues.py`, and `test_earlier_mapping_of_a_reader_sees_every_acknowledged_write` in `test_file_history.py`.
