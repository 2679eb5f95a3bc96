# The packets of one job

**Problem.** At [full size](../measurements/main-job.md), a job with a cache and an output sent 1,518 packets at `675029fd`, where plain TCP needs 109 for its two copies. Each cost about 0.1 ms in the network, and the daemons took 129 ms per job.

**All figures below are scaled down.** Sixteen network namespaces with two nodes each shared four EPYC cores of a busy machine, with TLS and packets of up to 60 KB. Each ran the main job's `pipeline` step, three jobs at a time.
A temporary patch logged every frame. Packets are counted at the interfaces.

## Where they went

A run of 400 jobs had 815 packets, 4.87 MB, 9.4 new TCP connections, 420 wake-ups of daemons and 38 ms of their CPU time per job. The daemons made 430 writes to each other, and about 320 packets were bare ACKs, handshakes and further segments of payloads.

| Writes between daemons, per job | Cause |
|---|---|
| 145 | Heartbeats and acknowledgements. A job's two groups stayed awake for 12 s after it, so every pair of nodes had one |
| 118 | The root's sessions and its log |
| 63 | Statuses of flow control, many for new connections |
| 53 | Node caches: a permit and three chunks for each layer, from up to three replicas |
| About 30 | The entries of the job's own groups, and their payloads |

**Wrong guesses.** Polling was under 3% of the daemons' time, because it stops on a shared core. The populator took 1.5 ms, which is the kernel's zeroing of three replicas, whatever the size of the segment.
The shared rings took about 1 ms of page faults and their removal, the importer 2 ms, and checksums and encryption 3 ms. The rest of the profile is flat: it follows the wake-ups.

## Changes

| Change | Why it is enough |
|---|---|
| A sealed group is dormant 1 s after its last entry or update, and a layer's reads do not wake it | The 12 s are for the sessions and leases of readers, so they still follow a reader's request. A layer's read needs no other member |
| A writer connects to witnesses at its fourth confirmed read, and a layer with a local replica to no other | A mount makes fewer such reads. A stall or a refusal still probes all members |
| A node takes its permit and all of a volume of up to 256 KiB from one replica, preferably a connected one | Only large volumes need to spread their load |
| A connection turns delayed ACKs on again once its input has paused | See below |

Linux delays an ACK only in its "ping-pong" mode, which it leaves whenever a delayed ACK has found no output to share. Most exchanges between nodes end that way, so the first segment of the next one was acknowledged at once, just before its answer.
Setting `TCP_QUICKACK` to 0 restores the mode. Busy connections make no such call, and no loop wakes for it. Writes of 4 KiB to 1 MiB at five per second met no delay of 40 ms, with packets of 1,500 bytes or 60 KB.

The first version of the dormancy gave followers the same second. They apply the seal later than their leader, so they refused its first offer. They now need no delay.

Each change was built by itself on `675029fd`. The builds ran alternately, 192 jobs after as many for warm-up. Other load on the machine stretched some runs, and heartbeats follow the duration.

| Build | Packets per job | Daemons' CPU time per job, ms | Duration, s |
|---|---|---|---|
| `675029fd` | 687 / 657 / 668 | 32.4 / 26.7 / 27.3 | 4.8 / 4.1 / 4.1 |
| Dormancy | 672 / 664 / 635 | 35.8 / 31.6 / 27.8 | 5.4 / 5.0 / 4.3 |
| No unused links | 523 / 527 / 514 | 26.9 / 26.1 / 24.8 | 4.5 / 4.5 / 4.2 |
| One replica for a small volume | 689 / 812 / 628 | 31.2 / 34.8 / 25.7 | 4.8 / 8.9 / 3.9 |
| Delayed ACKs | 616 / 629 / 615 | 26.8 / 26.1 / 25.5 | 4.1 / 4.1 / 4.0 |
| **All four** | 500 / 426 / 438 | 28.0 / 21.3 / 22.1 | 6.1 / 3.7 / 4.1 |
| All four, and fewer statuses. **Not kept** | 418 / 425 / 420 | 22.2 / 22.9 / 21.3 | 3.8 / 4.5 / 3.8 |

The gains of the dormancy and of the single replica are within the noise of these short runs. In the runs of 400 jobs, the dormancy cut the idle heartbeats from 170 to 27 per job and their answers from 198 to 55, but most had shared their packets.
The single replica should matter more with 800 nodes, where most requests need a new connection; that was not measured by itself. The unused links were more frequent here than at full size, because a layer more often had a local replica.

**Fewer statuses** sent each in the packet of the frame that causes it, let a receiver ping once in 100 ms, and announced small decreases of credit only on a full link. That saved about 3% of the packets, and no CPU time.
It also gave five scenarios of the simulator executions that miss their bounds. Those do so without it too, in two to four of seven other seeds, but the gain did not justify replacing them.

## What stands in the way

1. **Each lineage of a key makes its own copy of the base.** Concurrent jobs clone different versions, and past 16 layers each chain is flattened by itself. Later jobs then miss the node cache for all of the data.
   Jobs sent 4.05 MB while the chains were short, and 4.5 to 4.7 MB from then on, although 32 nodes have far fewer lineages than a fleet. We infer that this is most of the 5.3 MB at full size.
   A job would have to merge only the small upper layers and keep the base. That changes the depths in its checkpoint and the root's lists of layers, and was not built.
2. **A starved network looks like a lossy one.** With the packets passing through a process of low priority on the same saturated cores, pings took over 190 ms and counted as lost. Budgets fell to between 4 KiB and 1 MiB, and a job took 890 to 1,310 packets, a third or more of its writes being statuses.
   That did not happen with the process at the nice value -20. Whether it happens at full size is not known. The remedy would be TCP's own evidence of a loss, which was not built.
3. **Heartbeats follow the pairs of nodes, not the jobs.** Ten awake groups per node already reach most of a cell. Only a placement that reuses followers would change that, at the cost of slower rebuilds.
4. About 120 packets per job are still bare ACKs, and about as many writes belong to the root.
