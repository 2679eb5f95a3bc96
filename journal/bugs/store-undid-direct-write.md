# A mapped store undid a direct write

**Found by** an independent tester of jobs, as a lead. It then failed in every run with a forced order, on a shared volume and in a cache.

**Cause.** For `O_DIRECT` the kernel drops the pages of a write, sends the caller's buffer, and drops them again. A fault in between reads the old page, and the second drop writes that page back if it has a store.

**Fix.** The mount accepts none of a direct write's bytes. `fuse_cache_write_iter` then repeats the whole call through the page cache, where the write and the store meet in one page, and evicts the clean pages afterwards.
The first drop has removed the page that [keeps an unaligned write whole](torn-write-on-writer.md), so the mount stores it again before that reply. The append guard lost its special case for direct writes.

Doing this only for a file that is open with `O_RDWR` would leave a race, since that open can come during the write.

**Cost.** One more request and one more copy for each direct write. The time was not measured.

**Tests.** `test_direct_write_survives_a_store_to_its_page`, and the direct cases of `test_reader_sees_all_or_nothing_of_an_unaligned_write`.
