# A mount of its own for private directories

## Problem

A cache's clone was served by the writer of a shared volume, in the mode `--async`. That writer must never answer after a successor has written, so its kernel caches no attributes:
two thirds of its requests were `GETATTR`, and each `write` was preceded by a `GETXATTR`. A private volume has no successor and no reader.

## Why the kernel's write-back cache is not used

It would have removed every difference between the kernel's pages and the volume, and merged small writes. But a full directory must give `ENOSPC` from the call, and with that cache a `write` sends no request.
These verdicts are from `fs/fuse` of Linux 6.1, 6.12 and 7.3.

| Way to refuse a cached write | Verdict |
|---|---|
| Fail the `GETATTR` with which a `write` begins if the attributes are invalid | It has no offset or length, so it refuses overwrites too, and one `write` of 2 GB passes it whole |
| Keep a margin for the dirty pages | The kernel bounds those by 1% of its threshold, but not the length of a call |
| `FOPEN_DIRECT_IO` once space is short | The flag is fixed at `open`, and such a write does not advance the times, which the kernel then owns |
| Remount with `sync` once space is short | Needs root, and the size has grown when the call fails |

It would also add requests: a `SETATTR` for the times after each close, unlink and rename of a file, and a `GETATTR` for the first `stat` after every close.

Direct I/O for new files would save the split of unaligned writes, but [makes a second copy](one-copy.md) as soon as another descriptor maps the file.

## What the writer's workarounds became

The writer uses probes, which are threads that open its own files, for the kernel's races between `write`, mappings and write-backs. Those races do not depend on readers, so the first guess,
that privacy removes them all, was wrong. It removes those for atomicity, order and fencing. The others are solved with notifications alone ([design](../../docs/design/private-mounts.md)),
and checked by the writer's own tests, which `test_private_page_cache.py` repeats.

| First attempt | What the tests showed |
|---|---|
| Drop all pages of writable files after a killed call | An unrelated kill lost a direct read into a mapping. Pages that equal the volume now stay |
| Let the kernel zero the old last page in an extension | It sets the size first, and so zeroed the stores of a thread that had seen that size |
| Clear set-id bits whenever the kernel's flag says so | overlayfs lost them in a copy-up, and kept them in a truncation |
| Cache the root's attributes always | `run` no longer noticed that a stranger had unmounted an inner mount |
