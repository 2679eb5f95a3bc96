# A direct read into a mapping was lost beside other calls

**Found by** an independent, model-run test of the mount: 11 to 33 of 128 chunks, with no fault. The killed append was known from [its repair](killed-write-stayed-cached.md).

**Cause.** A direct read, which every read on a reader is, pins the pages of its buffer and fills them later. Each of these calls dropped them in between.

| Call | Why it dropped them | Fix |
|---|---|---|
| `link` | The kernel never discards that reply, and it had a new modification time | The reply has the time that the kernel has |
| `ftruncate` to a larger size | `fuse_do_setattr` drops all pages if the reply changes the size | A notification raises the size first (`mount/kernel_workarounds/file_extender.cc`) |
| A punched hole | The mount dropped the whole file | A notification zeroes the hole's edges. Write-backs of its whole pages are zeroed until they are filled again |
| A killed append | The mount dropped the last page, to remove the bytes beyond the end | A probe zeroes those bytes |

An independent, model-run test broke the first version twice:

- It looked for bytes beyond the old end only after it had raised the size, and erased the stores of a process that had already seen that size. A probe now looks before the truncation begins.
- It zeroed a hole's edges through a writable mapping, whose end raised `IN_CLOSE_WRITE` on the file.

## Still open

- A truncation to a smaller size. No notification lowers the size, and during the call the kernel discards every other reply (`FUSE_I_SIZE_UNSTABLE`). A later reply that lowers it drops the pages too,
  except with `FUSE_EXPLICIT_INVAL_DATA`. That excludes `FUSE_AUTO_INVAL_DATA`, without which a `read` would not check the attachment.
  A built attempt lowered the size just before the truncation, with a short reply to a probe's read. It kept 8,192 of 9,216 bytes instead of none, since that read needs the last page dropped. It was rejected for a worse loss:
  if the truncating process is killed in between, the kernel keeps the lower size, and another's append overwrote acknowledged data. A refusal is no option, since nothing shows which pages are pinned.
- A killed append still drops pages if no probe can map the last one. So does an extension that finds bytes beyond the old end, or follows a killed call that has not been repaired.
- Any other extension keeps the pages, also if no probe can map the file or the caller may not be traced. It then exposes what a process has stored beyond the old end, as Linux 6.1 always does. Zeroing after the size is raised was the first version above.
  Mapping [the caller's descriptor](writer-probe-fails.md) worked only in part.
- Linux 6.1 and 6.12 read the page of a killed write again, which overwrites the bytes that arrive during that request.
- On Linux 6.1, a `write` after a gap leaves stores beyond the old end in the writer's page, and readers see zeros. Linux 6.12 and 7.3 zero them. The test is `test_append_after_a_gap_exposes_no_store_beyond_the_previous_end`.
  A built attempt had a probe zero them during the write's query of capabilities. That test passed, but overlayfs sends the query without the inode's lock: beside it, 286 of 501 acknowledged bytes became zeros.
  Each such write also took 25 ms instead of 5.6 ms (one run, emulated). Zeroing during `FUSE_WRITE`, which can hold the lock of that page, or only for callers outside overlayfs, was not built.
- The fix added [a hang](killed-writer-never-exited.md).

**Tests.** `tests/system/test_file_pinned_pages.py`. Its cases `shrink` and `extend_after_store`, `test_untraceable_extension_exposes_no_store_beyond_the_previous_end` and `test_extension_under_a_lease_exposes_no_store_beyond_the_previous_end` are expected to fail.

## Extensions, after 0.4.0

An extension that finds bytes beyond the old end no longer drops the pages. The truncation does not hold the inode's lock at its first request, so the mount runs the repair of a killed write there, which takes the lock and zeroes those bytes, and then looks again.
Zeroing them with the notification that raises the size was rejected by reading: that thread can block behind a suspended write-back, and would then zero the page after the truncation has returned.
The cases `extend_after_store` and `extend_after_kill` fail without this. The repair compares all cached pages of the file, and raises `IN_CLOSE_WRITE` on it.

If no probe may map the file, one now calls `syncfs`, because a write-back through iomap zeroes the page beyond the size. `test_extension_under_a_lease_exposes_no_store_beyond_the_previous_end` then passes on 7.3.0 and 7.3.11. Linux 6.1 and 6.12 do not zero.
Each truncation of such a file starts the write-back of the whole mount.
