# One copy of each file on the writer

## Problem

The writer opened files with `direct_io`, so that each `read` or `write` was one atomic request. Mappings use the
page cache regardless, so a mapped file had two copies. An independent check lost data with no fault injected:

| Loss | Cause |
|---|---|
| An acknowledged `pwrite` | Another process had faulted the old page in, and its write-back came later |
| Mapped stores on a full volume, with exit code 0; mold linked a corrupt program | The kernel reports a failed write-back once, and after `munmap` to nobody |
| `cp` and `tar -S` copied zeros | `SEEK_DATA` and `st_blocks` came from the mount, which had not seen the stores |
| An explicit mtime | The write-back set a new one |

The statements about the kernel are from `fs/fuse` of Linux 6.1 and 6.12.

## Options

| Option | Verdict |
|---|---|
| The page cache, written through | Chosen. `write` and stores meet in the same page, as on ext4 |
| `writeback_cache` | Writes files back in any order, so a rename overtakes data |
| `direct_io` unless the inode is open with `O_RDWR` | The flag is fixed at `open`, and the `O_RDWR` open can come later |
| `direct_io`, with each write laid over the write-backs that follow it until an invalidation ends | Seems correct, but it is a second coherence protocol, with a blocking notification in each write. Not built |

The price is atomicity. The kernel ends a request at a partly written page that it does not have, so an unaligned
`write` can be two changes and two round trips, and a `read` on the same mount can see part of a `write`. Linux 7.3 also
split a `write` from a fresh `calloc` buffer, which is not resident.

## What one copy does not solve

The kernel never reports a mapping, so an inode with an unreleased `O_RDWR` file counts as mapped.

