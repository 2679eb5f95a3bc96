# The NBD export

## Problem

The export's pid must be the process that renews, its socket must mean "ready", a failed start must give
ramvol's exit code, and SIGTERM must release the attachment. It should also be ten times as fast as Ceph RBD
at 4 KiB, and twice as fast at 1 MiB.

The first `ramvol nbd` executed nbdkit with a plugin. That needed socket activation to delay the path, a
thread for SIGTERM (nbdkit's shutdown waits for idle clients), and a reset of Debian's parent-death signal.

## Speed through nbdkit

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
read lock, for the reply and for the write lock. Even nbdkit's own memory plugin reaches only 153,000
writes/s, and the target is 258,000.

## A server on the event loop

So `ramvol nbd` now speaks the protocol itself: fixed newstyle negotiation and simple replies, in about 800
lines. A payload is sent from where it was received. The plugin remains, for nbdkit's TCP, TLS and filters. The
two share the chunking, the error mapping and the signals. The price is that `ramvol nbd` no longer offers
structured replies, and so no block status, which had only ever reported "all data". A true answer needs a new
confirmed request for the page index's ranges, in the wire format, the replica, the client and the public API, so it is not built.
Copying a 2 GiB volume with 1 MiB of data took `nbdcopy` 6.3 / 6.6 / 8.8 s on a VM at a load of about 80.

fio with 4 jobs at depth 32, on 16 CPUs of an idle VM, three alternating runs of 1 s, in thousand requests/s:

| Server | 4 KiB writes | 4 KiB reads | 1 MiB writes | 4 KiB writes, depth 1 |
|---|---|---|---|---|
| nbdkit | 91 / 89 / 88 | 99 / 97 / 97 | 1.22 / 1.33 / 1.38 | 10.0 / 9.3 / 10.0 |
| Event loop, one log entry per write | 142 / 142 / 148 | | | |
| Combining the writes of one `recv` | 176 / 191 / 165 | | | |
| **Also holding writes while 4 batches are open** | 180 / 184 / 188 | 261 / 230 / 229 | 1.33 / 1.25 / 1.36 | 13.7 / 10.7 / 10.8 |
| While 2 are open | 172 / 160 / 185 | | | |

The reads include the gain of [shared witnesses](read-path.md). Holding is within the noise here; it is kept
because it bounds the count of small entries whatever the number of connections.

## What remains

Both write targets are still missed. CPU time per write, on a VM at a load of 60-90, three runs:

| Thread | 4 KiB, µs | 1 MiB, µs |
|---|---|---|
| The leader | 7.7 / 6.8 / 6.7 | 874 / 1,150 / 823 |
| The export | 6.1 / 4.9 / 6.0 | 627 / 731 / 651 |
| The slower follower | 4.1 / 3.5 / 3.9 | 464 / 549 / 414 |
| fio, over its 4 threads | 11.4 / 10.1 / 10.8 | 397 / 534 / 447 |

Over half of the export's time at 4 KiB is in `recv`, mostly to free socket buffers. But the leader's one
thread is the limit at both sizes. Its 850 µs per MiB allow 1.2 GB/s against a target of 4.2, and the bytes
alone would allow 300,000 small writes/s. [The attempts on the leader](../measurements/write-throughput.md) apply here too.

| Attempt | Result | Verdict |
|---|---|---|
| A thread for each busy connection, which only receives (`764beb1`) | The loop fell to 5.0 / 3.8 / 4.7 µs and 413 / 357 / 424 µs; the leader was unchanged | Reverted: it relieves a thread that is not the limit. It was not timed on an idle machine, and is the next step if the leader gets faster |
| Non-temporal stores into the leader's ring (`4ebed16`) | At 1 MiB, the leader went from 905 / 890 / 899 to 965 / 1,196 / 820 µs, and the export from 478 / 508 / 572 to 572 / 705 / 540 | Reverted |
| Several groups for one volume | Not built | A batch would no longer be atomic, and a writer would need a term in each |

## After the leader became faster

With [the relay](../measurements/write-throughput.md#the-relay), the export's loop was the busiest thread at 4 KiB, with 60 of its 72% in the
kernel. So the receive thread is back (`nbd/receive_thread.h`). It runs only while a connection has several writes
open, and receives 8 KiB or more at a time. Thousand 4 KiB writes per second:

| Machine | Without the thread | With it |
|---|---|---|
| Shared VM (family 26), batches of 128 KiB, 4 open\* | 154 / 183 / 251 | 209 / 221 / 231 |
| The same, batches of 64 KiB, 16 open\* | 159 / 202 / 210 | 225 / 278 / 279 |
| 16 CPUs of an idle VM (family 25), batches of 64 KiB, 16 open | 184 / 174 / 209 | 198 / 205 / 206 |

\* The three of twelve runs in which the host took the least time from the VM, sorted.

The smaller batches stay: each connection waits for all its 32 writes, and they let its stages overlap. At 1 MiB the
thread changes nothing (1,717 / 1,787 / 1,962 writes/s without, 1,847 / 1,891 / 1,900 with). Receiving straight into
the ring was not built: a write must be sent again after a failover, so the client needs its own copy.

## Errors

- A first version answered requests that raced with SIGTERM as `expired`. They now get `ESHUTDOWN`.
- nbdkit sends `ESTALE`, `EACCES` and `ENOENT` as `EINVAL`, so the export has its own mapping.
- A connection stops reading at 4 MiB in flight. Without a majority, each further 4 MiB of reads then took
  another timeout of 8 s. Reads now fail at once for 250 ms after one has failed.

## One unexplained test failure

`test_sigterm_under_load_keeps_every_completed_write` failed once with the nbdkit version, on a heavily loaded
machine. Its output was lost, and about 3,000 further runs passed. We read the test and the path of the
signal for ways to fail, and found no defect:

| Assertion | Could fail if | Finding |
|---|---|---|
| No write gets `EPERM` | A write is refused between the release and the flag that maps it to `ESHUTDOWN` | The flag is set first |
| The exit code is 0 | nbdkit's own handler takes the signal; a repeated release is refused; the harness's SIGKILL overtakes the exit | Every thread blocks the signal; a release is idempotent; the SIGKILL is sent only after the exit has begun |
| The log is empty | The client library logs, or nbdkit sees a client disconnect | The library has no logging, and the connections outlive the export |
| The stored counter is the last completed one, or the next | The release overtakes a write | It is sent only after every earlier write has its verdict |

One way remains, in which the product is right and the test fails: a stall of the export or of two daemons for
7 s or more lets the attachment lapse, which gives `EPERM`, a message and exit code 5. That fits a heavily loaded
machine, but is not proven. The test is unchanged. The threads that it exercised are gone from `ramvol nbd`,
where the signal is now one more event of the loop.
