# Checking a mount against mappings, deferred writes and other users

**Problem.** At `049eba2` a mount lost acknowledged writes beside a mapping, and got permissions wrong, after 86 million
checked operations. The [recorder](history-checker.md) had no mapping, no truncation, one writing thread and no unacknowledged
write. The comparison with tmpfs switched ids within one process, and accepted another order of errors.

## Several processes on one page

The checker needs no search because a volume's writes have one known order. Concurrent processes have none.

| Option | Verdict |
|---|---|
| A general search over orders | Not built: every deferred write would multiply it |
| One recorded writer, beside a process that stores unchecked bytes | Not built: it would find a lost `pwrite`, but no lost store |
| **One history per process, on disjoint words of the same pages** | Chosen. Each history keeps its known order, and a stale page damages all of them |

The order between the calls of two processes is therefore not checked.

At `049eba2`, each of three runs of 3 s found 9 to 12 stale reads. In the one that was examined, the lost writes were four of `pwrite`,
three of `sendfile` and one punched hole. The reader also gave `SIGBUS` or `EINTR` 34 times in a run.

The first build with one copy of each file still failed, 6 and 10 times in 50 s. Every lost write was a punched hole, which another process's
write-back had filled with the old bytes (fixed in `0fe9f5d`). A direct loop of 3,000 punches beside constant `msync` calls showed nothing,
probably because the next write-back repaired the page. The report now names the write that a stale read has missed.

## The prefix rule

A write that returns unacknowledged is recorded as deferred. Before the usual check, it takes the completion time of the next
acknowledgement, and counts as applied if any later write was seen on another mount. So a hole in the prefix is an ordinary stale read.
A writer's read of its own unacknowledged write is checked against that writer's calls alone. A deferred unlink or truncation that is the last
visible change implies nothing, because zeros identify no write.

To see the rule fail on a real mount, a run of 3 s told the recorder a stricter mode than the mount had:

| Mount | Recorded as | Violations |
|---|---|---|
| `--async` | `--write-back` | 350 |
| `--write-back` | `--lease-reads` | 37 |
| `--async` | `--async` | 0 |

Rules that changed:

| Rule | Change | Why |
|---|---|---|
| `corrupt_read` | A writer's own read of a file may be torn while a write to it runs | The page cache is the only copy, as on ext4. Seen once in 165,000 operations |
| `stale_read`, `refused_write_visible` | Such a read may show that write before its verdict, and then constrains no other read | The kernel copies a write into the page before it sends it |
| `success_without_quorum` | The first 10 s also permit reads with `--lease-reads` and `--async`, and deferred writes in the three modes with a lease | That is what these modes promise |
| `unexplained_error`, `late_takeover` | Not applied to the new volume that is filled | Mapped stores that do not fit fail the mount |

One false alarm: a `stale_read` after a rename from `0` to `0`. The kernel returns from that without a request, so it had acknowledged nothing. It is now recorded as a read.

A planted bug was **missed** in 70 s without faults: a reader that serves prefetched data without a confirmation. That path ran 622 times, but pushed changes and
the other reads probably kept the reader current. Histories therefore say little about one path's confirmation on a busy reader.

## Runs under faults

Five nodes and all four modes, on a 32-core machine that other builds kept at a load of 30 to 105.

| Commit | Duration | Operations | Result |
|---|---|---|---|
| `fe5db1e` | 5 min | 5,312,913 | No violation. 640 deferred writes were never acknowledged |
| `14fded2` | 7 min | 4,205,458 | No violation |
| `17a3e70` | 7 min | 4,373,673 | No violation |
| `5a3f800` | 7 min | 1,748,419 | No violation, but `ramvol unmount` did not recognize a mount that had just been killed: its `statfs` got `ECONNABORTED`, not `ENOTCONN` (fixed in `43011b8`) |
| `f969b1b` | 7 min | 3,132,474 | No violation |
| `43011b8` | 7 min | 5,053,266 | No violation |

An earlier run of 3 minutes had the false alarm above, and lost one paused recorder to a SIGHUP of unknown origin. It was a background job of a shell that exited at about
that time, and did not recur in a session of its own.

## The comparison with tmpfs

Each kind of caller is a pair of processes, one under `chroot` on each file system, so that `..` and absolute links cannot leave it.
Paths are drawn from the names that exist. With indexes into a fixed table of descriptors, two of three calls on data gave `EBADF`, so an index now selects among the open ones.

To check the test itself, four seeds compared tmpfs with ext4: no difference in 40,000 calls. At `049eba2` all 80 seeds failed. The
first differences included capabilities, the user namespace, FIFOs, sockets, `stat` of `closed/.`, `closed/../name`, setuid after `chown`, and `SEEK_DATA`
over mapped stores. Two differences of today's mounts are documented, and not drawn: setgid without group execute permission, and a removed directory on a reader.

## Publications of seconds while daemons are killed

In 2 of 23 earlier runs on a shared host, one publication by rename took 1.6 or 2.9 s, against 0.1 to 0.4 s. Those runs left no logs.
These are from `049eba2`, with five nodes and files of 64 KiB, on a 32-core machine that other builds kept at a load of 30 to 70.

| CPUs | Kills | Publications above 1 s | Slowest |
|---|---|---|---|
| All, four runs (one with files of 4 MB) | 980 | 0 | Below 0.05 s |
| Two, shared with 32 busy loops; one daemon every 0.3 to 1 s | 118 | 0 | 0.5 s |
| The same; up to five daemons | 115 | 2 | 1.2 s |
| The same; one daemon every 0.1 to 0.3 s, two runs | 453, 298 | 22, 22 | 3.4 s, 8.7 s |
| The same with `--reply-threads 0` | 344 | 22 | 4.9 s |
| The same **without any kill**, with and without reply threads | 0 | 2, 3 | 2.4 s, 1.4 s |

`raft_term` stayed 1 in every run, and the logs of the slowest publications show `restart_delay=0s`. So elections and the anchor's backoff, the first
two guesses, are not needed for such a delay. Neither are the reply threads. In five publications of 1.1 to 1.5 s beside 40 busy loops, `/proc/PID/schedstat` showed that the mount had waited
0.4 to 0.5 s in a run queue, and the daemons 1.0 to 2.3 s in sum. A starved daemon needs 0.15 s from its start until it serves, and as long again to lead. The next kill can then come
before the publication's several round trips are done, so one publication spans several restarts. That reproduces both the usual and the outlying figures, but does not prove the cause of the original two.
