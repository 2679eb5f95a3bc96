# Fewer FUSE requests on the writer

## Problem

With `--async` no call waits for the network, so a job's excess over tmpfs is its FUSE requests: about 12 µs each on the caller's
CPU. The kernel was 78% of the mount's profile, and no function of the mount over 2%. The three whole jobs sent 1.5 to 1.6 times as many as the probe, which has no `OPEN`
and no `RELEASE`. The kernel's tracepoints give exact counts; times on the shared machine varied by a factor of 1.5 between runs of a job.

So each change was also timed on file steps alone: 4,000 files are extracted, archived twice, copied, listed, archived and removed,
with the tools and the mount on one CPU. These are milliseconds, the minimum and the median of five alternating runs.

| Each row adds one change | Requests: `cxx`, `node`, `python` | First read | Listing with sizes | All steps |
|---|---|---|---|---|
| tmpfs | | 70 / 76 | 12 / 14 | 502 / 581 |
| The probe | 24,600; 35,800; 36,700 | | | |
| `--write-back` | 41,500; 57,700; 56,900 | | | |
| `--async`, with no `FLUSH` | 39,500; 54,000; 53,600 | 309 / 323 | 76 / 78 | 1,999 / 2,163 |
| `READDIRPLUS`, cached symbolic links | | 292 / 321 | 34 / 41 | 1,880 / 2,064 |
| Small files are stored at `OPEN` | 35,200; 48,700; 47,100 | 209 / 228 | 30 / 38 | 1,865 / 1,981 |

- **`FLUSH`.** After `ENOSYS` the kernel still writes mapped stores back in `close`, which is all that `--async` needs.
- **`READDIRPLUS`** seemed useless on a writer, whose kernel has every name. But each `write` and `rename` invalidates the attributes, and
  a listing refreshes them all in one request.
- **Storing pages.** A partly written page is never current in the kernel, so a new file's first `read` is a request. That invalidates the
  access time, so the next `stat` is another. `FUSE_NOTIFY_STORE` before the reply to `OPEN` saves both: `READ` fell from
  2,600 to 180 for `node`. It takes the pages' locks, whose holder could be waiting for the mount, so it is only for a file that is not open.

Without `RELEASE`, for which no caller waits, that is 1.14, 1.08 and 1.04 times the probe's requests. `--write-back` and `--lease-reads`
have the probe's serial round trips, within 5%.

## Files that are read after they were written

The three jobs hid two slow patterns, which other tools showed beside the probe. Both come from the new mtime, which makes the kernel drop a
file's pages ([one-copy.md](../design/one-copy.md)). While a descriptor can write, the mount has the kernel discard each reply, so each `read` was a
`GETATTR`. After the last `close`, a large file was fetched again from the volume.

Only the reply to `SETATTR` changes the kernel's mtime and keeps the pages. So a helper thread sends one that changes nothing: after 16
discarded replies without a write, and when a file's last writable descriptor is released. The second costs 2,500, 300 and 0 requests
for `node`, `cxx` and `python` beyond the counts on this page. Milliseconds as above, of three runs on loopback:

| | Probe | Without | With |
|---|---|---|---|
| `git clone` of a bundle with deltas | 253 / 266 | 461 / 519 | 294 / 312 |
| SQLite: 50,000 inserts, then 20,000 queries | 684 / 692 | 1,879 / 1,935 | 584 / 692 |
| Read 300 MiB that were just written | 122 / 153 | 819 / 836 | 67 / 91 |

A tree that exceeds the writer's cache of 64 MiB was a third pattern: the kernel lacks each file's last page, so from a machine without a node
every file cost a round trip. A miss now fetches the neighbours back into that cache. Archiving 3,000 evicted files took 2.9 s instead of 19.9 s
(medians of three alternating runs, an emulated round trip of 1.5 ms, a loaded machine; tmpfs 0.12 s).

## Tried and dropped

| In place of the last row | All steps | Why not |
|---|---|---|
| No `OPEN` and `RELEASE` | 1,746 / 1,957; a second read 88 / 96 against 159 / 167 | See below |
| `direct_io` for `O_WRONLY`, which saves the split of unaligned writes: 1,200 of 9,500 for `cxx` | 1,737 / 1,893 | It makes a second copy of each page as soon as another process maps the file ([one-copy.md](../design/one-copy.md)) |

Without `OPEN` the mount cannot know which files can be written or mapped, and four rules depend on that:

- A reply with a new mtime must be discarded while a `write` can be in progress, or that write can be lost. Discarding every one
  would cost a `GETATTR` for each `open`, `stat` and `read`.
- An explicit mtime would either be overwritten by a write-back, or never be updated by a later store.
- Every file would count as mapped: no holes, and `ENOSPC` in a hole would fail the mount.
- Pages could not be stored safely, which gives back a fifth of the saved requests.

## What remains

The kernel decides these, and no flag or reply avoids them (`fs/fuse` of Linux 6.1, 6.12 and 7.3):

| Request | Count for `node` | Cause |
|---|---|---|
| `LOOKUP` | 11,400 | Each new name, and again for `O_EXCL`, `mkdir` and the target of a `rename`, whatever its timeout |
| `OPEN`, `RELEASE` | 6,200; 9,900 | Above |
| `WRITE` | 5,200 | Only `writeback_cache` merges them, and that loses the order of calls |
| `GETATTR` | 3,800 | The reply to `WRITE` has no attributes. Linux 6.12 also asks for a directory's after each change in it |
| `IOCTL` | 5,300 for `python` | `isatty` in each `open`. The kernel does not remember `ENOSYS` |

## The default mode

[The kernel's permission checks](../design/permissions.md) added 11%, 8% and 5% of round trips to the three jobs as root. Three ways to take them
back from the requests alone were examined:

| Attempt | Result |
|---|---|
| The check after `CREATE`, `LOOKUP`, `OPEN`, page reads and link targets need no confirmation | Kept, and included in those figures |
| `direct_io` for `O_WRONLY` | 0.6%, 0.1% and 0% fewer round trips |
| The kernel keeps the attributes of files that are not open, since the path's directories confirm each call | It would save one round trip for each `open` and `stat`. But `fstat` of an `O_PATH` descriptor would rely on a timeout. Not built |

The gain came from outside the requests: as root, the requests of one system call share a confirmation.
