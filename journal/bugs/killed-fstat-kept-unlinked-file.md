# A killed `fstat` kept an unlinked file until the unmount

**Found by** an independent tester. A process on a reader was killed while its `fstat` waited for an outage. The writer later removed that file, and got `ENOSPC` on an empty volume.

**Cause.** The mount fails the query of a killed caller, and the kernel then forgets the inode. When the volume answered, the handler created the inode's record again, without a reference. No `FUSE_FORGET` could end it, so the reader reported the orphan as held.

**Fix.** Only the root gets a record without a lookup. The other handlers of queries already check that the record exists.

**Test.** `test_killed_fstat_keeps_no_unlinked_file`.
