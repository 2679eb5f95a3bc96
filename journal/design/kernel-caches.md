# What the kernel may cache

This is the design of 0.1.0. [permissions.md](permissions.md), [one-copy.md](one-copy.md) and [writer-modes.md](writer-modes.md)
replace it for the writer.

## Problem

A read through any mount must see every acknowledged write, with no assumption about clocks. So each
system call needs one exchange with the volume that starts after the call does. But the mount sees FUSE
requests, not system calls, and with no caching a `stat` at depth 5 is six requests and six round trips.
The statements about the kernel below are from `fs/fuse` of Linux 6.12.

## The writer can keep names, as an opt-in

All changes pass through the writer's own kernel, so its caches are right for as long as the attachment
is current. It is enough that the *last* request of each call confirms that.

| Call | Last request, if attributes and missing names are never cached |
|---|---|
| `stat`, `fstat`, `lseek(SEEK_END)` | `GETATTR` |
| `open`, `opendir`, `execve` | `OPEN`, `OPENDIR` |
| `read`, `readdir`, `readlink` | `READ`, `READDIR`, `READLINK` |
| `access`, `chdir` | `ACCESS` |
| Any call on a missing name; `EEXIST` | `LOOKUP` |

What remains is `open(O_PATH)` and errors that follow from a file's type, such as `ENOTDIR`. They return
no data, attributes or listing, but they do reveal a name. Entries therefore expire 0.5 s before the
attachment's deadline, so a paused mount's kernel stops answering before a successor can write. That
fails only if the clock misses a pause, or a pause falls between computing a timeout and sending it.
This was the default at first. It is now `--entry-cache`, because it is not as safe as the promise, and
because of the permission rule below. By default the kernel keeps nothing.

`default_permissions` would send a `GETATTR` for each component, so the mount checks permissions itself.
It cannot see a walk through cached names, so it checks the file's ancestors in the last request. The
alternatives were worse. Invalidating the children after a `chmod` needs the directory's lock, which the
`chmod` still holds. Failing with `ESTALE` to force a fresh walk would leak that error to `fstat`.

## A reader needs a request for each component

A reader's cached name can be wrong while all is healthy, and the last request does not say which path
led to it. So each component costs a request, which is now a `GETATTR` of its directory
([reader-kernel-state.md](reader-kernel-state.md)). Two schemes were worked out and rejected without being built:

- Answer intermediate lookups from memory, and fail the last request with `ESTALE` if the path has
  changed, which makes the kernel walk again. `O_PATH` and `realpath` would then be stale on a healthy
  mount, and `fstat`, which the kernel does not retry, could not be told from `stat`.
- Treat consecutive requests of one thread as one call. `mkdir` of an existing directory followed by a
  relative `stat` looks exactly like one walk.

## No lookup can skip its confirmation

This holds for a mount that sees only requests. [shared-confirmations.md](shared-confirmations.md) adds other evidence.

Lookups are 44% of the default mount's requests for `tar`, 66% for git, 63% for ccache and 85% for npm, and
between machines each is a round trip. So the question was opened again, with `fs/namei.c`, `fs/open.c`,
`fs/stat.c` and `fs/fuse` of Linux 6.1 and 6.12: can the mount still receive every lookup, and answer those
of *directories* from memory? One confirmation anywhere within a call would be enough for the writer. It has
to be the call's last request, or its first.

**The last request.** These calls end with the lookup of a directory, and send nothing after it:

| Call | What the kernel then answers alone |
|---|---|
| `open(O_PATH)`, `open_tree`, `inotify_add_watch`, `statx` with `AT_STATX_DONT_SYNC` | Success |
| `mkdir`, `link`, `symlink`, `open(O_EXCL)` | `EEXIST` |
| `open` for writing, `unlink`, `truncate` | `EISDIR` |
| `readlink`, and so each step of `realpath` | `EINVAL` |
| Any call whose path leaves the mount again, by `..` or a mount point | Whatever is outside |

Each says that the directory exists, which a successor may have made false. `mkdir -p` acts on that answer.
`ESTALE` and the kernel's retry with `LOOKUP_REVAL` do not help, because no request is left to fail.

**The first request.** A lookup in the directory that the same thread has just looked up is probably part of
the same walk. But `open("a/b", O_PATH)` sends exactly the requests of `open("a", O_PATH)` followed, any time
later, by `openat(descriptor, "b", O_PATH)`. The second `openat` needs a confirmation, so no rule that sees
only requests can skip one. Other evidence of a call's boundaries was considered, and not built:

| Evidence | Why not |
|---|---|
| The time between the two requests | It is a clock |
| `FORGET`, which would show that nobody holds the directory | Only virtiofs drops a name with its last reference |
| A new node id in each lookup reply | `O_PATH` keeps that id too, and a changed id detaches mounts and working directories |
| `/proc/TID/syscall`, and the path in the caller's memory | It needs the right to trace the job, and a model of each call's flags and of symbolic links outside the mount. Two calls can have the same registers |

So the default is unchanged, and costs one round trip per component. `--entry-cache` is this design with the
remaining calls left to the clock. `test_no_name_is_revealed_without_majority` makes calls from both lists
while a majority is paused, and the planted bug `skip_confirmation_of_directories` shows that it notices.
The cost of a request was reduced instead ([mount-latency.md](../measurements/mount-latency.md)).

## Data bypasses the page cache

With the page cache, a `read` is a `GETATTR` and then, if cold, a `READ`. An unaligned `write` is split
in two. Coherence would rest on the modification time, which `utimes` can restore, and a second thread can
read old pages between the kernel's update of the attributes and its invalidation. With `direct_io` each
call is one request and one atomic operation.

`direct_io` excludes `MAP_SHARED` unless the mount sets `FUSE_DIRECT_IO_ALLOW_MMAP` (Linux 6.6). libfuse
3.14 does not know that flag, so a hook adds it to the `INIT` reply. On older kernels the writer uses the
page cache, which is coherent for it, and a reader gives up `MAP_SHARED`.

## What each change gains

FUSE requests are exact counts from the tracepoint `fuse_request_send`, for a tree of 4,000 files. Times
are the median and range of five alternating runs with all processes on one core.

| Requests | tar | git clone and status | npm install |
|---|---|---|---|
| Default | 40,973 | 30,343 | 57,369 |
| `--entry-cache` | 27,203 | 12,707 | 13,084 |
| bindfs | 46,809 | 18,232 | 16,498 |

| Change | Work | Without | With |
|---|---|---|---|
| `--entry-cache` | tar | 4.09 s (3.59-4.29) | 3.08 s (2.90-3.21) |
| Root's `OPEN` is not confirmed: its `LOOKUP` was, and the mode cannot matter. Now only on the writer | Read the tree on a reader | 2.88 s (2.66-2.94) | 2.47 s (2.18-2.61) |
| `st_blksize` of 64 KiB, so that stdio uses larger buffers | C++ build | 11,615 requests | 9,660 requests; no measurable time |
| A sealed volume is opened and cached by the kernel alone | Read the tree again (16 cores, 3 runs) | 1.69 s (1.34-3.27), not sealed | 0.083 s (0.069-0.086); tmpfs 0.091 s |

On one core a FUSE request costs 10 µs and a round trip 65-85 µs, and the `ramvol` binary's own code was 3%
of a profile of `tar`. So the default mount is bound by the requests and round trips that its promise requires.

## The 10 s bound

When the `LOOKUP` of a cached name fails, the kernel sends another. Two timeouts of 8 s would exceed the
bound, so reads fail at once for 250 ms after a failed one.
