# The main job at full size, with caches and outputs

**Questions.** How long do 30,000 jobs with a cache and an output take on 800 nodes, beside a measured limit, and what do they wait for? Do 30,000 attached jobs survive an upgrade, a killed root leader, a paused daemon and a lost machine?
One machine cannot answer either: 30,000 mounts exceed its memory, and the root leader, the network and the jobs would share its cores.

## Set-up

[`bench/main_job.py`](../../docs/main-job.md) ran with its defaults on 100 virtual machines with 4 EPYC cores, 16 GiB and Linux 7.3, with TLS. The counts of jobs and nodes are full.
**The machines and the data are scaled down:** one machine carries eight of a real fleet, and a job has 2 MB. The network is a tunnel on the same cores, with a round trip of 2 ms at least.
The hosts withhold about 15% of the CPU time, and over half from a few machines. Processors differ by up to a factor of 2, and each run has other machines. Every figure is from a single run.

## The limit

| 30,000 jobs without ramvol | Half / 90% / last machine, s | CPU time of a job, ms | Sent for a job |
|---|---|---|---|
| `tmpfs`: the command | 1.5 / 2.1 / 2.7 | 17.5 | |
| `tcp`: two copies of the artifact | 6.5 / 9.4 / 13.0 | 27.3, and 17.2 withheld | 3.62 MB in 109 packets |

The CPUs need 3.4 s for both, but **the network needs 9.4 s, which is the limit**. The earlier estimate of 6 s was too low. On five machines `tcp` took 3.4 s, so the hosts' shared network or CPUs set that time, and not one machine's tunnel.

## The first table

The source is `675029fd`, and the caches were `:required`. **`pipeline` took 109 s, which is 11.6 times the limit.** Version 0.4.0 had taken 88 s on other machines.

| Phase | Half of the machines, s | 90% | Last | One job, p50, s | p99 |
|---|---|---|---|---|---|
| Create, restore and mount | 104.1 | 106.7 | 156.6 | 10.5 | 18.9 |
| Run the command | 104.8 | 108.7 | 157.2 | 0.11 | 4.6 |
| Save and publish | 105.2 | 108.9 | 157.4 | 0.83 | 6.2 |

One machine had not finished after 240 s, and the figures lack it.

| The cores, until the 90% mark | Share | CPU time of a job, ms |
|---|---|---|
| Computing: the command | 1% | 19 |
| Computing: `ramvol run` and its mounts | 9% | 128 |
| Computing: the daemons | 9% | 129 |
| Sending: the tunnel's process. A job sent 5.3 MB in 1,518 packets, and opened 10 connections | 7% | 100 |
| Sending, and the rest: the kernel's threads and interrupts | 8% | 112 |
| Withheld by the hosts | 15% | |
| Waiting, almost all of it for the root. Nothing uses a disk | 50% | |

**Jobs waited for the root**, which started 285 of them per second. Its daemon used 3.0 ms for each job, or 85% of a core, with a flat profile that was mostly in user space. Five machines, whose root was not the bottleneck, took 25 s, with 246 ms and 533 packets for a job.

| Why the last ones were last | End, s | Withheld, core-s | Cause |
|---|---|---|---|
| The median machine | 105 | 10 | |
| Machine 11 | Over 240 | About half of its time | A slower machine |
| Machine 7 | 157 | 264 | A slower machine. 11 of its jobs got no answer from a layer of their cache, started without it, and failed |
| Machine 0 | 113 | 64 | More work: it had the root leader |
| Machine 35 | 113 | 231 | A slower machine |

The run was ended during `check`. The 4,571 artifacts that had been read by then were right.

### Attached jobs under faults

`volume --hold --live-readers 2` had all its jobs at work after 103 / 135 / 238 s, again behind the root: a start took 10.6 s at p50. Beside them, all 800 daemons were upgraded in 51 s, the root leader's anchor was killed, a daemon was paused for 12 s, and a machine was destroyed.

| Result | Count |
|---|---|
| Jobs on the 99 surviving machines | 29,700 |
| Refused with `no_space`, because segments of 272 GB were too small for volumes of 2 GiB. The script now uses 288 GB | 419 |
| Failed otherwise: `EIO` after 200 s, on a machine whose host withheld half of its time | 1 |
| Artifacts that were read from another machine; wrong ones | 29,059; 0 |
| Nodes that were suspect during the upgrade, most for less than 0.2 s | 50 |
| Elections by timeout during the upgrade | 0 |

