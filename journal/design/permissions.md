# The kernel checks permissions

## Problem

The default writer checked permissions itself, to save the `GETATTR` that `default_permissions` sends for each path
component. A request carries only a uid, a gid and a thread id. So capabilities, user namespaces and the groups of a
process in another pid namespace were wrong. No request is sent at all for opening a FIFO, connecting to a socket, or `.` and `..`.

## Decision

Every mount has `default_permissions`, and the file system has no permission code.

The `GETATTR` replaces the `LOOKUP` as the confirmation of a component. Every change passes through the writer's kernel, so it
keeps names, also missing ones, without a timeout, and never keeps attributes. It cannot use a name without the search permission on its
directory, which is a `GETATTR` in the same call. `LOOKUP` and `OPEN` always follow one, so they need no round trip.

| Call, with `n` directories in its path | Round trips before | Now |
|---|---|---|
| `stat`; any call on a missing name | `n` + 1; `n` | The same |
| `open` by root; by others | `n`; `n` + 1 | `n` + 1 |
| Create, `mkdir`, `unlink` | `n` + 1 | `n` + 2: the kernel checks the directory again for writing |
| `chown` | `n` + 1 | `n` + 2, and `n` + 1 again with `HANDLE_KILLPRIV_V2` |
| A page fault or `exec`, after the first `open` | 1 for each read-ahead | 0 |

A `GETATTR` cannot skip its confirmation, because `fstat` sends exactly that request and nothing else. The one exception is the
check of a new file, which the creating thread always sends next.

## The setuid and setgid bits

| Option | Result |
|---|---|
| `HANDLE_KILLPRIV` | The mount decides, and does not know `CAP_FSETID` |
| `HANDLE_KILLPRIV_V2` | The kernel sets a flag for `write`, `truncate` and `chown`. But it skips the check that only the owner may change the mode, and `chown(-1, -1)` by anybody arrives as an empty `SETATTR` |
| Neither | The kernel computes the mode, after one more `GETATTR` for each `chown` |

The last was chosen first. [Extended attributes](extended-attributes.md) then needed the second.

With `ATOMIC_O_TRUNC` the kernel would drop that change of the mode, so `O_TRUNC` is now a `SETATTR` after the `OPEN`. One difference from tmpfs
remains: `fuse_setattr` clears `S_ISGID` only together with `S_IXGRP`. Without that bit it grants nothing.
