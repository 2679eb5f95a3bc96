# The NBD export

## Problem

nbdkit supplies the protocol. But the export's pid must be the process that renews, its socket must
mean "ready", a failed start must give ramvol's exit code, and SIGTERM must release the attachment.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| Which process is the command? | A supervisor of nbdkit: SIGSTOP or SIGKILL of its pid would leave the renewal running | It executes nbdkit, and the plugin attaches |
| When does the path appear? | `nbdkit --unix` binds before a plugin may start threads, so before the attachment, and before `listen` | An unbound socket is passed by socket activation. The plugin attaches, listens under a temporary name, and links that to the path |
| Who handles SIGTERM? | nbdkit's shutdown waits for its connection threads, which an idle client keeps in `recv` | A thread of the plugin releases and exits. `ramvol write` uses the same class, because it too blocks on input |
| How is an error reported? | `get_errno` as in a mount: nbdkit sends `ESTALE`, `EACCES` and `ENOENT` as `EINVAL` | The plugin maps them to `EPERM` and `EIO`, and prints the message when the error changes |

A first version answered requests that raced with SIGTERM as `expired`. Stopping an export under fio
showed it, and they now get `ESHUTDOWN`.

## Speed

Three alternating 1 s runs on a 32-core VM at a load of 27-36 from other builds, with three local nodes.
fio wrote 4 KiB blocks on 4 connections at depth 32, of which nbdkit serves 16 at a time.

| Path | Writes/s | CPU per write |
|---|---|---|
| nbdkit's `null` plugin | 372,000-386,000 | 9-17 µs in nbdkit |
| `ramvol bench --depth 64`, one thread | 136,000-198,000 | 17-20 µs, with the three daemons |
| The first plugin | 14,700-18,700 | 98-135 µs in nbdkit |
| With combined blocking calls (`client-threads.md`) | 58,200-96,300 | 52-60 µs in nbdkit |

Writes of 1 MiB reached 1,110-1,380/s. In a busier run NBD did 1,218/s and `ramvol bench` 1,141/s, so
the group is the limit there. `--threads 32` was within the noise of 16.

The remaining gap at 4 KiB is nbdkit's interface: a request occupies a thread, which sleeps for the
read lock, for the reply and for the write lock. A server on the client's event loop would have no such
wake-ups, and the second row bounds what it could gain. It was not built, because it would replace
nbdkit's protocol code with our own.
