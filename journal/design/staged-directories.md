# Staged directories: tmpfs for an output, and no overlayfs for a cache

**Problem.** With `--async`, a whole job took 2.3 to 2.8 times its tmpfs time in 0.3.0, and unpacking 1 GB in 50,000 files took 18 times. The cost is in FUSE requests, and an artifact that nobody sees before its
publication needs none. The targets were 1.1 and 3 times. [The design](../../docs/design/staged-directories.md) describes what was built. The alternative is [a FUSE mount that lets the kernel cache](private-mount.md).

## Which directory serves which case

All figures are from `bench/jobs.py --no-clean-up`, with 4 CPUs, an emulated round trip of 1.5 ms and TLS. They run until `ramvol run` has exited, and the tree is checked from another emulated host.
They are seconds, as the median and the range of three alternating runs.

| Job, on a quiet machine | tmpfs | Staged output | FUSE, as an empty cache |
|---|---|---|---|
| `cxx` | 3.61 (3.41-3.71) | 3.83 (3.40-3.85), 1.06x | 4.29 (3.94-4.33), 1.19x |
| `node` | 3.80 (3.59-3.85) | 3.82 (3.67-4.02), 1.01x | 5.00 (4.65-5.36), 1.32x |
| `python` | 4.68 (4.58-5.08) | 4.66 (4.64-5.40), 0.99x | 5.80 (5.77-6.07), 1.24x |
| `node`, busy CPUs | 6.36 (6.14-7.17) | 6.63 (6.54-6.79), 1.04x | 9.15 (8.52-10.7), 1.44x |
| `python`, busy CPUs | 10.3 (9.13-12.6) | 10.2 (9.22-12.4), 0.99x | 11.4 (11.4-12.4), 1.11x |

The worst single pair was `python` at 1.15x. The next table is from 8 reserved CPUs of a loaded machine, so it is noisier, and its FUSE directory is the first version, without its later tuning. The warm jobs have two runs.

| Job | tmpfs | Staged | FUSE |
|---|---|---|---|
| `pnpm` | 3.87 (3.26-4.38) | 4.07 (3.73-4.24), 1.05x | 6.23 (6.00-7.14), 1.61x |
| `cargo` | 1.92 (1.89-2.15) | 2.04 (1.95-2.04), 1.06x | 2.92 (2.83-3.03), 1.52x |
| `go` | 6.17 (6.14-7.22) | 6.48 (6.32-6.93), 1.05x | 7.81 (7.60-7.88), 1.27x |
| `pnpm-warm` | 4.06-5.15 | overlayfs: 6.00-6.25 | 6.40-6.41 |
| `cargo-warm` | 0.56-0.65 | overlayfs: 0.85-0.87 | 0.99-1.05 |
| `go-warm` | 0.61-0.79 | overlayfs: 1.20-1.23 | 1.29-1.34 |

| Case | Choice | Why |
|---|---|---|
| An output of root | Staged | Faster in every job. The feature is new, so its differences break nothing |
| An output under a memory limit of less than 16 times its size | FUSE | The job would be killed for pages that a volume would have taken. Not timed: no speed makes up for that |
| Without root, or before Linux 6.6 | FUSE | A tmpfs cannot be mounted, or holds no `user.*` attribute. So Debian 12's default kernel does not stage |
| An empty cache | FUSE, although staging is 10 to 35% faster | `--cache` works today from a container with its own memory limit, which `run` cannot see. It also gives `ENOSPC` at the exact quota, and `E2BIG` from the call. And only the first job of a key would gain |
| A warm cache | FUSE | See below |

`no-staging` exists because of that container, and of a job that mounts inside its output.

## overlayfs for a warm cache: tried, and removed

Commit b2c04fd7 has a prototype in the benchmark, and be0382ec removes it. It mounts overlayfs over the sealed versions, with a staged output as the upper directory, and publishes that as one more layer. So it is optimistic:
it never applies whiteouts and redirects to a clone. It gained 5 to 16%, because a warm job's reads go through FUSE either way. One earlier run of `pnpm-warm` took 5.3 s against 12.6 s, but that was beside the `--async` writer.
A probe on Linux 7.3, with an upper directory of 56 MiB for the free part of a quota, showed what it would break:

| Call | Default options | `redirect_dir`, `index` and `metacopy` |
|---|---|---|
| Rename of an inherited directory | `EXDEV` | Works, but `EXDEV` for a path of 401 bytes |
| Write to one of two hard links | The other keeps the old data | Works |
| A shared mapping for reading, and then a write | The mapping keeps the old data | The same |
| Append of 2 bytes to 200 MiB | `ENOSPC` | The same |
| Remove those 200 MiB, and write 100 MiB | `ENOSPC` | The same |

## Rejected without a measurement of our own: ext4 or XFS on a block volume

These facts come from an earlier prototype, and we did not repeat it. A kernel file system on an exported block volume ran jobs as fast as a tmpfs. But its first read of a tree took 4 to 26 times as long,
a crash left 200 files empty that had been published by a rename, and a reader beside the writer got the bytes of another file. The host's kernel would also parse an image that a tenant controls.

## Unpacking 1 GB in 50,000 files