The outages of 0.4.0 did not return. But the two machines that lost over half of their CPU time handed over no leadership, and 300 idle jobs kept 1.6 cores busy and sent 4,400 packets per second.

## The steps

These used the default cache timeout. Each row has all changes until its commit, on other machines, so the rows give no gain of a single change. The entries on
[the root's work](../design/root-job-cost.md), [a job's requests](../design/job-requests.md), [packets](../design/packets-of-a-job.md), [connections](../design/connections-on-demand.md),
[the fixed cost](job-fixed-cost.md) and [requests on busy CPUs](busy-requests.md) have those, as far as they were measured.

| Source | 90% mark, s | `tcp`, s | Root leader, ms per job | All CPU time, ms per job | Packets per job | Failed jobs |
|---|---|---|---|---|---|---|
| `675029fd` | 109 | 9.4 | 3.0 | 488 | 1,518 | 11, and one machine did not finish |
| `c6b9317f`: one round at each end, and a wider window | About 71¹ | 7.2 | 2.3 | 301 | 826 | 0 |
| `98339da6`: fewer connections and wake-ups, and no notices from a saturated leader | 38 | 9.0 | 1.3 | 243 | 648 | 0, and three machines have no result |
| `cc31adac` with `f95b9f14`: mimalloc, and fewer commands and log entries | 38.5² | 9.5 | Not recorded | 238 | 627 | 12 |
| `368e3349`: the root stays through a burst | 35 | 9.9 | 1.1 | 249 | 654 | 53 |

¹ Eight machines began 19 s early, and the time counts from the start of the others. ² The root was handed over after 24 s, and almost no job ended for 4 s.

**The last two steps gained little.** On one machine they cut the leader's time by a third, but here only by a sixth.

## The table after the changes

The source is `368e3349`. **`pipeline` took 35 s, which is 3.5 times the limit of 9.9 s, and misses the target of 20 s.**

| Phase | Half of the machines, s | 90% | Last | One job, p50, s | p99 |
|---|---|---|---|---|---|
| Create, restore and mount | 30.1 | 33.6 | 139 | 2.8 | 7.6 |
| Run the command | 31.7 | 34.4 | 166 | 0.13 | 4.8 |
| Save and publish | 32.0 | 35.0 | 177 | 0.51 | 1.8 |
| `check`, a step of its own | 9.7 | 12.4 | 56 | 1.1 | 2.5 |

| The cores, until the 90% mark | Share | CPU time of a job, ms |
|---|---|---|
| Computing: the command | 4% | 18 |
| Computing: `ramvol run` and its mounts | 15% | 69 |
| Computing: the daemons | 16% | 74 |
| Sending: the tunnel's process. A job sent 4.8 MB in 654 packets, and opened 4.7 connections | 9% | 44 |
| Sending, and the rest: the kernel's threads and interrupts | 10% | 44 |
| Withheld by the hosts | 13% | |
| Waiting, mostly for the root: 2.8 of a job's 3.5 s pass before its command | 32% | |

The shares of the command, of `run` and of the rest are derived from their CPU times.

| Why the last ones were last | End, s | Withheld, core-s | Cause |
|---|---|---|---|
| The median machine | 32 | 18 | |
| Machine 44 | 166 | 376 | A slower machine. All 53 failed jobs were here: reads of their caches' layers timed out |
| Machine 74 | 142 | 296 | A slower machine |
| Machines 72, 62 and 79 | 43 to 47 | 51 to 87 | Slower machines |
| Machine 0 | 38 | 9 | More work: it had the root leader |

The two slowest machines delayed no other's jobs. They handed over their leaderships, and no group had an election by timeout. But their daemons used 90 and 126 s of CPU time, against 22 s on the median machine, and we do not know on what.
`check` read 29,625 artifacts, and all were right. It began before those two machines had finished, so it missed 22 late outputs, and one of them reported no result.

### Twice the load

Next, each machine ran 600 jobs, 76 at a time, on the same keys. That is a closed loop, so it doubles the waiting jobs and not their rate. A timeout ended the collection after 87 s, when 85 machines had finished without a failed job.
Their rate corresponds to about 700 jobs per second in the fleet, or 80% of the first run's. The keys' longer chains of layers may explain a part: a job sent 5.6 MB. The time of the recovery was not measured.

### Attached jobs under faults

The same faults as in the first run, with `--live-readers 2`:

| Source | All jobs at work: half / 90% / last machine, s | Failed jobs on 99 machines | Suspect nodes and elections by timeout in the upgrade | Artifacts read; wrong |
|---|---|---|---|---|
| `98339da6` | 113 / 116 / 158 | **1,544**, before any fault: [new readers overloaded a fixture's replicas](../bugs/new-readers-overload-replicas.md) | 0; 0 | 28,156; 0 |
| `cc31adac` with `f95b9f14` | 58 / 75 / 138 | 0 | 0; 0 | 29,400; 0 |

In the second, the upgrade took 46 s, while the slowest machines were still starting jobs. The lost machine's 300 volumes were readable, but its jobs had not written their last file.
This run was not repeated on `368e3349`. In both runs the root was handed over at the start of the burst, and its new leader suspected up to 206 healthy nodes for a moment. With the later source, it stayed through the burst of `pipeline`.

## Against 0.4.0 on one machine

`edc7ec7` and `68235e7b` ran alternately, three times each, on an otherwise idle virtual machine with EPYC cores. This is **scaled down**: 10 nodes and 300 jobs, 40 at a time, shared 4 CPUs over loopback. Every artifact was right.
The leader's figures are from 1,500 real jobs, 24 at a time, on 11 nodes in network namespaces. At about 150 jobs per second the leader is not busy, so they include its polling, and nothing is batched.

| Figure | 0.4.0 | Now | Target |
|---|---|---|---|
| `volume`: CPU time of `run` and its command, ms | 279, 283, 264 | 174, 192, 181 | 100: **missed** |
| `volume`: all jobs, s | 27.4, 25.4, 23.5 | 16.1, 18.1, 16.7 | |
| `pipeline`: CPU time of `run` and its command, ms | 83, 87, 76 | 60, 69, 72 | |
| `pipeline`: all jobs, s | 9.6, 9.0, 7.7 | 6.3, 7.2, 7.5 | |
| The root leader's CPU time for a job with a cache and an output, ms | 2.59, 2.62, 2.44 | 1.67, 1.72, 1.70 | 0.25 under load: not shown here |
| Its packets for that job | 90, 90, 88 | 68, 65, 65 | |

## What stands in the way

1. **The root leader's thread.** It used 33 s of CPU time for the 30,000 jobs. 20 s need 0.6 ms per job. The same work takes 0.19 ms on a quiet machine, and with driver jobs on these machines it took half as long as beside real jobs.
   So the cost is probably misses in the caches and the TLB, which these machines cannot count. No part exceeds a quarter: reconciliation took 22%, reading the sessions 20%, starting requests 18%, and answering 11%, at `159b839f`.
   Not tried: moving the sessions' decoding and encryption to other threads, or dividing the volumes among several leaders.
2. **The CPU time of a job.** 249 ms on 400 cores, of which the hosts withhold 13%, need 22 s even without any wait. The command and plain TCP need 44 ms.
   Each of the 654 packets costs about 0.13 ms in the tunnel and the kernel, and plain TCP needs only 109. A job's processes and mounts cost 69 ms, with a flat profile.
3. **Machines with half of their CPU time take five times as long, and not twice.** That is unexplained.

## Mistakes

- A timeout ended the first `check`. The next start then failed on the slow machine, whose directory was still in use, and a stale result was taken for a new one.
- The benchmark's TCP server had a backlog of 5, which ended that step early on eight machines. A machine that missed a barrier wrote no result.
- The runs took 320 core-hours, of which those mistakes cost about 40.

## Faults during a burst

**Questions:** does a starved machine still fail its jobs, now that [its link](../bugs/packet-bound-link-collapsed.md) no longer collapses? And do jobs fail if the root leader's anchor is lost in the middle of the burst, when the root is saturated?
One machine has neither such links nor 800 sessions that move at once.

Three steps ran one after the other on one fleet, once each, at `148d4804`. That source waits for all three replicas of a creation again. Plain TCP took 6.3 s, and these hosts withheld only 6 to 9% of the CPU time, so the machines were faster than in the earlier runs.

| Step | Half of the machines, s | 90% | Last | One job, p50, s | p99 | Root leader, ms per job | All CPU time, ms per job | Jobs without their cache |
|---|---|---|---|---|---|---|---|---|
| No fault | 31.0 | 33.6 | 38.7 | 3.6 | 7.5 | 0.90 | 263 | 0 |
| The root leader's anchor is killed after 14 s. A real-time loop takes about 55% of one machine's CPUs | 29.5 | 32.0 | 45.4 | 3.1 | 8.2 | 0.96 | 256 | 1 |
| 76 jobs at a time, instead of 38. That loop still runs | 34.0 | 38.5 | 51.3 | 7.1 | 21.5 | 1.32 | 315 | 3 |

Without a fault the cores computed for 59% of the time up to the 90% mark, served interrupts for 4%, were withheld for 6%, and waited for 30%, mostly for the root. The last machine had the root leader. All 89,996 artifacts were right.

- **The failover** took 1.1 s, failed no job, and made only the killed node suspect.
- **The starved machine** took 1.5 times as long as the median one. A loop in the guest is not the same as a host that withholds time, and no host withheld half of it in this run.
- **Twice the waiting jobs** kept 87% of the throughput, by the 90% mark. The root was handed over once, and had no leader for 1.7 s.
- Two of the four jobs without a cache ran on the root leader's machine, and got no read of their version's metadata within their 10 s. The other two ran on the starved machine, where their clone's attachment lapsed before the mount. The benchmark's command fails without its cache.

## The release candidate

**Questions:** do 30,000 attached jobs still survive an upgrade and the faults, now that delegates have proxies and links are reset? Does the final code keep its time, and how soon is the fleet normal after an overload?
One machine holds neither those mounts nor 800 nodes.

The last run was of `d2ec0c58`, once, on 100 machines. **`pipeline` took 32.3 s, which is 4.7 times the limit of 6.9 s, and misses the target of 20 s.** An earlier run of `c839382b` on other machines took 30.6 s, beside 7.0 s for plain TCP.

| Phase | Half of the machines, s | 90% | Last | One job, p50, s | p99 |
|---|---|---|---|---|---|
| `tmpfs`: the command alone | 1.2 | 1.5 | 2.2 | | |
| `tcp`: the limit | 3.9 | 6.9 | 8.9 | | |
| Create, restore and mount | 29.0 | 31.7 | 33.2 | 2.9 | 4.1 |
| Run the command | 29.1 | 32.0 | 33.9 | 0.08 | 3.1 |
| Save and publish | 29.6 | 32.3 | 34.0 | 0.47 | 0.86 |

| The cores, until the 90% mark | Share | CPU time of a job, ms |
|---|---|---|
| Computing: the command, `ramvol run` and its mounts | 19% | 72, of which the command has 16 |
| Computing: the daemons | 14% | 56, of which the root leader has 0.71 |
| Sending: the tunnel's process. A job sent 4.8 MB in 520 packets, and opened 3.9 connections | 9% | 34 |
| The rest: the kernel's threads and interrupts | 11% | 46 |
| Withheld by the hosts | 4% | |
| Waiting, mostly for the root: 2.9 of a job's 3.6 s pass before its command. Nothing uses a disk | 44% | |

The first and fourth shares are derived from their CPU times. The tail is 1.8 s. The last two machines needed half as much CPU time again for the same jobs, and the third had the root leader.
The root leader's thread still stands in the way. Its [rounds of grants](../../docs/design/root-recovery.md) show no cost at this load, within the differences between machines. No job failed or started cold, and all 30,000 artifacts were right.

### Twice the waiting jobs

Next, each machine ran 600 jobs, 76 at a time. That is a closed loop, so it doubles the waiting jobs, and **not their rate**. Beside them, 300 attached jobs appended a line each second, and one probe job started each second.

| Figure | Result |
|---|---|
| Half, 90% and all of the machines had finished | 68.7, 70.0 and 102.7 s. The last machine needed 2.5 times the median's CPU time for its jobs |
| Throughput, by the 90% mark | 92% of the step before it |
| Failed jobs; failed attached jobs; wrong artifacts of 60,000 | 0; 0; 0. Six jobs warned that their cache had delayed them |
| The probe job | 0.1 s before, 5 to 9 s during the load, and up to 14.6 s around the one handover of the root. It took 0.2 s again at the 90% mark |

### Attached jobs under faults, again

The faults were as before, but all eight daemons of one machine were paused.

| Source | All jobs at work: half / 90% / last machine, s | Failed jobs on 99 machines | The upgrade: seconds; suspect nodes; elections by timeout | Artifacts read; wrong |
|---|---|---|---|---|
| `4a1d4e0f` | 59 / 86 / 136 | 0 | 46; **1**; **5** | 29,400; 0 |
| `d2ec0c58` | 53 / 71 / 115 | 0 | 44; 0; 0 | 29,400; 0 |

In the first run, that node's host withheld 70 to 90% of its machine's CPU time just then. In both, the 300 volumes that the lost machine would have checked were not read.
