# Faults of readers that stay open

Each was considered after [the three rules](../design/reader-rules.md) were in place. Except where a row says so, no fix was built, and the reason is from reading the code, not from an experiment. [Several were built later](../design/mount-attempts.md).

| Fault | The proposed fix, and what stands in its way |
|---|---|
| Until a change is acknowledged, `sendfile` can use an older size than a `read` elsewhere | Raise the size before the commit. `lseek` reads the size after its reply, so each raise must wait 200 ms after the last `FUSE_GETATTR`, and every append to an open file would wait for that |
| During a pause, the watchdog's drop stops at a page on which a fault waits | Drop each range by a notification. One that meets such a page holds `/dev/fuse`, and a kill of the cgroup then leaves it waiting for a request that nobody has read. [That hang was seen](../design/reader-rules.md#a-notification-that-meets-a-locked-page). The size and the killed mount [are fixed](old-size-after-lost-contact.md) |
| A split read of an untraceable caller mixes two writes | Keep a remainder for every read that may be split. That is any read of 256 bytes or more, so each would fetch 1 MiB, and delay the next write by 0.5 s |
| A modified client delays every write by 1.75 s, and a large write waits repeatedly for a reader that is paused repeatedly | Refuse a lease after 3 s of delays. A reader without a lease cannot fill a page, so two pauses would [raise `SIGBUS`](revoked-lease-raised-sigbus.md), and a modified client would start a new session |
| `getcwd` in a removed directory briefly gives a private name | Skip that name for a directory without cached children. The test's directory has one, and no other call reaches it |
| `..` of a removed directory is an earlier parent | Answer `ESTALE`. The request before `..` is also that of `fstat`, which must succeed |
| Without root, a cached subdirectory of a forbidden directory is briefly reached | Check the parent in the subdirectory's `FUSE_GETATTR`. That request is the same for a working directory there, which must succeed |
| Readahead locks any number of pages | Fail it beyond a budget. The kernel locks the pages before the mount sees them, so that bounds nothing while the mount is slower than the caller |
| An overtaken reader on a slow link fails late, and its faults wait behind its reads | Not examined |

A `sendfile` that was older than a completed `pread` [was seen once](../design/reader-sessions.md#found-afterwards), before read leases. It is still not explained, and no history has shown it since.
