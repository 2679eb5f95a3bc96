# Another thread's query let a zeroed append through

**Found by** reading the [append guard](append-becomes-zeros.md). Its test then failed in the first run on Linux 7.3.11.

**Symptom.** An append to a mapped file succeeded, and the bytes in its first page were zeros.

**Cause.** The guard refuses an append that ends with a zero if a write-back has cut its page since the call began. It took any query of the file's capabilities for the beginning of that call.
But `getxattr` and a truncation send the same query without the inode's lock, so one that followed the write-back erased the evidence.

**Fix.** The inode remembers which threads have sent a query since that write-back, and only their appends are trusted. Callers outside the mount's PID namespace all have the id 0, and cannot be told apart.

**Test.** `test_append_survives_a_write_back_before_the_query_of_another_thread`, with `--kernel latest`.
