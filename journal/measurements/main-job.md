# The main job at full size

**Question.** How long do 30,000 real jobs take if they start at once on 800 nodes, how far is that from the hardware's limit, and where does the time go?
One machine cannot answer that: the processes of 30,000 mounts exceed its memory, and the root leader, the network and the jobs would share its cores.

## Set-up

This is the run of 0.4.0; [that of 0.5.0](main-job-0.5.md) has another job. The `bench/main_job.py` of `edc7ec7` ran on 100 virtual machines with 4 EPYC cores, 16 GiB and Linux 7.3, with TLS. Each had 8 nodes and 300 jobs.
The counts of jobs and nodes are full. **The machines and the data are scaled down:** a real fleet has one node and 38 jobs on a larger machine, and a job here has 60 files with 0.52 MB and an artifact of 0.14 MB.
The network is a tunnel on the same cores. Plain TCP had a round trip of 1.9 ms, and a machine sent 162 MB/s (35 at least) while all others did. Every figure is from a single run.

## The first table

The source is `7d76cff1` with the change of `9216a9d0`, and the round is `volume+barrier`. Up to 29,826 writers were mounted at once, and no reader got a wrong artifact.

**The 90% mark was at 109 s, and the last machine had not finished at the timeout of 126 s. The limit is 5.5 s.** 27 attachments lapsed, and the timeout ended 131 more writers, all on one machine.

The limit is the CPU time of the mean machine, divided by its 4 cores: 17.0 s for the same tools on tmpfs, and 5.0 s for plain TCP to send and receive the necessary 441 MB. Those are two copies of each tree and artifact, and the artifact
for its reader. The link alone would need 2.7 s. The round on tmpfs really took 6.3 s.

| Phase | 50% of the machines, s | 90% | Last | One job, p50, s | p99 |
|---|---|---|---|---|---|
| Create and mount: a job's start | 10.1 | 13.1 | 19.4 | 5.8 | 16.7 |
| Run the tools, with the wait for the machine's other mounts | 72 | 99 | Over 126 | 52 | 110 |
| Save and unmount | 72 | 99 | Over 126 | 0.24 | 7.3 |
| Mount on the next machine | 89 | 109 | Over 126 | 4.5 | 50 |
| Read and verify | 91 | 109 | Over 126 | 0.90 | 21 |
| Unmount the reader | 91 | 109 | Over 126 | 0.09 | 8.6 |
| Delete | 91 | 109 | Over 126 | 0.32 | 12.5 |

| The cores of the first 90 machines, until 109 s | Core-seconds of one machine | Share |
|---|---|---|
| Computing: the tools | 33 | 8% |
| Computing: `ramvol run` and its mount | 114 | 26% |
| Computing: the daemons | 40 | 9% |
| Sending: the tunnel's process. A machine sent 674 MB, and had 1.3 million packets | 41 | 9% |
| Sending, and the rest: the kernel's threads and interrupts; this is the remainder | 56 | 13% |
| Withheld by the host | 35 | 8% |
| Disk: 6 MB | 0.8 | 0.2% |
| Idle: finished, or waiting for the previous machine's writers | 118 | 27% |

**Jobs waited for a CPU.** A machine's threads were runnable for 17,100 s, which is 57 s for each job. Its mounts waited for the cluster in stalls of 1,270 s, or 4 s for each job.
The root leader used 22 core-seconds, waited 19 s for a CPU, and started all jobs within the 20 s of the target.

| Why the last ones were last | End of its writers, s | Its end | Tools on tmpfs, core-s | Withheld, core-s | Cause |
|---|---|---|---|---|---|
| The median machine | 64 | 91 | 14.5 | 27 | |
| Machine 46 | 125 | 125 | 22.1 | 53 | A slower machine |
| Machine 47 | 68 | 126 | 17.3 | 32 | Waiting for the writers of machine 46 |
| Machine 9 | Over 126 | Over 126 | 20.6 | 102 | A slower machine, whose host withheld a fifth of its time |
| Machine 10 | 48 | Over 126 | 15.9 | 21 | Waiting for the writers of machine 9 |

## The table after the changes

The source is `612ecc1f` with the change of `e102749c`, and the timeout is 180 s. **The 90% mark was at 116 s against a limit of 5.7 s, so the changes after the first table gained no time.** No reader got a wrong artifact in any run.

| Phase | 50% of the machines, s | 90% | Last | One job, p50, s | p99 |
|---|---|---|---|---|---|
| Create and mount | 12.2 | 15.2 | 29.8 | 7.7 | 16.5 |
| Run the tools | 73 | 104 | Over 180 | 52 | 125 |
| Save and unmount | 73 | 105 | Over 180 | 0.31 | 8.6 |
| Mount on the next machine | 90 | 111 | Over 180 | 6.6 | 52 |
| Read and verify | 90 | 116 | Over 180 | 0.90 | 23 |
| Unmount the reader | 90 | 116 | Over 180 | 0.08 | 8.8 |
| Delete | 111 | 116 | Over 180 | 14 | 31 |

Until 116 s, the cores ran the tools for 7% of the time, the mounts for 26%, the daemons for 9%, and the tunnel and the rest for 22%. The host withheld 8%, the disk took 0.2%, and 27% was idle.

The last machine lost 306 of its 720 core-seconds to its host. Only 42 of its writers succeeded; the others lost their attachments or reached the timeout. Every writer of the other 99 machines succeeded.
The next machine waited for those writers. On eight more, 12 readers or deletions failed with `no_quorum`.
**A deletion took 14 s instead of 0.3 s on all machines, and the cause is not established.** The slow machine had a seed of the root group and replicas in several cells. Deletions that wait for its replicas may have filled the root's window.

