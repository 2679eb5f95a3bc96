# Open: on Linux 7.3.11 an append can become zeros

Found in a model-run review of the design. If a mapped store has dirtied the last page of a file, and that page is written back during an append, the appended bytes in it are lost.

`fuse_perform_write` copies the bytes, unlocks the page, and raises the size only after the reply. `iomap_writeback_handle_eof` meanwhile zeroes the page beyond the old size.
Linux 6.1, 6.12 and 7.3.0 do not.

| The write-back starts | Effect | Possible fix, not built |
|---|---|---|
| After the mount has read the append | The volume is right until the next write-back of that page | Before the reply, `FUSE_NOTIFY_STORE` of those bytes from another thread. It raises the size first, so nothing zeroes them again |
| Before | The request refers to the page, so the only copy is gone | None that saves the bytes. After a barrier the mount would have seen a write-back that ends at the old size, and could fail the append |

Tests: `test_append_survives_a_write_back_before_the_mount_reads_it` and `test_appends_survive_stores_to_earlier_records`, which are expected to fail with `--kernel latest`.
