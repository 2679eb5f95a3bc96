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

### Mistakes

A timeout ended the first `check`. The next start then failed on the slow machine, whose directory was still in use, and a stale result was taken for a new one. Those cost about 35 of the 115 core-hours.
