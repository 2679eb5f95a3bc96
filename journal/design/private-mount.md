# A mount of its own for private directories

Its direct writes, its own repairs of the kernel's pages and its figures are superseded by [the return to the writer's path](../bugs/private-mount-lost-direct-reads.md).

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

## Direct writes for write-only files

The first version wrote every file through the kernel's pages, because direct I/O [makes a second copy](one-copy.md) once another descriptor maps the file. But the kernel ends a request at each partly written page
that it lacks, so `tar` needed 5.3 writes for a file of 20 KB instead of 3, and a `GETXATTR` before them. The unmount then took 0.25 s for 400 MB, to free those pages.

The second copy turned out to need no new protocol. A hole and an append beside a mapping already had one: store the right bytes in the pages, and lay them over the write-backs until then.
A write-only descriptor uses it for the pages that the kernel may have, and `O_RDWR` stays with the page cache.

| 20,000 files, 400 MB, on loopback; seconds in two runs, or one | Through the pages | Direct |
|---|---|---|
| Unpack and publish | 4.38, 4.43 | 2.83, 3.18 |
| Archive them again in the same job | 1.67 | 2.08 |
| Read a file of 300 MB that the job has just written | 0.07 | 0.22 |

So data beyond the mount's last 64 MiB is read back from the volume. From a machine without a replica that crosses the network, which was not measured.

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

## Each change's gain

FUSE requests of the whole jobs without their clean-up, one run each. They vary by 0.1%, while the times on this shared machine varied by more than any row gains.

| | `node` | `cxx` | Verdict |
|---|---|---|---|
| As built | 51,800 | 34,400 | |
| Without direct writes | 55,700 | 36,700 | |
| With a timeout in every reply | 45,600 | 32,300 | `stat` beside another returns the times from before a `write`, within 3,000 attempts |
| Without `OPEN`, `FLUSH` and `RELEASE` | 45,300 | 28,100 | Nothing shows that a process still writes, that a file can be mapped, or that a write was killed |

The guess was that no opens would save a third, which is their share. But a file's first read then needs a `READ` and a `GETATTR` for its access time, where `OPEN` had stored its pages.

Holding changes for 1 s or 4 MiB changed no job's time here, where the link carries 1 GB/s. It is for slow links: in `private_volume_test.cc`, a removed file of 3 MiB sends under 4 KiB, and one of 24 MiB behind a stalled link under 9 MiB.
Before, only the data of the last batch was withdrawn, and an output was sealed with every file that its job had removed in its last 30 s.

## Results, and the limit that remains

`bench/jobs.py --no-clean-up` on four CPUs of a shared VM, with an emulated round trip of 1.5 ms, before the mount had a reply thread. Seconds, as the median and range of three alternating runs.
The machine's other CPUs were busy. An earlier series gave 1.19 and 1.12 times the tmpfs time with root. With the reply thread, `node` without root took 1.49 times.

| Job in a cache | tmpfs | Private mount | Ratio | Target |
|---|---|---|---|---|
| `node` | 3.32 (3.12-3.73) | 4.50 (4.22-4.63) | 1.36 | 1.1 |
| `python` | 5.00 (4.65-5.31) | 6.10 (6.02-6.44) | 1.22 | 1.1 |
| `node`, without root | 3.18 (3.02-3.44) | 4.72 (3.92-4.97) | 1.48 | 1.3 |
| `python`, without root | 4.97 (4.88-5.32) | 6.65 (5.92-7.96) | 1.34 | 1.3 |
| `unpack`, scaled down to 20,000 files. Version 0.3.0 took 23.5 (22.6-24.0) | 0.69 (0.57-0.70) | 3.21 (2.87-3.36) | 4.7 | 3 |

In single traced runs of tools that were not tuned to, `go` took 1.09 times its tmpfs time, `cargo` 1.34 and `pnpm` 1.76, with 130,000 requests. The mount's peak memory for 50,000 new files was 120 MiB.

The time is the count of requests times 15 to 33 µs. `tar` needs seven for a file: `LOOKUP`, `CREATE`, three of `WRITE`, `SETATTR` and `RELEASE`. In its profile, 28% is context switches and wake-ups,
22% the mount's user space, in which no function has 3%, and the rest the kernel's work on both sides. With no user space at all it would take 3.7 times the tmpfs time, so only a [staged directory](staged-directories.md) can reach 3.

With a cache of 1 GB in 50,000 files, a job that reads a few starts in 0.04 s and ends in 0.03 s. One that reads all takes 4.3 s for that, and 5.0 s in all, against 3.0 s with an archive. Its end takes 0.68 s, which misses the target of 0.25 s.
After 50,000 new files the end took 0.37 s, of which two thirds were the unmount's freeing of inodes. Unmounting on a second thread would overlap that with the index and the seal, and was not built.
