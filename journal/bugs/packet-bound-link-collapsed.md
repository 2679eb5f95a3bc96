# A machine whose link was bounded by packets collapsed

**Found by** [the main job at full size](../measurements/main-job-0.5.md). Machines whose hosts withheld half of their CPU time took five times as long, and 53 jobs on one of them failed with `no_quorum` or `EIO`.

**Cause.** The daemons did not lack CPU time: their ticks were 2 to 43 ms late. The tunnel's one thread was saturated, at 4,000 to 8,000 sent packets per second, and delayed every packet by 0.1 to 2.3 s.
The worst machine sent five times the packets of a normal one, and opened 17 times its connections. Everything that answered the delay added packets:

- A ping that was 190 ms late counted as lost. The budgets fell to their minimum, so each few KiB needed a chunk, a credit and their acknowledgements.
- A congested node surveyed two peers every 25 ms, pinged all others four times per second, and sent each heartbeat and renewal twice.
- A new connection needs four round trips, but the node cache gave a source 0.5 s, and a permit 2 s. It connected to one source after another, and then refused the read.
  Each job then connected to all three replicas of each layer, and probed them and their proxies, with the 3 s that were left of its timeout.

**Fix.** A late ping counts as lost only if a later one has overtaken it, or if TCP retransmits. Otherwise it lowers the budgets only to 512 KiB, which still drains a deep buffer that is full of bytes.
Surveys wait for the link's delay, the pings to all peers need a recent loss, and a duplicate needs a control connection that is faster. The node cache adds the delay of its own link to its timeouts, tells its clients, and asks again for a permit that came too late.

**Measurements.** These are real programs, **scaled down**: 20 machines with 5 nodes each in network namespaces, on 4 CPUs. One machine ran 38 jobs with a cache and an output at once, behind a tunnel that passed a fixed number of packets per second in both directions together.
A packet of 30 kB counted twice. Each figure is one run from a cold start. With 16,000 packets per second that machine ran 28 jobs per second, at 352 packets each.

| Packets per second | Before: jobs ended; failed | Packets for each job | After: jobs ended; failed | Packets for each job |
|---|---|---|---|---|
| 7,000, for 30 s | 79; 24 | 4,957 | 249; 0 | 834 |
| 5,000, for 25 s before and 30 s after | 77; 77 | No job succeeded | 114; 0 | 1,834 |

| Switched off or changed, at 7,000 packets per second | Jobs in 20 s |
|---|---|
| The node cache's timeouts and the early repetition of a SYN | 22, and none failed |
| The pings to all peers, and duplicates | 90 |
| All four | 101 |
| All four, and every inference of a loss | 259 |
| Only the order of pings as evidence, with the cache's longer timeouts | 25 |
| That, with the rules for surveys, pings and duplicates | 87 |
| And a margin of four round trips, which a ping behind a payload needs | 132 |
| And the step to 512 KiB, which was kept | 117 |

The first guess was that the order of pings would suffice. One false loss in a few seconds keeps a budget small, so it gained nothing alone. The 259 are out of reach, because a lossy link needs those inferences.

**Cost.** A loss on a link with a deep buffer is noticed only if TCP still retransmits when the ping is found late. Behind a delayed link, a read of a layer that has no replica left fails later than after 10 s.
The fix has not run on separate machines.

**Tests.** `LongQueue` in the simulator.
