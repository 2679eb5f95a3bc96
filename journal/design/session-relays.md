# Relays for the sessions of a busy root leader

**Problem.** With [gateways](gateway.md), a job still cost the root leader 411 to 449 µs at 2,000 jobs per second. The target is 125 µs, a quarter of a core. **It is still missed, by a factor of 1.5 to 1.9.**
[The design](../../docs/design/gateway.md#relays) has the protocol.

## Result

`bench/job_starts.py` on an otherwise idle virtual machine with 32 EPYC cores. All nodes and jobs share it, and the leader's time includes the kernel's delivery of its packets. No job failed in any run.

| 200 nodes, 2,000 jobs/s for 6 s, alternating | Leader's µs per job | Share of its core | Start, p50, ms | p99, ms |
|---|---|---|---|---|
| `edc7ec71` | 449; 439; 411 | 0.81 to 0.90 | 36; 13; 11 | 75; 41; 39 |
| Relays, longer batches, cheaper indexes | 210; 183; 185 | 0.37 to 0.41 | 25; 24; 24 | 40; 36; 34 |

| Single runs of the new version | Result |
|---|---|
| 400 nodes, three times 12 s at 2,000 jobs/s. Only the third also erases the records of deleted volumes, as a steady load does | 217, 232 and 243 µs; p99 47, 44 and 51 ms |
| 40,000 jobs at once on 200 nodes | All ended within 7.2 s. The leader served 7,240 jobs/s at 138 µs each. `edc7ec71` served 2,170 to 2,620 of 4,000 offered |
| Real `ramvol run --rm` processes with their mounts, 200 per second on 64 nodes | The whole job takes 58 ms, and 78 ms at the p99. The time until its first write was not separated |

The cost is latency: the median start doubles while the leader is busy. A leader that is not busy behaves as before.

## Overload: missed

The target is 90% of the capacity at twice that load. One run on the same type of machine, whose host withheld 126 s of CPU time, had 200 nodes and a leader with an eighth of a core (`--leader-competitors 7`). No job failed.

| Offered jobs/s | Completed | Leader's µs per job | Start, p99 |
|---|---|---|---|
| 900 | 612 | 205 | 4.3 s |
| 1,800 | 385 | 319, with 8.1 packets | 35 s |

So at three times its capacity it keeps 63%; twice was not run. The packets suggest that a starved leader acknowledges later than 250 ms, so that the nodes abandon their relays just when it needs them. No trace confirms that.

Single runs on 60 nodes at 600 jobs/s, on 8 reserved cores of a very busy machine, vary too much to rank the designs. No job failed in any.

| Leader's competitors | Version | Completed jobs/s |
|---|---|---|
| 9 | `edc7ec71`, without relays | 284 |
| 9 | With relays | 222; 439 |
| 9 | With a relay timeout of 1.5 s while the leader reports its overload. Not kept | 444; 415 |
| 15 | With relays; with that timeout | 208; 155. In a second pair, at a load average above 400, both served 1 |
| 19 | With relays; the leader got 2% of its core | 20 |

The report of an overload needs a second of backlog, by which time the nodes may have left their relays. The next attempt is a timeout that follows the leader's delay, which a relay can observe. The simulator's starved leader served 138 and 153 of 300 and 600 offered, and so does not show it.
On 1,000 simulated nodes, no job of 40,000 failed, also with a killed or paused leader. The last started after 11.6 to 16.6 s.

### A timeout that follows the leader's delay: no gain

`38957b07` made each end's relay timeout grow with the other end's delay, up to 2 s, and counted a leader with a lasting backlog as busy. The next commit reverts it.
These are three alternating runs of 10 s on an idle machine, with 200 nodes and `--leader-competitors 7`. No job failed.

| Version | Completed of 600 jobs/s | Of 1,500 | Leader's packets per job at 1,500 | Start, p99, at 1,500 |
|---|---|---|---|---|
| A fixed timeout | 569; 601; 594 | 536; 623; 478 | 6.5; 6.1; 7.3 | 20; 20; 21 s |
| The growing timeout | 602; 553; 595 | 544; 544; 503 | 5.8; 5.9; 6.3 | 16; 19; 18 s |

The leader's share of its core was used up at 600 jobs/s, so that is about its capacity. At 2.5 times that load the unchanged code kept 80 to 104%, with a median of 90%. So the 63% above probably came from the busy host.
The growing timeout saved a tenth of the packets and of the p99, but the rate stayed within the noise, and it would delay jobs for longer after a relay's failure. The leader accepted no new connection in any run, so handshakes play no part.

## Roofline

A job needs 5 envelopes in each direction, about 10 replica reports, and 5 changes of its record. A packet costs this machine 15 to 20 µs to send and 4 µs to receive, so 10 packets alone take the whole budget.
At 800 nodes, a node has one envelope in 70 ms, and so nothing to batch.

| Design | Packets to and from the leader, per job, each way | Decision |
|---|---|---|
| One session for each node | 5 | Before |
| The job's node creates the other two replicas and collects their reports | 3 | Not built. It changes who sends fenced commands, for 40% |
| A relay for each of 30 cells, with batches of 5 ms | About 2.2: a cell has one envelope in a batch | Not built |
| Four relays for the fleet | About 0.4 at the leader's 100 batches per second | Built |

A session that only ran through its relay would end with it, and 250 nodes would send their inventories again in each rolling upgrade. So the session keeps its own connection, and the relay is a second path under sequence numbers.

## Each change by itself

Single runs on 8 reserved cores of a busy machine. They are scaled down, and vary by about 10%.

| Change | Set-up | µs per job |
|---|---|---|
| Relays alone | 100 nodes, 800 to 1,000 jobs/s | 372 to 426 → 370 to 417. `sendmsg` fell from 33% to 24%. The other 7 cores were saturated, which probably timed out some relays |
| Batches of 3, 10 and 33 ms, with relays | 40 nodes, 600 jobs/s | 416, 288, 190. Start p50 10, 21, 60 ms |
| A heap on huge pages | The same, 33 ms | 190 → 184. Not kept |
| glibc with `tcache_count=2000`; mimalloc 2.0.9; jemalloc 5.3 | 40 nodes, 800 jobs/s, 25 ms | 199 → 171; 169; 162. Not kept: none reaches the target, and the effect on each node's memory is unmeasured |
| Updating only the changed indexes of a volume; prefetching a record page; no replicas on the leader's node | | Not measured by themselves. Those functions were 10% of the profile |

We had guessed that packets were the bottleneck. They were a third. **The larger part is cold caches:** a lookup in a hash table took 350 ns, and a batch costs about 0.8 ms whatever its size.
Relays matter because they let a longer batch save packets too.

## What remains

The profile with 26 jobs in a batch, before the cheaper indexes:

| Part | Share |
|---|---|
| The controller's logic: creation 17%, deletion 11%, reports 6%, the queue 5%. Its record updates are 12% | 39% |
| `malloc` and `free`, within all others | 17% |
| Sending and receiving in the kernel | 16% |
| Parsing and serializing envelopes | 12% |
| The audit log: two lines for each job, each with its own `write` | 5% |

No function has more than 6%. Even a saturated leader, whose batches are as large as its window, needs 138 µs. Reaching 125 µs at 2,000 jobs/s thus needs less work for each job, such as
clones without a group or placement by cells, together with another allocator. None of those is built.

## What failed first

- Every session numbered its envelopes from its start. Four tests drop or hold one frame of a connection, which then stopped all later ones. A session now starts its stream only when it needs a relay.
- Avoiding a busy leader's node from 32 nodes on made a full simulated fleet refuse a volume. It now needs 128 nodes.
- With batches of 10 ms on five nodes, a flood added 19 ms to the starts of other tenants, also for 2 s after its end. Small clusters now keep 3 ms.

## The deferred deletion, read again

A busy leader answers the deletion of a retired, unsealed volume before its replicas are gone. The root knows of the retirement only from a replica's applied state, so it is committed. Every later leader of the group
refuses writes, reads need a confirmed leader or witness, and the node cache serves only sealed volumes. A recovered root that adopts the volume deletes it again once the group reports. We found no way to read or change it.