| The kernel | So the mount |
|---|---|
| Marks the pages of a failed `write` as not current, even if they hold stores | Refuses only the pages beyond the end of a mapped file, by a short write. Any other refusal fails the mount |
| Cleans a page whose write-back failed | Fails for good, and answers every `FLUSH` and `FSYNC` with that error |
| Does not flush for `SEEK_DATA` or `stat` | Reports no holes in a mapped file, and does not let the kernel cache that `st_blocks` |
| Writes pages back at any later time | Keeps an mtime that was set while the file was mapped |
| Holds write-backs beyond `max_background`, while a rename passes | Sets that to 65,535 |
| Writes single pages, and waits for each, when it invalidates | Answers a write-back before it is acknowledged. `FLUSH` and `FSYNC` wait |
| Zeroes its pages only after the reply to a punched hole, so a store to other bytes sends the old ones back (the history checker saw 3 in 100,000 writes) | Drops the pages before it replies, and zeroes that range in the write-backs until then. See [below](#punched-holes) |
| Keeps dirty pages when the mount process exits | Has them written back before it stops. If it cannot, the result is `unknown_outcome` |

### `AUTO_INVAL_DATA` can lose a write

A cached `read` asks for the attributes, and so confirms the attachment, only with `FUSE_AUTO_INVAL_DATA`. With that flag, any
reply with a new mtime makes the kernel drop the file's pages, without the inode's lock. `fuse_fill_write_pages` unlocks each
full page before the request is sent. So a `stat` can drop a page that a `write` has just filled, a mapping can fetch the old
page again, and its write-back then overwrites the `write`: the first loss again, with one copy. This was found by reading the source, and
`test_write_survives_concurrent_store_to_its_page` reproduces it with a `write` whose second page blocks.

The kernel discards the attributes of a reply if a notification has invalidated them since the request, and `stat` still returns
the reply's values. So in every mode the mount sends that notification before each reply for a modified file, and no such reply drops a page.
A file stops counting as modified once the reply to a `SETATTR` has carried its mtime and its receiver has sent another request, which proves that it has applied that reply.
The modes that cache attributes have [a helper thread](../measurements/request-counts.md#files-that-are-read-after-they-were-written) send that `SETATTR`.

Those modes at first let one reply drop the pages when no descriptor could write. But its receiver can be preempted while it drops them, until another thread
has opened the file and filled a page. No history showed that. These are the requests of the whole jobs with `--async`, one run each:

| Option | `node` | `cxx` | `python` | Verdict |
|---|---|---|---|---|
| One reply drops the pages | 48,300 | 35,100 | 46,800 | Can lose a write |
| Hold back a writable `OPEN` until that thread has finished | | | | A later request, an exit or a sleep proves it, but nothing does for a thread that only computes. Not built |
| Always discard; `SETATTR` after 16 discarded replies | 64,400 | | | Too many |
| The same after 2 | 52,700 | | | The callers wait for the added requests |
| Always discard; `SETATTR` at the last writable `RELEASE` | 50,700 | 35,400 | 46,900 | Chosen. No caller waits for the helper's requests |

On busy CPUs without root, `node` took 10.6 s (9.8-12.0) against 10.3 s (9.0-11.6) before, in eight alternating runs, and the mount about 0.1 s more CPU time.
Pinning the helper thread with the mount's thread gained nothing (10.3 s against 10.0 s, three runs), and was dropped. The helper looks all files up under one name,
which costs a second `LOOKUP` each, because an entry of its own would keep a removed file referenced.

### The helper's `SETATTR` can show an old time

In one of 22 runs of an experiment that sent that `SETATTR` only after 16 discarded replies, `tar` reported "file changed as we read it".
`fuse_change_attributes_common` clears `inval_mask` before it stores the times, and `stat` reads both without a lock. So a `stat` between the two
stores returns the times from before the last `write`. Any FUSE file system has that race between two threads, but the helper made it reachable for one.
A program that writes, closes, and calls `fstat` for the next 250 µs saw it for 31 of 233,500 files.

| Option | Verdict |
|---|---|
| No timeout in the helper's reply | The kernel stores the timeout after it has cleared the mask, so the previous one still holds in between. Not built |
| A short timeout from `CREATE` on, and a push once it has passed | It costs a `GETATTR` for each file, and `OPEN` of an existing file has no reply with a timeout. Not built |
| **Push a file once it has been unused for 10 ms. After 16 discarded replies, hold the next `GETATTR` until the push is done** | 0 of 264,000 files. The held request can own a lock that the push needs, so it waits 5 ms at most |

What remains is a `stat` that comes within those nanoseconds of a push, after 10 ms in which the file was not used. The whole job `node` took the same time
(6.4 against 6.8 s, medians of eight runs that ranged from 4.8 to 8.2 s), and the pushes now share their wake-ups.

### Punched holes

The helper thread that drops the pages needs the root directory's lock to look the file up. Its holder can be a `rename` or `unlink` that waits for the file's lock,
which `fallocate` holds. So the mount applies the hole only once the helper has the file. If that takes about 1 s in which the volume answers, the call
changes nothing and fails with `EINTR`. The lookup then completes, and its cached entry spares a repeated call the lock.

Replying without the drop, as the mount did at first, lets a mapped store undo the hole. A file without an `O_RDWR` descriptor is no exception, since it can be
opened and mapped between the reply and the kernel's zeroing. A notification would drop the pages without that lock, but can block for good if the mount is killed.

## Timestamps

`CLOCK_REALTIME` is up to a tick ahead of the times of local files, so `make` rebuilt local targets of sources on a volume.
The first guess was `CLOCK_REALTIME_COARSE`. But since Linux 6.13 a file that changes after its `stat` gets a fine-grained time,
which becomes the floor for all later ones. The coarse clock was behind such a local file in 2,000 of 2,000 trials, which is the same
fault in the other direction. `futimens` and `fstat` on a pipe return the kernel's own value: 0 of 2,000 in either direction, for
two system calls per change.

Changes can now share a time. A reader of 0.1.0 takes the ctime as evidence that its kernel has a new owner, and then kept the old one. So a
`chown` advances the ctime by a nanosecond within a tick.
