# The CPU time of 800 nodes on one machine

[Dormant groups](../design/dormant-groups.md) supersedes the figures of the idle node.

**Problem.** 250,000 writes of 4 KiB per second saturated 32 cores, with a p99 above 1 s. A node with 113 replicas
and its attachments took 1.39% of a core, against a target of 1%. So the idle fleet alone took 11 cores.

Figures are from idle VMs with 32 EPYC cores (family 25), one run each unless stated. Each table row compares runs on
the same VM. Two VMs lost CPU time to their host, which is noted. A scaled-down fleet on a busy machine was useless for
timing: one build gave from 24,000 to 64,000 writes per second.

## The idle node

The profile was flat: wake-ups, TCP, and cache misses in lookups. 128 of about 195 wake-ups per second were the heartbeats of 32 peers.

| Change, on 200 nodes | Without | With | Kept |
|---|---|---|---|
| A cell sends its heartbeats in phase (`daemon/heartbeat_timer.h`) | 1.19%, 195 wake-ups/s | 0.84%, 95 wake-ups/s | Yes |
| [The standby follower](../design/standby-follower.md) | 1.13% | 0.94% | Yes |
| Prefetching a replica when it is scheduled | 0.96% | 0.94% | Yes, but that is within the noise |
| A heap on huge pages (`glibc.malloc.hugetlb=1`) | 0.84% | 0.83% | No |

The first and last rows had renewals in one burst, which is cheaper. Two changes were not measured by themselves: a hash index
for links, whose tree lookup was 2% of the profile, and no ticks between heartbeats for a replica with a nonempty log.
Still in the profile is the comparison of all replicas with the last report, five times a second, at about 8%.

Heartbeats in phase had two costs that we did not foresee:

- **Split votes.** Elections started on ticks of 50 ms, which were now in phase too, so two followers often campaigned at
  once. A simulator scenario failed for that. Election timers are now exact.
- **The p99 on a shared machine.** The bursts of 33 nodes compete for the same cores. At 50,000 and 100,000 writes/s the p99 was
  16 and 41 ms in phase, and 12 and 30 ms out of phase, for 2.0 and 1.3 more cores. So nodes on one machine leave the phase while they get writes.

### Without attachments: missed

One cell with 113 replicas on each node, on a machine with a load of 50. In the profile, sending is 28%, sleeping and waking
27%, receiving and handling frames 16%, the comparison with the last report 12%, and the replicas' timers 10%. **So about half is the kernel's cost
of exchanging heartbeats with 32 peers four times a second.** Six such cells ran side by side, for three periods of 6 s.

| Attempt | Share of a core, % | Wake-ups/s | Kept |
|---|---|---|---|
| None, in two cells | 0.73 / 0.76 / 0.79; 0.69 / 0.69 / 0.75 | 107; 89 | |
| Comparing with the last report once a second (`0642aa7`) | 0.64 / 0.61 / 0.69 | 94 | No. It misses too, and the root would learn of a failover 0.8 s later |
| No `TCP_INFO` in a link's first silent scan (`2da1b76`) | 0.74 / 0.74 / 0.78 | 104 | No gain |
| Ticks of 90 ms while all replicas are quiet (`5a0941e`) | 0.67 / 0.70 / 0.76 | 91 | No gain |
| Heartbeats every 500 ms, and elections after 2 s (`ff2bc10`) | 0.45 / 0.47 / 0.48 | 62 | No. It meets the target, but a silent leader would stall writes for over 2 s |

Each was measured by itself.

## C1: missed

At 250,000 writes/s the daemons' kernel time is 45% of the machine, their own code and libraries 38%, and the clients 10%.
The largest symbols are the wake-up of another CPU (`_raw_spin_unlock_irqrestore`, 8.6%), `finish_task_switch` (4.5%), CRC32C
(3.1%) and `memmove` (2.6%). All others are below 2%.

**The bottleneck is the cost of an unbatched message.** A write still needs three wake-ups of daemons with cold caches, and two TCP messages.
From the first table, a wake-up of an idle virtual CPU costs 35 µs. At 50,000 writes/s a write takes 280 µs beyond the idle cost.
The budget of 128 µs is reached only when queues form batches, and those queues are the latency. Nodes on their own machines do not queue for each other.

| Attempt | Without | With | Kept |
|---|---|---|---|
| The standby follower: p99 at 100,000 writes/s | 48.5 ms | 29.5 ms | Yes |
| Busy nodes out of phase: the same | 40.9 ms | 29.5 ms | Yes |
| No polling (`max_spin = 0`): p50 at 250,000, before the probe fix below. The run with polling also paid for first touches of memory | 1,132 ms | 451 ms | Polling now stops on a shared core |
| `SCHED_BATCH` for the nodes: completed of 250,000, with a busy host | 144,200 | 157,200 | No; within the noise |
| Each cell on one core, against a quarter of the cells on seven: p50 and p99 at 250,000 | 53, 153 ms | 22, 109 ms | No; it starves the root leader |

A later profile of 198 nodes at 30,000 writes/s was as flat: wake-ups and task switches 32%, and no symbol of the daemon above 1.6%.

Shared rings between daemons on one machine would remove TCP. They were not built, because the replicas of a volume are on
different machines everywhere but in this benchmark.

## The rate at which the p99 holds

