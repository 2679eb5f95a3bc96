# What a reader's kernel answers alone

## Problem

A reader confirmed every request ([kernel-caches.md](kernel-caches.md)), but the kernel answers some calls from its
own copy of an inode. Trying system calls on a healthy reader found four wrong answers, which were at first only
documented:

| Call | Wrong answer | Cause |
|---|---|---|
| `..` after the writer has moved the directory | The old parent, always | `follow_dotdot` takes `d_parent`, without a request |
| `lseek(SEEK_END)` while three threads call `stat` | An earlier size in 208 of 2,184 calls | `fuse_change_attributes` discards a reply if another was accepted since the request; `lseek` then reads `i_size` |
| `splice` and `sendfile` of a page that grows and is overwritten | Two versions in one page | Our own `FUSE_NOTIFY_STORE`, see below |
| `io_submit` and io_uring at the old end of a grown file | 0 bytes, always | `fuse_direct_IO` returns if `offset >= i_size` |

The statements about the kernel are from Debian's sources of Linux 6.1 and 6.12. This entry describes the first design.
[reader-page-cache.md](reader-page-cache.md) has what replaced its way into the mount, its timer, its `EINTR` and its way to drop pages.

## The earlier attempts

`sendfile` could copy less than was acknowledged before the `open`, because of such a discarded reply, or because an
`open` of `/proc/PID/fd/N` has no lookup.

| Attempt | Result |
|---|---|
| An empty `FUSE_NOTIFY_STORE` at the end of the file | No effect |
| Store the last byte, if the file has changed since the last attributes that we sent | Still short, since those may have been discarded. It also exposed the zeros at the end of a cached page |
| Drop the pages, store the last byte and drop them again, once for each version | Never short, but it made the kernel discard a smaller size, and 180 of 13,178 copies of an overwritten page mixed two versions |
| The same, only if the file has grown | Was the product for a while. It cannot lower the size, and still mixes if the file grows |

No notification lowers the size or moves a directory. Only the reply to a request does, so the mount has to make
system calls on itself. A new node id for each version was not built: an open descriptor keeps the old inode, so
`lseek` would stay wrong, and locks would no longer meet.

## Design

1. **A request before every use.** With `default_permissions` and an attribute timeout of 0, `fuse_permission` sends
   `GETATTR` for a directory before each component, `..` included, and for a file before it is opened. A timeout of 0
   is stored as the time 0, so another thread's reply never makes the attributes fresh. That request confirms the tree.
   `LOOKUP` and `OPEN` follow it within the same call, and need no round trip of their own.
2. **All replies agree.** For each inode `KernelView` records the size, mode and owner that the kernel has, and the
   parent of a directory. Every reply carries those values, so it does not matter which replies the kernel discards.
   The mode belongs here because the kernel now checks permissions with its own copy.
3. **A `GETATTR` with other values waits for an update.** The helper thread drops the file's pages, by opening it. The
   mount records the new values, and voids all earlier replies with `FUSE_NOTIFY_INVAL_INODE`. The helper then looks
   the inode up, and checks with `AT_STATX_DONT_SYNC` that the kernel has them. It reaches a file by a name of 256 bytes,
   which no entry can have, so unlinked files work too. It reaches a directory by its new path, and `d_splice_alias`
   moves it there. Its lookups are answered from the plan and not from the volume, so a busy writer cannot starve it.
4. **The kernel keeps the names of directories.** The `GETATTR` of the parent also waits until the helper has had
   each stale name looked up again. No clock is involved, and no call is answered without a confirmed request.

Four races shaped the details:

- A lookup that was answered before a move can be applied after the update, and would move the directory back. So the
  helper first looks up the former name, which waits for it in `d_alloc_parallel`.
- The thread that applies a new size calls `truncate_pagecache` later, without a lock. When that was a caller's lookup,
  it zeroed the end of a newer page: 2 of 3 runs of the `splice` test failed. Now a lookup waits for the update, or has its
  attributes voided. With 16 processes that look up one changing file, 3,374 calls of `lseek` were right, in 1 ms at the median.
- The kernel fills a short page read with zeros, and lowers `i_size` only if it has accepted no attributes since the request. With
  three threads in `stat`, 145 of 300 calls of `sendfile` after a truncation copied zeros up to the old size. Holding that read would
  block the update, which needs the page's lock. So a short read that ends below the kernel's size fails with `EINTR` and starts an update.
- To force a lookup of a cached name, the helper first used `mkdir`. Its exclusive lock made other threads' lookups fail
  with `ESTALE` in `__d_unalias`. Now the mount fails the helper's first `GETATTR` with `ESTALE`, and the kernel retries with `LOOKUP_REVAL`.

