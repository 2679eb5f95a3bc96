# What one client may hold in a daemon

**Problem.** Jobs are not trusted. Each queue had a limit for the node or the volume, and each connection
one for its output. Tests with a client that ignores the protocol showed three gaps.

| Gap | Before | Change | After |
|---|---|---|---|
| A reader that does not read fills its volume's 16,384 waiting reads | Another reader of that volume is told to retry | At most 1,024 blocked reads per connection | It is served |
| One connection queues writes for a log that does not commit | Up to 128 MiB per volume | 64 MiB per connection | Other connections still queue |
| A token allows 1,024 connections, each with its own output queue | 200 connections took 1,632 MiB | 1 GiB for all token holders | 1,015 MiB |

A count for every read would cost a hash lookup on the fastest path. Only reads that are already blocked,
and writes that already wait, are counted instead.

Closing the longest output queue would let 1,000 short queues of one job push out one long queue of
another. So the volume with the largest sum loses a connection. The check precedes the flush, because the
flush copies, and a closed connection is freed only in the next iteration.

Reads at depth 64 with 10% writes, in thousands per second, on a shared VM with a load average of 40 to 50:

| Method | Before | After |
|---|---|---|
| One cluster for each version, alternating | 230, 257, 186 | 219, 233, 176 |
| A new cluster for each run, 8 alternating runs | median 297 (204 to 383) | median 342 (164 to 468) |

The first row looked like a loss of 5%, which the second did not reproduce. The noise is too large to
show a cost of that size.

**A wrong guess.** The 200 connections each asked for 16 MiB, so 3.1 GiB was expected. The other half was
in the kernel, since a Unix socket of a root daemon buffers 8 MiB. That memory, and incomplete frames, are
still bounded only by the number of connections.
