# Scale of 0.2.0

This was `docs/scale.md` until version 0.4.0. Its figures are of 0.2.0 or earlier commits, unless a row says otherwise. [That page](../../docs/scale.md) has the current ones.

These are the figures for a fleet: 800 to 1,000 nodes, 30,000 write attachments and 250,000 writes per second,
and the faults that such a fleet meets every week. [Performance](performance-0.2.md) has those of one group
of nodes. [Fleet runs](../../docs/fleet-runs.md) and [scenarios](../../docs/scenarios.md) define the commands and their counts.

| Row | Work | Target | Met |
|---|---|---|---|
| [C1](#peak-load-c1-c2) | That fleet on one machine, with writes of 4 KiB | A p99 of 10 ms | No |
| [C2](#peak-load-c1-c2) | A tenth of it, with the *mix*: 4 KiB to 1 MiB, log-uniform | A p99 of 5 ms | No |
| [C3](#cost-of-a-node-c3) | One node without load | 0.5% of a core, or 1% with attachments; 3% of RAM beyond the pages | Partly |
| [C4](#throughput-per-machine-c4) | 100 machines against ten | A write p50 of 1.3 round trips; throughput per machine within 15% | Mostly, before `049eba2` |
| [C5](#simulated-fleet-c5) | 1,000 simulated nodes | R4 to R9 hold; the load per node does not grow with the fleet | Except R7 during an upgrade |
| [C6](#whole-jobs-on-100-machines-c6) | That fleet on 100 machines, with whole jobs, through R4 to R9 | No job fails, and no history has a violation | No |

| Fault | Target |
|---|---|
| R4: a rolling upgrade in ten minutes, and in one | No election, expiry, rebuild or error |
| R5: daemons and writers pause for 12 s | No stale read or write, and no rebuild; a successor writes within 10 s |
| [R6](#anchor-loss-r6): anchors are lost, with the others 85% full | 225 GB rebuilt within 10 s of detection, at twice the foreground p99 at most; no segment overflows |
| R7: a machine's link is capped to a quarter of its load for 60 s | No election, expiry, rebuild or error; the link stays 80% used; other volumes keep their p99 within twice its value |
| R8: the root leader is killed or paused at 200 creations per second, or in a burst of 30,000 | No failed job; at 200 per second, none starts over 3 s late |
| R9: one pair of machines is cut | No error, expiry or repeated election; a stall of at most 3 s |

## Whole jobs on 100 machines (C6)

**C6 is missed. The fleet carries its peak load and 3,545 whole jobs through a ten-minute upgrade without an error, but that upgrade had 4 elections.
200 job starts per second overload the root leader's machine, and a capped link causes elections.** No read was wrong.

This is one [fleet run](../../docs/fleet-runs.md) of `5d2d11f`, with TLS. [The journal](separate-machines.md#c6-whole-jobs-through-every-fault) has every run, including two that collapsed.

```sh
sudo bench/fleet.py run --hosts "$hosts" --host-index "$index" --secret-file secret --start-at "$start" --output "$output" \
  --plan start:35,fill:60,attach:30,steady:30,upgrade:608,pause:25,cut:30,steady:5,starts:15,starts+pause-root:25,starts+kill-root:15,steady:30,cap:60,steady:25,lose:50
```

| Set-up | |
|---|---|
| Machines | 100 virtual machines with 4 AMD EPYC cores, 16 GiB and Linux 7.3, whose speeds differ. A typical one is 81% busy |
| Network | A tunnel on the same cores, which takes about 1.2 of them. Its round trip under this load is tens of milliseconds |
| Nodes | 1,000, **scaled down** to segments of 512 MiB. The lost machine's cells hold real pages to 85.9% |
| Load | 30,000 attached volumes of 64 KiB; 250,000 writes and 25,000 reads of 4 KiB per second; a whole job on every machine. Creating and attaching the volumes took 69 s, and ended 9 s into the upgrade |
| Unplanned | From the end of the upgrade, one machine lost about 40% of its CPU time to its host, and 80 s later a second one did. Their clients' queues grew to minutes |

| Phase | Writes/s | Write p50, p99, ms | Failed operations | Elections; forbidden | Rebuilds | Whole jobs; failed | Their p50, p99, s |
|---|---|---|---|---|---|---|---|
| R4: upgrade, 608 s | 248,500 | 16, 58 | 0 | 4; **4** | 0 | 3,545; 0 | 15.5, 36.9 |
| R5: 30 daemons pause | 245,500 | 20, 72 | **5,602** | 1,074; 0 | 0 | 218; 0 | 18.0, 48.2 |
| R9: a cut pair | 245,000 | 17, 66 | 7,797¹ | 0 | 0 | 270; 0 | 17.1, 40.7 |
| 200 short jobs per second | 239,100 | 17, 79 | 3,667¹ | 0 | 0 | 113; 0 | 20.6, 85.9 |
| R8: the same, and the root leader pauses | 241,600 | 17, 82 | **30,561** | 34, and the root's; 0 | 0 | 164; **54** | 27.8, 85.9 |
| R8: the same, and its successor is killed | 217,900 | 40, 2,022 | **10,564** | 20, and the root's; 0 | 0 | 158; **58** | 40.1, 85.9 |
| The 30 s after that | 256,800 | 19, 82 | **75,441** | 82; **82** | 55 | 239; **71** | 23.0, 97.5 |
| R7: a capped link | 239,100 | 17, 66 | **87,221** | 6; **6** | 0 | 418; **1** | 17.1, 76.1 |
| R6: a lost machine | 238,400 | 18, 76 | 61,302¹ | 232; 0 | 1,022 | 369; **3** | 16.4, 53.3 |

¹ An expired attachment fails all its later operations, so each row includes those of the earlier rows. In all, 162 of the load's volumes had an error, apart from the lost machine's own.

| Fault | Finding |
|---|---|
| R4 | The elections came 3 s after the root leader's own restart. A typical machine's slowest operation took 0.9 s, a tenth of the machines had one of 9 s or more, and the slowest took 44 s |
| R5 | About 28 attachments expired. Most had one replica paused, and another on the machine that lacked CPU time |
| R8 | The root was overloaded before any fault: a short job took 19 s to start at p50. **9,349 of 11,000 failed.** It recovered by itself once they stopped |
| R7 | The link's receiving direction stayed fully used, and machines in other cells kept their p99 of 64 ms. On ten machines with 22 ms of added round trip, a cap during an upgrade and a cap of the root leader held no election, but about 90 attachments expired |
| R6 | The machine was cut off for good, not powered off. The three failed jobs ran on the two machines that lacked CPU time |

The [history](../../docs/history-checker.md#on-separate-machines) has 1,121,918 operations from five machines, through the API, NBD and mounts in all four modes, with 16,000 to 23,000 of
each mode's writers. **It violates no rule about data.** It has 62 violations of the rules about time and errors: one takeover of 10.3 s among the upgrade's 778,000 operations,
and after the upgrade 10 late takeovers, 24 operations of over 10 s and 27 errors.

## Peak load (C1, C2)

The figure is the highest rate at which the p99 held for five minutes, with Zipf traffic. **Both rows are missed, and
neither is better than at `049eba2`.** [The journal](fleet-cpu.md#the-rate-at-which-the-p99-holds) has the profiles and the attempts.

These are from otherwise idle virtual machines with 32 AMD EPYC cores (family 25), 125 GiB and Linux 6.18. The nodes use TCP over
loopback, without TLS. Memory was touched once beforehand, because a first touch faults in the hypervisor. Each cell is one run, and no run had
an error, wrong read, election, expiry or rebuild.

```sh
# C1. The clients get 4 CPUs, and each quarter of the cells gets 7. The first volume assigns the cells.
taskset -c 4-31 ramvol cluster up --dir fleet --nodes 800 --racks 10
export RAMVOL_CONFIG=fleet/client.toml
ramvol volume create first --size 1MiB
ramvol node list --json |
  jq -r '.[] | (4 + .cell % 4 * 7) as $cpu | "\($cpu)-\($cpu + 6) \(.daemon_pid)"' | xargs -L1 taskset -pc
taskset -c 0-3 ramvol scenario peak --volumes 30000 --volume-size 1MiB --working-set 384KiB \
  --hot-readers 0 --job-rate 200 --threads 4 --write-rate "$rate" --duration 5m

# C2, on a cluster with --nodes 80 and without taskset.
ramvol scenario peak --volumes 3000 --volume-size 4MiB --working-set 0 --size mix --hot-readers 0 \
  --job-rate 20 --max-in-flight 128 --threads 8 --write-rate "$rate" --duration 5m
```

| Writes per second, and their p99 | C1: 800 nodes, 30,000 attachments, 33 GiB | C2: 80 nodes, 3,000 attachments, 35 GiB |
|---|---|---|
| Target | 250,000 at 10 ms | 25,000 at 5 ms |
| **Held, at `f892fbd`** | **40,000** at 4.4 ms | **6,000** at 4.6 ms |
| Not held, at `a6fba7a`, on another machine | 80,000 at 13.4 ms | 12,000 at 5.8 ms |
| Held at `049eba2` | 60,000 at 3.9 ms | 12,000 at 4.4 ms |

The rates that held were chosen from a `--ramp` with steps of 4 s, whose p99 is higher, so they are lower bounds. Those runs of `f892fbd` precede
a fix that removed 10 to 15% of the wake-ups. Most of C1's p99 is the wait of 800 daemons for 28 CPUs, which nodes on their own machines do not have.

**An overload of writes caused no election, even with each cell of 33 daemons on a single core.** Scaled down to 198 nodes on a shared machine,
with 130,000 writes per second offered, three runs had no election, expiry or error. A daemon that gets no CPU
time for a second does lose its leaderships, because its followers cannot tell that from a pause. One run had 6 elections
while the hypervisor withheld CPU time. Give each daemon the [core that it may need](../../docs/sizing.md).

## Cost of a node (C3)

CPU time is that of the anchor and the daemon, as a share of one core. The commit is `76258c2`, the type of machine is that of C1, and each row is one run.

| Node | Cost | Target | Met | Cluster |
|---|---|---|---|---|
| No replica | 0.10% | 0.5% | yes | 800 nodes in 40 racks, with segments of 265 GiB |
| 113 replicas, no attachment | 0.60% | 0.5% | **no** | The same with 30,000 volumes, in the phase `detached` of `scenario pause --measure-renewals` |
| 113 replicas, and 38 write attachments that renew | 0.88% | 1% | at half the rate | That of C1, with 800 nodes and a renewal every 2.5 s. Not measured at 1.25 s |
| The same, and 38 read attachments | 1.33% | | | The same, in the phase `renewing` |
| 38 attachments, and 190 writes of the mix per second | 16% | | | That of C2 |
| The same with 280 writes per second, on a saturated machine | 34% | | | That of C2 |
| RAM beyond 8 GiB of full volumes | 3.1% | 3% | **no** | 3 nodes with segments of 265 GiB |
| RAM beyond 24 GiB | 1.5% | 3% | yes | The same |

```sh
ramvol scenario peak --volumes 30000 --volume-size 1MiB --working-set 64KiB --zipf 0 --hot-readers 0 --job-rate 0 \
  --write-rate 1 --threads 4 --duration 15s
ramvol bench --volumes 4 --volume-size 2GiB --threads 2 --rate 313 --size mix      # RAM, on 3 nodes; and 12 volumes
```

The RAM beyond the volumes' bytes is 0.8% for indexes and logs, about 13 MiB of heaps and page tables, and 145 to 176 MiB of
other segment pages at either size. Those include what was [populated ahead](../design/huge-pages.md#keeping-ahead) of the prefill.
It is the allocated size of the segment's memfd, plus `RssAnon` and `VmPTE`, during the writes.
A segment keeps the pages that its logs have once used, which are at most [5% of it and 4 GiB](../../docs/architecture.md#bounds-on-memory).

## Throughput per machine (C4)

These are from `76258c2` and `fcf877c`, before flow control by credits, on machines like those of C6 without other load.
[The journal](first-fleet-figures.md#scaling) has the method. Each cell has three rounds.

| Machines in a cluster | 4 KiB write p50, in round trips | 4 KiB writes per machine, thousand/s | Mix per machine, MB/s |
|---|---|---|---|
| 10 | 1.08 / 1.19 / 1.11 | 19.8 / 19.1 / 17.5 | 97 / 96 / 95 |
| 100 | 1.10 / 1.14 / 1.02 | **12.3** / 17.9 / 18.3 | **49** / 89 / 96 |

In the first round most clients of the 100 machines were still attaching.

## Simulated fleet (C5)

**Every figure in this section and the next is simulated.** The [simulator](../../docs/testing.md#the-simulated-fleet) runs
the production root, daemons and clients. It charges no time for computation or handshakes, so it shows counts, timeouts
and the use of links, and not the overload of C6.

```sh
make fleet-sim FLEET_OPTIONS="cap-node cut-pair"  # 3 to 16 minutes each, and 6.5 GiB; upgrade-10min takes 70 minutes
make fleet-sim FLEET_OPTIONS="--nodes 100 --volumes 4000 steady lose-node"
```

| Set-up | |
|---|---|
| Fleet | 1,000 nodes in 25 racks, 85% full with 40,000 attached volumes of 2 GB. Seed 1, at `1147925`; `upgrade-10min` at `b75b105` |
| Network | 1 GB/s for each node in each direction; a round trip of 0.2 ms; no limit between racks. A capped link has a queue of 50 ms, and TCP's losses |
| Load | 4,000 writes and 4,000 reads of 4 KiB per second, which is 1% of the peak, and up to 10 of each per second on every affected volume. 200 creations and deletions per second |

In every scenario all histories are linearizable, no segment overflows, and the root's records agree with
the groups afterwards. No unaffected volume has an election or a rebuild. No operation fails and no attachment lapses, unless
the writer or a majority was paused.

| Row | Scenario | Affected volumes | Slowest operation | Elections | Rebuilds | Other |
|---|---|---|---|---|---|---|
| R4 | `upgrade-10min` | 40,000 | 31 ms | 0 | 0 | A restart takes 30 ms |
| R4 | `upgrade-1min` | 40,000 | 32 ms | 0 | 0 | Takes 61 s |
| R5 | `pause-daemon`, for 12 s | 120 | 1.3 s | 40 | 0 | |
| R5 | `pause-both`: also its writers | 120 | 0.23 s | 40 | 0 | Successors write after 9.5 s; all 40 stale writes are refused |
| R5 | `pause-5-percent` | 5,700 | 1.5 s | 1,889 | 0 | 297 volumes have no majority during the pause, and accept a new writer at most 2.4 s after it |
| R6 | `lose-node`, by power loss | 120 | 1.3 s | 40 | 120 | 242 GB in 10.4 s, at 1.9 times the p99 |
| R7 | `cap-node`, to 1.3 MB/s | 172 | 19 s | 0 | 0 | The link is 80% used; the others' p99 is unchanged |
| R7 | `cap-root`, to 1.7 MB/s | 151 | 13 s | 0 | 0 | 88% used. Creations and deletions wait up to 59 s, so the fleet fills, and refuses 10,140 creations with `no_space` |
| R7 | `cap-upgrade`, scaled down to 100 nodes, in version 0.4.0 | 4,000 | 43 s | 0 | 0 | Seeds 1 to 6. On 40 nodes, no operation fails in 60 seeds, but **4 of them have an election** |
| R8 | `pause-root` | 120 | 1.3 s | 40 | 0 | The slowest creation takes 1.0 s |
| R8 | `lose-root`, by SIGKILL | 120 | 2.1 ms | 40 | 120 | The slowest creation takes 45 ms |
| R8 | `burst-pause-root`, `burst-lose-root` | 120 | 1.3 s, 2.4 ms | 40 | 0, 120 | All 30,000 creations succeed, within 1.2 s and 0.12 s |
| R9 | `cut-pair`, `cut-root` | 214, 185 | 4.5 ms, 0.23 s | 0 | 0 | |

`lose-rack` has not run at this size since before `049eba2`, when it rebuilt 9,677 GB in 18.8 s. On 100 nodes it rebuilds 968 GB in 17.5 s, at `555f410`.

### Load per node

The root's total load is proportional to the nodes. One of its frames per node and second is the heartbeat.
The others, and all of its log entries, are for creations and deletions.

| Nodes, each with 40 volumes | 100 | 300 | 1,000 |
|---|---|---|---|
| Frames that a node sends per second | 743 | 743 | 743 |
| Connections of a node to other nodes: median, maximum | 65, 67 | 65, 67 | 65, 67 |
| Frames that the root leader receives, per node and second | 3.0 | 3.0 | 3.0 |
| Root log entries, per node and second | 0.98 | 0.96 | 0.94 |

### Rebuild time

This section and the next are from before `049eba2`. One node of 800 with 30,000 volumes holds 225 GB. It is rebuilt in **9.9 s** at 1 GB/s, after the 20 s in which it is
declared dead. A rebuild stays within its cell, so this table is from one cell of 33 nodes, with three seeds each.

| Link rate | 56 GB | 113 GB | 225 GB | 451 GB | p99 of the affected volumes at 225 GB; 0.8 ms before | 10 s and twice the p99 |
|---|---|---|---|---|---|---|
| 1 GB/s | 2.5-2.7 s | 4.8-5.0 s | 9.4-9.6 s | 18.6-18.8 s | 1.45-1.57 ms | Met, narrowly |
| 10 Gbit/s | | | 8.1-8.2 s | | 1.3 ms | Met |
| 25 Gbit/s | | | 5.7-5.8 s | | 0.85 ms | Met |

Beside these small writes each copy has 112 KiB in flight, so on fast links the round trip decides the time.

## Cells against random placement

800 nodes in 20 racks, with 30,000 volumes. Random placement is `--cell-size 800`.
[The journal](../design/placement.md) says why cells are the default, and [sizing](../../docs/sizing.md#rate-of-majority-loss) has the
model behind the last two rows.

| | Cells of 33 | Random |
|---|---|---|
| Rebuild of one node's 225 GB | 9.9 s | 6.7 s |
| Connections of a node to other nodes: median, maximum | 32, 35 | 139, 150 |
| Chance that the loss of two random nodes takes a majority | 3.9% | 24% |
| Volumes that are then lost | 7.2 | 1.2 |
| Years between such incidents, calculated for 2 losses per node and year | 10 | 1.9 |
| Volumes lost per year, likewise | 0.7 | 0.6 |

## Anchor loss (R6)

**No run had an error, expiry, wrong read or overflow. The rate of 1 GB/s per source is missed, and the p99 often is.**

The machine of C1, at `76258c2`, with 3,750 writes of the mix per second. The survivors end 94% full. This is
scaled down: a real node holds 225 GB. Each row is one run. The rack has `--nodes 36 --racks 12` and `--domain rack-1`.

```sh
ramvol cluster up --dir cell --nodes 12 --segment-size 4GiB
ramvol scenario anchor-loss --config cell/client.toml --fill 85 --volume-size 64MiB --size mix --write-rate 3750 \
  --reads-per-write 0 --hot-readers 0 --threads 4 --baseline 4s --recovery 1s
```

| Loss | Rebuilt | Seconds after detection | GB/s per source | Write p99 before and in the rebuild, ms: fleet; affected volumes | Their longest stall |
|---|---|---|---|---|---|
| 1 of 12 nodes of 4 GiB | 3.5 GB | 0.85 | 0.37 | 2.5, 6.2; 2.5, 12.3 | 71 ms |
| The same | 3.5 GB | 0.85 | 0.37 | 2.7, 4.7; 2.6, 5.7 | 6 ms |
| The same | 3.5 GB | 0.73 | 0.43 | 2.9, 6.8; 2.9, 9.2 | 26 ms |
| A rack: 3 of 36 of 2.5 GiB | 6.5 GB | 0.86 | 0.23 | 3.6, 14.3; 3.6, 15.9 | 27 ms |

The affected volumes' p99 rises 2.2 to 4.8 times, against a target of 2. For the rack, "before" is the time until detection: in
the 4 s before the loss the nodes still used 22 cores after the fill, and the p99 was 12.6 ms.
[The journal](copy-speed.md) has the profile and the attempts.
