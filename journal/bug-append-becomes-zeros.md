# Partly fixed: on Linux 7.3.11 an append can become zeros

Found in a model-run review of the design. If a mapped store has dirtied the last page of a file, and that page is written back during an append, the appended bytes in it are lost.

`fuse_perform_write` copies the bytes, unlocks the page, and raises the size only after the reply. `iomap_writeback_handle_eof` meanwhile zeroes the page beyond the old size.
Linux 6.1, 6.12 and 7.3.0 do not.

`mount/append_guard.cc` handles appends into the last page of a mapped file, on kernels newer than 7.3.0. Kernels between 6.12 and 7.3.0 were not measured.

| The write-back starts | Effect | Fix |
|---|---|---|
| After the mount has read the append | The volume is right until the next write-back of that page | Before the reply, `FUSE_NOTIFY_STORE` of those bytes from another thread. It raises the size first, so nothing zeroes them again |
| Before | The request refers to the page, so the only copy is gone | If the bytes end with a zero and a write-back has ended inside a page, the append fails with `EINTR` |

In an emulated guest, 101 of 800 records had zeros before, and 1 of 800 after (one run each). The likely remainder is a page that the write keeps locked until its reply: the notification
would wait for that lock, so the page can be read, dirtied and written back between the reply and the kernel's new size.

Each such append costs two notifications. After SIGKILL of the mount, one that waits for a page's lock is never woken.

Tests: `test_appends_survive_stores_to_earlier_records`, which passed once with `--kernel latest` but can still fail, and `test_append_survives_a_write_back_before_the_mount_reads_it`.
The second has not reached its append in a 7.3.11 guest, so the `EINTR` case is untested. Both are marked as expected to fail.
