# Keeping slow followers within the log

**Problem.** While 36 client threads filled ten machines with segments of 3 or 6 GiB, up to 54 replicas per run fell out of
their leaders' logs with no fault. Each then needs a copy pass, and its volume has no spare voter meanwhile.

## Causes

We ran ten nodes of 2 GiB in one network namespace, with an HTB class of 20 to 130 MB/s for each node's port, and filled
them to 80% from 36 threads. A temporary log line recorded each release of an entry that a follower lacked. There were 85, and
38 copy passes. Every one came from a log pool that was over half full, and from one of two timeouts:

| The leader released entries after | What the log lines showed |
|---|---|
| 0.3 s without a response | Silences of 0.3 to 0.54 s. A heartbeat interval and a tick take up the whole timeout, and keepalives share the network's queues |
| 2 s in which the follower stored nothing | Its entries were in the link's queue, behind those of other groups, for up to 5.5 s |

In about half of the cases the follower lacked a single renewal. Releasing that frees no memory. Our first guess, that new
replicas missed their first entry, did not appear.

## Options

| Option | Outcome |
|---|---|
| Only lengthen both timeouts | Not built. A write would wait for the slowest link's queue, and a client gives up its attachment after 8 s. The 2 s also ended any wait between two full nodes |
| Count progress per link instead of per group | Not built. It needs a lookup for each acknowledgement, and leaves the same unbounded wait |
| **Separate the three jobs that the timeouts had** | Chosen |

1. **Retention.** The log is kept for a follower that has answered within the election timeout. One that streams has 10 s to
   store something, and one that rejects entries still has 2 s. Any log may keep 128 KiB, which covers renewals and a standby's lag.
2. **The wait of a write.** It is appended after 2 s, whatever a follower outside its quorum does. A follower that is too slow
   even for that rate ends in a copy pass, which is better than a failed job.
3. **Deadlock.** A node with less than a quarter of its pool free releases every applied entry. What it keeps for another node
   therefore never stops it from storing that node's entries. This depends on no timeout.

A leader also declines to hand over to the writer's machine while another follower lags, since a successor that is short of
memory has released what that follower needs.

## Result

Old and new alternated, on six cores of a shared machine.

| | Copy passes | Seconds for the command |
|---|---|---|
| Before | 38, 65 | 56; the second run failed after 55, and its error was not kept |
| After | 0, 0, 0 | 33, 42, 39 |

The two `NeedsNoCopyPass…` tests in `log_retention_test.cc` fail without the change, one for each timeout.

On ten separate machines with even links, fills of 6 and 3 GiB then had no copy pass.

**Not solved.** With one machine capped to 300 Mbit/s by a queue that drops 15 to 25% of the bytes, a fill had 5 passes instead of 7, all
on that machine. TCP's retransmission timeouts reach 3.8 s there, and a follower that is silent for over 1 s cannot be told from a
paused one. Waiting for it would stall writes for longer than a failover does.

**What it costs.** A volume with a follower on a saturated link can stall for the full 2 s. With two nodes capped to 8 and 10 MB/s we saw
2.04 s, while that follower's entries waited behind 8 to 14 MiB. A paused follower can now stall a writer for 1 s instead of 0.3 s, if the writer gets 32 MiB ahead in that time
or the pool is full. A killed one costs nothing, because its connection closes.