A history on separate machines found one more fault, which the short tests could not reach. Once a removed parent has been reclaimed,
after 30 s, the lookup of the former name failed with `ESTALE`, and the helper took that for a race. Every use of the moved directory then
failed. That lookup now gives `ENOENT`, and the test reclaims the parent by filling the volume.

## The helper thread and SIGKILL

A thread that waits for a request which the mount has read, or for a page that such a request has locked, cannot be killed.
If it keeps `/dev/fuse` open, nothing ever aborts the connection. That rules out every notification that can block, which
is what the two earlier threads sent. The helper has its own descriptor table without the device, and uses only ordinary system calls.
Without that table, `test_killed_reader_exits_during_updates` left a process that SIGKILL could not end.
A core dump waits for all threads before it closes descriptors, so the mount [closes them first](../bugs/stuck-mount.md) when it crashes.

The helper holds no descriptor of the mount between updates, and enters through the mount point each time. The price is
that a detached mount cannot be updated, and refuses instead. An update runs while a caller waits or a changed file is open, when
the mount is busy anyway. One that the timer has started can outlast the last `close` by its own duration.

## Asynchronous reads

io_uring polls a file without `FMODE_NOWAIT` before it reads (`io_file_supports_nowait`, `io_arm_poll_handler`). The mount now
implements `FUSE_POLL` like `GETATTR`, which makes those reads exact. `IOSQE_ASYNC` and `O_NONBLOCK` skip the poll, and so does
Linux 6.1, where that matters only with `O_DIRECT`.

For those and for `io_submit` the kernel leaves no request. `fuse_file_read_iter` has two paths that apply:

| Path | What precedes the comparison with `i_size` | Why it is no fix |
|---|---|---|
| `FOPEN_DIRECT_IO` | Nothing. 6.12 compares only with `O_DIRECT`; 7.3 does for every asynchronous read | No flag of `INIT` or `OPEN` is tested before it, and the mount cannot refuse a call that it never sees |
| The page cache | `GETATTR` | A `read` becomes several `READ`s, and is no longer atomic |
| The page cache, only for `O_DIRECT` descriptors | `GETATTR` | After a short direct read, `generic_file_read_iter` continues in the page cache if `i_size` has grown meanwhile. A plain `read` could mix two versions |

An `i_size` that is always too large would break `lseek` and `sendfile`. So the timer that refreshes mappings now covers the
size of every open file, every 250 ms. The data of such a read is always current.

## What remains

- `getcwd` sends no request. Any call that uses the directory updates all its ancestors.
- One `sendfile` is a loop of reads, and can continue in a later version. So it does on tmpfs (51,590 of 59,270 copies).
- From the source, a lookup that overlaps a move of a directory below its former child can fail with `ELOOP`.
  Beside random moves, one of 1.25 million opens gave that error. It was not traced, and no test shows it.

## Cost, and reading a tree faster

`find` and `cksum` on 4,000 files at a depth of up to 4, through a new reader. Requests are exact, from the tracepoint
`fuse_request_send`. Seconds are the median and range of six alternating runs with all processes on one core of a shared, overloaded machine.

| Reader | Requests | With a round trip | Seconds |
|---|---|---|---|
| Before, with the wrong answers | 39,157 | 34,755 | 2.29 (2.09-2.60) |
| Steps 1 to 3 | 63,664 | 38,760 | 2.83 (2.57-5.86) |
| **And step 4** (kept) | 51,964 | 38,760 | 2.74 (2.40-2.99) |
| And readdirplus, with file names cached and never invalidated, as an upper bound (c37b694, reverted by 2864fff) | 47,564 | 38,760 | 2.71 (2.60-6.65) |
| And a small file is read ahead at `OPEN`, so that `READ` only confirms (aa789e6, reverted by 1a48093) | 51,964 | 42,760 | 2.88 (2.54-6.94) |
| And the page cache with the kernel's read-ahead (964fbf9, reverted by 4de9137) | 56,015 | 42,811 | 3.10 (2.84-7.39) |

So the right answers cost about 20%, and the target of ten times GlusterFS stays missed. Each file takes 9.7 round trips: 5 for the
directories of its path, and one each for `open`, `fstat`, the data and the end of the file, plus the listing. Readdirplus
removes none of them, and the data already travels with a confirmation that the promise requires anyway. In the profile 80% is
the kernel, mostly switching between the caller, the mount and the daemons; the mount's own code is 6% and the daemons' 4%.
A sealed volume needs no request.
