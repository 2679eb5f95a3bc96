# Extended attributes without a request for each write

## Problem

`cp -a` and `tar --xattrs` lost attributes, and overlayfs refused a mount as its upper directory: of a FUSE file system it requires
attributes and `RENAME_WHITEOUT`. The mount answered `GETXATTR` with `ENOSYS`, after which the kernel never asks again. Once it
answers, the kernel asks for `security.capability` before each `write`, `truncate` and `chown`, in order to remove it.

## Options

Requests of the three jobs with `--async`, from `bench/jobs.py --trace`. No option adds a round trip, because a missing capability
is answered from memory.

| Option | `cxx` | `node` | `python` | |
|---|---|---|---|---|
| No attributes | 35,400 | 50,900 | 46,900 | |
| Answer each request | 43,200 | 56,400 | 50,900 | One for each `write` |
| **`FUSE_HANDLE_KILLPRIV_V2`** | 37,100 | 54,900 | 50,200 | One for each written file |

Times with `--async` on loopback, in alternating runs on a loaded machine: the median, and the range.

| Option | 20,000 writes of 100 bytes, ms | 5,000 files of one write, ms | `cxx`, s | `node`, s | `python`, s |
|---|---|---|---|---|---|
| No attributes | 396 (386-401) | 525 (452-635) | 5.89 (5.45-6.31) | 6.61 (6.59-7.33) | 9.82 (8.71-10.14) |
| Answer each request | 664 (629-732) | 577 (482-722) | | | |
| `FUSE_HANDLE_KILLPRIV_V2` | 396 (389-419) | 581 (539-728) | 5.85 (5.55-6.34) | 7.07 (6.51-7.28) | 9.78 (9.76-10.47) |

So a file costs about 11 µs more, which would be 0.3% to 0.7% of these jobs. Three runs of a job cannot resolve that.

Only that flag lets the kernel remember that a file has no capability (`S_NOSEC`), until the next reply with its attributes. Nothing avoids
the first request. `ENOSYS` lasts for the connection, so a mount cannot start without attributes and gain them at their first use.

## The price of the flag

The mount now clears the setuid and setgid bits, which [permissions.md](permissions.md) had left to the kernel. `truncate` and `chown` carry a flag for that.
A `write` does too, but `fallocate` does not, and neither does a `write` through overlayfs, which has the credentials of its mounter. All three
are preceded by a `SETATTR` without fields, so the mount acts on that. Two other calls send the same request:

- `chown(-1, -1)`, for which the kernel no longer checks the owner. It gets `EPERM` unless the caller is the owner or has uid 0, or the file is open for writing.
- A `write` that only has to remove a capability. So such a file loses its set-id bits also to a writer with `CAP_FSETID`.

Neither leaves a bit that ext4 would clear. Truncation through overlayfs does: its request has no flag, and no empty one precedes it. For `chown` of another user's set-id file, the differential test expects this rule.

A review of the kernel's callers found a bit that was cleared wrongly. The kernel sets the flag for every change of the owner, and overlayfs copies a
file up with the mode first and the owner second. So renaming or touching a setuid program in an overlay lost its bit. `chown` always asks for the
capability first, and the copy does not. So a change of both ids that directly follows one of the mode keeps the bits. Giving up the flag would remove all
these differences, for a request before each `write`. For the truncation, only the caller's `/proc/PID/status` has its own capabilities. That is not worth
it: a truncation adds no code to a program, the next `write` clears the bits, and virtiofs gets the same request.

## ACLs and labels

| Option | Why not |
|---|---|
| Store them | They would look enforced. An ACL that denies a user would not |
| `FUSE_POSIX_ACL` | The kernel drops its cached ACL with each permission `GETATTR`. The default mode and readers send one for each path component, so other users than the owner would send two |
| **`EOPNOTSUPP`** | Chosen. `ls -l` stops asking after that error, and `cp -p` falls back to `chmod` |

A capability is stored. Like the setuid bit it grants nothing on the mount, which is `nosuid`, but it does through an overlay or in a copy.

## Format

Attributes are journal records and part of the tree, so a reader needs no further read. A value has at most 16 KiB, because the quota reserves 32 KiB
for any single change. The first record rewrites the superblock with version 2 in its own batch. A reader fetches both in one
read, so one of release 0.1.0 that is already mounted reports the version, not a corrupt journal.

A whiteout is a character device, and a file of `O_TMPFILE` is an orphan without an unlink time, so neither needs version 2. libfuse 3.14 does not know
`FUSE_TMPFILE`. Its body is that of `FUSE_CREATE` with the name `/`, so the session changes the opcode.