The roofline is the 1.4 s of tar, if the upload overlaps it: plain TCP sends the bytes in 0.6 to 1.1 s. These are three alternating invocations of three runs each, on a quiet machine.

| Variant | Medians, in seconds | Worst run | x tmpfs | CPU seconds of `run` |
|---|---|---|---|---|
| Import at the end | 3.73, 3.44, 3.20 | 5.47 | 2.38-2.46 | 1.4-1.5 |
| With early uploads | 2.37, 2.13, 2.28 | 2.67 | 1.54-1.74 | 2.3-2.5 |

So early uploads gain 1.1 s for 1 s of CPU time, and a job that deletes its files pays for uploads that it did not need. tar itself is 8 to 23% slower than on a plain tmpfs, from fanotify and the uploads beside it.
A first profile, on loopback, had 1.05 s after tar's exit:

| Part | Seconds | Change |
|---|---|---|
| Reading every uploaded file again, on 8 threads | 0.15 | None. It is the proof |
| The walk, which opened each file once more | 0.3 | The verification now also reads the attributes, and the walk only lists directories |
| Freeing the tmpfs, after the publication | 0.6 | The kernel now does it in the background. That work remains, and tmpfs's own time has none of it |

Together the two changes took that time from 1.16 s to 0.55-0.73 s at 1.5 ms, though on different machines; they were not timed apart. During the unpacking the uploading thread used about half a CPU, so only the verification is parallel.

An event would be a cheaper proof than a digest, since every writable file reports its close before the remount can succeed. But events can be dropped, and a listener's own descriptors raise none. With the comparison removed,
`test_early_upload_is_replaced_after_changes_without_an_event` publishes the old byte.

**Memory.** The tmpfs holds all files. `run` had a peak of 18 MB for an empty output, 69 MB for 50,000 files of 20 KB, and 547 MB for a million empty ones.

## A killed `run`

| Option | Verdict |
|---|---|
| A helper process unmounts | A cancelled CI job loses its whole cgroup at once |
| Mount the tmpfs only in a namespace of the command | Containers that a daemon starts, and later steps, would not see it |
| Mount it on a dead FUSE mount's entry | The kernel detaches it only when somebody looks that entry up |
| Mount it on a directory of a thread in `/proc` | Chosen. In 300 jobs, of which SIGKILL ended 153 at a random time, no tmpfs remained, and each output was whole or absent. The tests pass on Linux 6.12 and 7.3 |

## One quota, two limits

A fixed division needs 1 KiB for each possible inode. ext4's ratio would allow 131,072 files in 2 GiB, and one inode for each page would cost a fifth of the volume. Growing the volume at the end can fail, which is `ENOSPC` from the import.
So the limits follow the usage. Four processes that created 200,000 files in 256 MiB, or a million in 2 GiB, got no refusal on a loaded machine.

## What went wrong

| Mistake | How it showed | Fix |
|---|---|---|
| `/proc` was taken to show every writable file | A review killed holders through io_uring, a socket's queue and threads, and the partial file was published | The close after SIGTERM is the evidence. A trial remount would be exact, but also fails for a server whose working directory was removed |
| The check for writers could follow a handler's first `open` | Without the gate, an idle server that saves its state fails the job | Opens wait for the loop |
| `/proc` was searched in every iteration of the loop, at nice -20 | In an emulated guest it starved the other jobs in 8 of 8 runs | Only after an open or a close; 0 of 8 |
| The upload opened every file that had been closed after writing | The next writer of a FIFO got `EPIPE` | The type is checked through `O_PATH` first |

## `ENOSPC` that a background process hides

A FUSE output is not published if a change fails with `ENOSPC` after the command's exit. A tmpfs keeps no trace of that, so the first version compared the usage with the limits every 10 ms.
It missed a refused `fallocate`, and a partial file that was removed at once: both cases of `test_ignored_refusal_after_the_command_prevents_the_publication` published.

| Option | Verdict |
|---|---|
| Raise the limits at the exit, and take any usage above the quota for a refusal | A `fallocate` above the raised limit is still refused without a trace, and a paused `run` would let a writer take that much memory |
| Keep each file open, so that a removal frees nothing | A truncation still does |
| Pre-content events of fanotify; the warnings of quotas | The first needs ext4, XFS or Btrfs. The second changes the error to `EDQUOT`, and root passes the limit |
| A perf counter on `raw_syscalls:sys_exit` with the filter `ret == -ENOSPC`, from the job's start | Every system call of the machine would pass that tracepoint for the whole job |
| The same counter on each descendant that outlives the command | Chosen. A job without one opens none. It cannot tell file systems apart, so `ENOSPC` elsewhere also fails the job |

A counter for the whole machine would fail a job for its neighbour's full disk. So a process outside the job, and io_uring, still have only the comparison. The former has a test that is expected to fail.

## ACLs and security labels

The first importer omitted them, so a job could succeed and publish other permissions than it had set. On FUSE the call fails with `EOPNOTSUPP`. A tmpfs has no option that refuses them, so the import fails instead, and names the file.
That is stricter than FUSE for a tool that ignores the error, such as Python's `shutil.copy2`. But a default ACL has by then changed the modes of later files, so no tree could be published that equals the one of FUSE.