## Other loads

| Round | 90%; last, s | Start, p50; p99, s | Failures |
|---|---|---|---|
| The first table's, with 300 files and 2.2 MB. The limit is 19 s. Results of 95 machines | Under a tenth of the writers had ended at the timeout of 126 s | 7.1; 16.7 | Over 600 attachments lapsed |
| The first table's, with `c5fb7099` | 118; over 126 | 8.2; 19.2 | 356 writers lost their attachments, all on two machines that were 40% slower than the mean on tmpfs |
| `output+barrier`. At this size an output is a FUSE mount | 66; over 80 | 6.9; 16.7 | The timeout ended 295 writers, all on a machine whose host withheld 44% of its time, and about 1,100 readers |
| `output+cache+restart+lose`. The restart included the root leader's daemon | 83; 107 | 42; 73 | 6 of 30,000 writers, and so their readers |

With a cache, each job needs two creations and two publications, and **the root is the bottleneck**: at most 8,600 jobs were mounted at once, and mounts stalled for 36 s per job. The root leader used 39 core-seconds and waited 25 s for a CPU, beside the 300 jobs of its machine.

## What was changed

Twenty clusters of five machines ran `volume+barrier` at the same time, five with each build. One cluster of the first row is left out, because a machine started late.

| Build | End of each cluster, s | Busy core-seconds of a machine | Packets, millions | Lapsed attachments |
|---|---|---|---|---|
| `7d76cff1` | None had ended at 120 s, with 174 to 397 of 1,500 writers left | Over 308 to 349 | 1.3 to 1.6 | 28 |
| With the checks of single mounts (`9216a9d0`) | 74, 79, 81, 83, 92 | 225 to 252 | 1.0 to 1.1 | 1 |
| Also without `SCHED_IDLE` under overload (`c5fb7099`), on a later source | 79, 86, 89, 89, 96 | 237 to 266, on machines that were 6% slower on tmpfs | 1.0 to 1.2 | 0 |
| Also with deferred changes sent after 1 s instead of 16 ms. **Not kept** | 59, 61, 75, 78, 83 | 189 to 213 | 0.7 to 0.8 | 0 |

**The mount table.** Each mount or unmount woke two threads of every job on the machine, and each read all of `mountinfo` at the nice value -20. That is cubic in the number of jobs. On one such machine, 242 processes were waiting in the kernel to read it.
A job now asks `statmount` and `listmount` about its own mount, and reads the table only if that has changed. It walks only to the mount's parent directory, because a reference to the mount would make an `umount` fail. **Before Linux 6.8 the cost remains.**

**`SCHED_IDLE`.** A mount takes that policy for one reply when its caller has changed its CPU, which it took as proof of an idle CPU. But an overloaded machine moves callers too, and `ps` showed 21 to 38 mounts runnable under that policy at once.
A mount now keeps its policy while the machine has more runnable threads than the mount has CPUs. [That costs a job](one-job.md#the-cost-of-avoiding-sched_idle) 6 to 8% if it is confined to a few CPUs of a busy machine.
We had guessed that this caused all lapses. It did not: they went from six machines of any speed to the one or two slowest, but their count rose, and single runs prove no more than that.

**The six failed outputs** ended with `not_found` after 39 s, before their commands had started, and 20 s after the root leader's restart. An output has a ttl of 15 s from its creation, so we infer that this had ended before the answer arrived; the log of that time was not kept.
A job now creates its output again, as it already did for a volume and a cache. With `replace` it still fails, because the second volume could replace a later one. The round with faults was not repeated.

**The root leader's relays** were not the gap. [A longer timeout gained nothing](../design/session-relays.md#a-timeout-that-follows-the-leaders-delay-no-gain).

## What stands in the way

The run is 20 times the limit, and the machines are busy. A job takes about 1 s of CPU time, of which its tools need 0.06 s on tmpfs.

1. **A slow job costs more than a fast one.** With 75 jobs for each core, a job's calls come tens of milliseconds apart. Each change then becomes a batch of its own, with its packets and three or four wake-ups of the mount. One mount woke 80 times per second while its `tar` hardly advanced.
   Sending after 1 s saved 18% of the CPU time and 30% of the packets. It was not kept, because `--async` promises 20 ms. A deferral that grows only under overload would need that promise to change.
2. **That work has priority over the tools.** The threads of the mounts have the nice value -20, and the tools 0. So on a machine that is 40% slower, or whose host withholds as much, the mounts take nearly all CPU time, the jobs stop advancing, and attachments lapse.
   The benchmark's own process, at -15, then waited over 5 s. Not tried: mounts that give up their priority under overload, except for renewals.
3. **Every job checks its directory for a rename ten times per second.** That thread took 8 to 9% of a machine, also while no mount changed. Inotify does not cover every path, so the check was left alone.
4. **Packets are expensive here.** A job causes 4,400, and the tunnel and the kernel's share take about 0.3 s of its CPU time. A real network card would remove much of that.
5. **With caches, the root leader limits the starts,** to about 450 jobs per second on a machine that it shares with 300 jobs.

Even the fastest round, with outputs, took 12 times the limit. Three `ramvol` processes and two mounts are a fixed cost that a job of 0.06 s cannot hide: 0.27 s of CPU time with their FUSE requests. The ratio of a real job of 16 s was not measured at this size.

## Mistakes of these runs

- The first run had four times the data, from an estimate that ignored the overload, and ended at its timeout.
- Two comparisons failed at their start, from scripts that had not been tried on one machine. They cost 40 core-hours.
- One machine overran its round, and then met the nodes of the next run, which refused its secret.
