# The recorder took a short listing for an empty directory

**Found by** 48 runs of `test_no_write_is_lost_beside_mappings` on Linux 6.12. One reported a `stale_read`: about 5 s after a write that it had seen, the reader found no entry in a directory.

**Cause.** The recorder reads the entry with one `getdents64`, and is stopped with SIGTERM. On that kernel, a pending signal ends the call after `.`.
A forced signal did that in 3 of 3 calls there, in none if it was blocked, and in none on Linux 7.3.
Three of 128 further runs failed on such a directory. Each record has the faulty call in a recorder's last burst; in one, the writer therefore added a second entry.

**Fix.** The recorder blocks signals during that call. The checker is unchanged.

**Test.** None forces the signal. With the fix, 88 of 88 completed runs passed on Linux 6.1 and 6.12.

The same test missed its 30 s wait for a full volume in three emulated runs. That wait now scales under emulation, like its load. Each of those 88 runs filled its volume, and the longest took 133 s.
A twelfth guest had not finished its eight runs after 700 s, and was stopped.
