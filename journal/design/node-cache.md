# A cache of sealed data on each node

[The design](../../docs/design/node-cache.md) describes the result. All figures are from shared VMs with one network namespace per node.

## Problem

Every job read a sealed volume from its three replicas. With 256 jobs on 99 nodes and 1 GB, each replica sent 83 GB and used a whole core for 150 s.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| The first source | A replica, within a budget of half the volume per 30 s | Always the owners. Most caches have one job at a time, which would pay up to three hops for each miss and leave three copies. Not timed; `direct_share = 0` selects it in the tests |
| The unit | The stored pages of 64 KiB of one stream, with read-ahead over 32 streams once 2% are read | A fixed group of streams. A job that reads 1% of 50,000 files would fetch about a quarter of the volume (computed) |
| The memory | Private huge pages with `MADV_FREE`, bounded by the unwritten part of the segment | Free pages of the segment, which would tie the allocator and the recovery to the cache, and which the kernel cannot reclaim. Not built |
| The list of nodes | Pulled from the root while the cache is in use | Pushed at each change, which costs an idle fleet messages in proportion to the square of its size. Addresses from the client, with which a token could aim a daemon's connections |
| After a deletion | A permit of 2 s for each caller, from a replica | Only the local access table. It knows no deletions, and a revocation does not wait for a dead node without replicas |
| Which reads | Those without a confirmation | All reads of a sealed volume. Seeds 125, 1057 and 1145 showed a `log_index` that decreased between two confirmed reads |

## Results

| Case | 0.3.0 | Now |
|---|---|---|
| 256 jobs, 99 nodes, 1 GB, on 32 cores: the busiest node sends | 83.8 and 84.9 GB | 1.17 to 1.43 GB in five runs |
| The median job | 138 and 153 s | 50 to 68 s, bound by the machine's CPUs |
| The p99 of other volumes' writes in the first 10 s, from 1.1 ms | 28 ms | **0.73 and 5.1 s** |
| Simulated and sparse, 5,000 jobs on 1,000 nodes, with 2,000 other volumes (`ramvol-fleet-sim hot-volume`) | Not run | 2.12 GB |
| From SIGKILL until the daemon is reaped, with an empty cache and with 1 GB | | 0.7 to 1.6 ms; 0.7 to 1.2 ms |

One job, 10,000 files of 20 KB, an emulated round trip of 1.5 ms, before [preloading](../measurements/page-preloading.md). Seconds, from single runs:

| Order | `node_cache_size = 0` | First job on the node | Second job |
|---|---|---|---|
| That of their creation | 1.8 to 1.9 | 2.1 | 1.4 |
| Random | 8.3 to 8.9, and nine times the volume's bytes | 3.8 | 2.1 |
| A random 1% | 0.32 | 0.35 | 0.15 |

## The writes of the neighbors

The target, twice the idle p99, is missed. In the large run, 256 mounts and 99 daemons at the nice value -20 kept all 32 cores busy, while the load generator had -10. With 0.3.0 the three replicas throttled the jobs, and half of the cores were idle.
How much of the delay that explains was not measured. A smaller run, with two jobs and 2 GB on five nodes and eight cores, showed a second cause:

| Variant | Job (s) | Write p99 (ms), from about 1 |
|---|---|---|
| No node cache | 2.8 to 3.1 | 2.6 to 6.6 |
| The event loop takes the first touch of each huge page, as in the large run | 8.0 | 17 |
| Background threads populate the slabs | 4.7 to 5.6 | 13 to 14 |
| **And the cache evicts while none is ready** | 4.8 | 12 to 15 |
| A cache of 128 MiB, which reuses its slabs | 3.1 to 3.2 | 7.5 to 8.5 |
| All hits | 2.5 to 2.8 | 1.0 to 3.2 |

**A wrong guess** was that the threads could not keep up: they did, so the eviction gained nothing here, and only bounds the delay when they cannot. A cache that reuses its memory is nearly as fast as none. So the rest is the
cost of new memory in these VMs, whose host allocates it on first touch. The large run was not repeated with the threads.