With Zipf traffic, [five-minute runs](scale-0.2.md#peak-load-c1-c2) were to double the rate of `049eba2`. **They did not.**

**Profile.** At a p99 of 10 ms, a quarter of the nodes' CPU time is still idle. Wake-ups and task switches are 24% of the rest, and no function of the daemon is above 2%.
Without pinning, the p99 is above 30 ms even at 10,000 writes/s, in both versions.

Four fleets of 198 nodes ran side by side, each on 7 CPUs, in steps of 4 s. So this is scaled down; 12,000 writes/s stand for 48,000. Compare only within a group.

| Attempt: p99 in ms at | 8,000 | 12,000 | 16,000 | 24,000 |
|---|---|---|---|---|
| `049eba2` | 8.4 | 10.4 | 15.7 | 29.8 |
| With credits | 9.3 | 12.9 | 19.7 | 28.3 |
| No scrub, a scan for reports every 1 s, and ticks of 125 ms | 10.0 | 12.7 | 21.2 | 25.7 |
| A scheduler slice of 100 µs | 5.7 | 8.5 | 16.6 | 23.1 |
| **Second group:** with credits | 9.8 | 14.4 | 19.4 | 28.7 |
| Heartbeats every 500 ms | 10.9 | 11.5 | 15.3 | 24.4 |
| Heartbeats always in phase | 18.0 | 19.1 | 24.6 | 30.7 |
| **Third group:** no polling | 4.3 | 16.4 | 17.2 | 20.8 |
| `SCHED_FIFO` | 2.5 | 3.3 | 4.7 | 5.2 |
| **Fourth group:** `SCHED_BATCH` | 10.3 | 12.6 | 30.3 | 22.2 |
| `049eba2` under `SCHED_FIFO` | 3.8 | 4.9 | 5.9 | 6.5 |

We had guessed that heartbeats and periodic work set the tail. But **the fair scheduler does**: `SCHED_FIFO` doubles the rate with the same CPU time, for `049eba2` too. It is not
the default, since it helps only daemons that share CPUs with each other, and an overloaded daemon would starve the renewals of its machine's jobs. For the same reason the short slice was left.

In C2, the largest writes alone take 2.4 ms at the p99, so the p99 is near 5 ms from 6,000 to 12,000 writes/s, and a small cost moves the figure far. Both versions saturate near 19,000.

**A regression that these runs found.** The nodes of `f892fbd` used 9% more CPU time than those of `049eba2` in C1, and 20% more in C2. They sent as many packets, but woke 13 to 18% more often
with small writes. The [timer that stays set](../design/scheduling.md) kept the hedge deadline of each write, and so woke its leader once more. It is now postponed unless many waits share it (`a6fba7a`): 24,000 wake-ups in 2.7 s on 33 nodes,
against 28,500, and 24,300 at `049eba2`. The later five-minute runs were on another VM, whose host withheld 18 and 62 s, and had no `049eba2` beside them. They do not show that the whole difference is gone.

## Overload

Early runs had up to 9,344 elections. They gave the load generator `nice -20`, which can starve the daemons that share its
CPU. But the code also multiplied an overload:

- A channel that had waited 200 ms probed three members every 50 ms, and asked the root twice a second. With 30,000 channels
  that is several times the load itself. Probes now wait for an answer and for four round trips. The root is asked after 1 s, or when the leader is unknown.
- A fixed hedge delay sent every write to both followers.
- The attachments of one client renewed in one burst. They now have random phases.

These were not measured one by one. Afterwards, ramps to 600,000 writes/s and both five-minute runs had no election or expiry.

With a cell on one saturated core, a daemon gets 3% of it, and the root leader needs 16%. Three runs of three had
35 to 38 elections, which is one node's leaderships, and one of the root group. One iteration of its loop took longer than the
election timeout; [that is fixed](../design/root-overload.md). One run on 28 shared
cores had 6 elections while the host withheld CPU time; which node stalled is not known.

## C2: missed

At the limit of 23,600 writes/s, a write of the mix takes 1.3 ms of CPU time, and the budget is 1.28 ms with no core ever idle.
Copies are 35% of the profile (`_copy_from_iter` 12.9%, `_copy_to_iter` 10.3%, `memmove` 9.0%, the stores to pages 2.8%) and CRC32C 11.3%.
**The bottleneck is copying 4.6 GB/s through two TCP connections and into three segments.** At 15,000 writes/s a write takes 1.0 ms.

| Attempt | Without | With | Kept |
|---|---|---|---|
| No polling, and 16 client threads: limit, with a busy host | 19,100/s | 19,500/s | No |
| [Storing a payload while it arrives, and the standby's copy after the commit](write-throughput.md): limit. The VMs differ, and the first had a busy host | 19,100/s | 22,800/s | Yes |
| `SCHED_BATCH`, and 4 CPUs for the clients: limit; p99 at 15,000 | 22,800/s; 7.0 ms | 22,900/s; 6.5 ms | No |
| Busy nodes out of phase: p99 at 10,000 and 15,000. The VMs differ | 5.9, 7.0 ms | 5.7, 5.8 ms | Yes |

The first run completed only 2,900 writes/s, with 409 elections and 48 errors, on a VM whose memory had never been touched. Half of its busy time was
`clear_page_erms`, which there faults in the hypervisor, and the load generator could hold 4,096 large writes per thread. Later runs touch all memory first, and hold 128.
