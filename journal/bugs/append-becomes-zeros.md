# On Linux 7.3.11 an append became zeros

The choice of kernels is [superseded](version-gate-disabled-append-guard.md).

Found in a model-run review of the design. If a mapped store has dirtied the last page of a file, and that page is written back during an append, the appended bytes in it are lost.

`fuse_perform_write` copies the bytes, unlocks the page, and raises the size only after the reply. `iomap_writeback_handle_eof` meanwhile zeroes the page beyond the old size.
Linux 6.1, 6.12 and 7.3.0 do not.

`mount/kernel_workarounds/append_guard.cc` handles appends into the last page of a mapped file, on kernels newer than 7.3.0. Kernels between 6.12 and 7.3.0 were not measured.

| The write-back starts | Effect | Fix |
|---|---|---|
| After the mount has read the append | The volume is right until the next write-back of that page | Before the reply, `FUSE_NOTIFY_STORE` of those bytes from another thread. It raises the size first, so nothing zeroes them again |
| Before | The request refers to the page, so the only copy is gone | If the bytes end with a zero and a write-back has ended inside a page, they are [read from the caller](#the-callers-buffer) |
| After the reply, in a page that was not cached, or in a file that is mapped only then | The same as in the first row | That page's `FUSE_READ`, and an `O_RDWR` open, wait until a probe finds the new size in the kernel, for at most 12 s |

Each such append costs two notifications. After SIGKILL of the mount, one that waits for a page's lock is never woken.

Tests, with `--kernel latest`: `test_appends_survive_stores_to_earlier_records`, `test_append_survives_a_write_back_between_its_requests` and `test_append_survives_a_write_back_before_the_mount_reads_it`.

## The caller's buffer

No reply makes the kernel copy the bytes again: a short write ends the call, and it rejects `ERESTARTSYS`. So such an append failed with `EINTR`, also on 7.3.0 if its own last byte was a zero.

A probe now reads those bytes from the caller's buffer. The registers in /proc must show a `write` or one of its forms with exactly the length of the request, on a thread that is no worker of io_uring. The request is then that whole call.
The read needs the caller's mmap lock, whose holder can be waiting for the append, so it ends after 1 s. The case `zero` of the last test fails without this, and `short` shows the restored bytes on 7.3.11.
Beside two processes that stored into the last page and called `msync`, 4,742 of 41,411 appends under `--async` had failed, and now 0 of 34,747 did (one run of 15 s each on 7.3.0; half of the appends ended with a zero).

**Still open.** Every other call gets `EINTR` as before, and loses nothing. No request of a split call shows its position in the buffer, and a wrong guess would store wrong bytes. The case `long` is expected to fail.

## A direct append stalled for 12 s

Found by an independent, model-run test, once [the guard ran on more kernels](version-gate-disabled-append-guard.md): 6 calls in a load of 200 s. A write with `O_DIRECT` drops its pages before it raises the size.
That waited for the lock of a page whose read the guard was withholding until the size had risen. The guard now stores the bytes of every such append before its reply, which raises the size.
Only raising it would let a page that was read earlier be written back with zeros. The test is `test_direct_append_completes_beside_a_fault_on_its_first_page`.

The guard also remembered an append after a truncation had removed it. A read then waited for a later `ftruncate` or `fallocate` to reach that size, which can wait for the page. `FUSE_SETATTR` now ends that state.
The test is `test_extension_completes_beside_a_fault_on_the_page_of_a_truncated_append`.
