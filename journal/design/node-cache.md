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

## What delayed those writes

On a quiet machine the large run still gave a p99 of 0.55 to 1.47 s with the threads, from 0.85 to 1.2 ms. So the page faults were not its cause. Smaller runs, with 17 nodes on four CPUs and the jobs on others (`--job-cpus`), were traced.

| Suspect | Evidence | Result |
|---|---|---|
| Replies to local clients | A second pass, with only hits, had a p99 of 1.3 ms, against 35 ms while the caches filled | No cause |
| New memory | A cache of 64 MiB still gave 19 to 38 ms | A small part. A slab's fault cannot be preempted for up to 4 ms in these VMs |
| The descriptor table | The loop was blocked for 23 to 35 ms at a time, in `synchronize_rcu` below `accept4` and `socket`. The kernel does that when the table of a process with threads doubles, and the cache adds both threads and connections | **Fixed:** the daemon grows its table to 16,384 entries before its first thread |
| Input from many caches | One iteration read up to 256 KiB from each of them before it sent anything | **Fixed:** those connections have an epoll of their own, of which an iteration serves one. Iterations of over 1 ms then took about 2% of the loops' CPU time |
| Daemons that share a CPU | After both fixes, most of the remaining delay was the wait of a woken daemon behind another | Only in this benchmark |
| The load generator's flow control | With 99 starved daemons, the only budget that stayed low was that of the generator: down to 63 KiB, while the daemons' median was over 40 MiB. One client writes to all volumes, so it takes the slow pongs of all its peers for a queue on its own link. Its open loop then queues for seconds | Only a client of many starved nodes |

**The target is still missed.** With five nodes on five CPUs of a noisy VM, four jobs and 700 MB, the p99 rose from 4.3, 1.4 and 4.4 ms to 19.0, 6.3 and 9.2 ms. Single runs with 17 nodes showed no gain beyond their noise, with or without
a `sched_yield` after each slice. Both fixes rest on the traces. The large run was not repeated with them. The next design would run the cache and its connections on a thread of normal priority, which a daemon's loop preempts.

## Other checks

| Case | Without cached data | With it |
|---|---|---|
| A lone job's first read of 2 GB through a growing cache, on eight reserved CPUs; two runs | 3.25 and 3.41 s | 3.01 and 3.24 s |
| A node's rebuild, with six segments of 512 MiB that are 87% full and full caches; three runs, scaled down | 0.37 to 0.44 s | 0.39 to 0.53 s |

So the earlier 4.8 s of a first read did not recur, without a change that explains it. That run had two jobs beside the load generator. New memory costs these VMs 0.56 GB/s, and memory that the guest has just used 25 GB/s.

## Other writes on an idle machine

`bench/sealed_reads.py --write-seconds 5` at `c9d484f8`, on a 32-core EPYC, with the jobs on CPUs of their own. Both set-ups are scaled down. Three runs:

| Set-up | p99 before the jobs, ms | Beside them, ms |
|---|---|---|
| 99 nodes, 256 jobs on 8 CPUs, 150 MB | 0.97 / 0.97 / 1.02 | 3.9 / 4.6 / 4.6 |
| 15 nodes, 39 jobs on 15 CPUs, 600 MB | 0.84 / 0.87 / 0.77 | 18.6 / 3.7 / 7.4 |

The target of twice the p99 is missed. The 0.55 to 1.47 s of `edc7ec71` are from 1 GB with shared CPUs, so these runs do not show what the fixes gained.

A small run on the final code of 0.5.0 shows no delay from the cache itself: 16 jobs read 100 MB on eight nodes, all on four CPUs of a busy machine. In two alternating runs, the p99 rose from 4.9 and 3.8 ms to 11.3 and 13.1 ms with the cache,
and from 3.4 and 3.7 ms to 19.4 and 11.6 ms without it. That says nothing about the large run.
