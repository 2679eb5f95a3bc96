# Local clients that could stop a node

**Problem.** Jobs run beside the daemon, and three things that they could do through its Unix socket outlasted any limit
on connections. `tests/system/test_local_clients.py` shows each on 0.1.0.

## Unread descriptors

The daemon sent the rings' memfd before the client's proof. The kernel counts descriptors in flight for each sending user, and
refuses a send while the count exceeds the sender's `RLIMIT_NOFILE` (`too_many_unix_fds` in `net/unix/af_unix.c`). So 1,100
unread handshakes kept the anchor from passing the segment to a new daemon. Anchors are never upgraded.

| Option | Result |
|---|---|
| Send after the proof | Done, at the cost of one local round trip for each connection. Not enough: every job has a token |
| Raise the anchor's limit | Moves the threshold, and not for running anchors |
| Count unread descriptors in the daemon | A descriptor stays in the client's queue after the daemon has closed its end, or has died, and nodes can share a user |
| Let the client create the memory | The daemon must accept a descriptor to learn what it is, and closing a FUSE file waits for its server |
| **Send with a lower soft `RLIMIT_NOFILE`** | The kernel then enforces, with its own count, that half of the anchor's limit stays free |

Beyond that limit a connection stays on the socket, which is [10-25% slower](shared-memory.md). So does a client of 0.1.0, which
takes a descriptor only before its proof. A new client asks for rings by the label of its proof, and only if the challenge
brought none, so the `Hello` is unchanged and it still gets rings from an old daemon.

## Memory that outlives its connection

Pages that the daemon touches first are charged to its cgroup, and stayed there while the client kept the memfd: 4 MiB for each
closed connection. `MADV_REMOVE` frees them, but takes the inode lock. `write` holds that lock while it faults in its buffer, so a client
could block the event loop with a buffer on its own FUSE mount (from the source of `generic_perform_write`; not tried). A blocked
thread would keep a killed daemon from being reaped. So the process that already shares the daemon's address space does it,
and also frees all rings after the daemon's death. If it is blocked, its 4,096 slots fill, and new connections stay on the socket.

## Descriptors from clients

The daemon never accepted one, and that was taken to be safe. But `recv` and `close` drop the descriptors in a socket's queue, and
the last reference runs the file's release in the caller. A TCP socket with `SO_LINGER` blocked the event loop for 30 s.

| Option | Result |
|---|---|
| `SO_PASSRIGHTS` | Needs Linux 6.16 |
| Receive them, and clear `SO_LINGER` | Covers one kind of file. Closing a FUSE file blocks too, and the kernel drops those beyond `RLIMIT_NOFILE` |
| Close in a thread | One long linger blocks the queue behind it, and a release that cannot be interrupted blocks the restart |
| **Peek first, and close in a child** | A peek reports descriptors without dropping the queue's reference. A socket with unread input goes to a child that is killed at once: `inet_release` does not linger in an exiting process |

Without `SO_OOBINLINE` the peek skips an urgent byte, and the read then discards it with its descriptors. The peek costs one system
call for each read of the socket; rings read it only after a sleep. One window remains: a daemon that is killed releases what is
unread at that moment itself. It does not linger then, but another kind of release can delay its exit, so the anchor [does not wait for that](../bugs/client-delays-daemon-exit.md).
