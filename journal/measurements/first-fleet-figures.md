# The fleet's figures before flow control by credits

These tables were the documentation's until [C6](separate-machines.md#c6-whole-jobs-through-every-fault) replaced them. They are from
`76258c2` and the commits that they name, all before the release `049eba2`. [Separate machines](separate-machines.md) has the bugs that those runs found.

## Separate machines (C4)

**Latency is met, and throughput per machine is met in two rounds of three. At the peak load, rolling upgrades cause no election, expiry,
rebuild or error. The stall of a daemon restart is missed, jobs can fail to start while the root fails over, and an upgrade
causes elections on a link that is too slow for its load.**

Each virtual machine has 4 AMD EPYC cores, 16 GiB, Linux 6.18 or 7.3, and 10 nodes in one failure domain. TLS is on.
The network is a tunnel that uses the machines' own cores, with an MTU of 60,000 bytes. The machines share hosts
with others, and their speeds differ tenfold. The source is that of `76258c2`, unless a row names another; those from
`4f1a0c0` to `fcf877c` differ by three bug fixes.

### Scaling

To cancel the hardware's differences, each machine is in three clusters, of 10, 30 and 100 machines, which take
turns for three rounds. All clusters of one size run at once. Every machine writes to 20 volumes that its own nodes lead:

```sh
ramvol bench --volume "$first" --overwrite --working-set 256KiB --duration 2s          # Latency
load="$volumes --overwrite --zipf 0 --no-prefill --no-read-back --duration 10s --series 250ms --json"
ramvol bench $load --working-set 1MiB --depth 512
ramvol bench $load --working-set 2MiB --depth 32 --size mix
```

The round trip is a TCP exchange of 4 KiB with the volume's nearer follower, just before and after. The link rate
is what a machine sends to four others while all do so. Latencies are medians over the machines, and rates are means.
Throughput is from separate rounds at `fcf877c`, and counts the same 5 s on all machines.

| Machines in a cluster | Round trip, ms | Link, MB/s | 4 KiB write p50, in round trips | 4 KiB writes per machine, thousand/s | Mix per machine, MB/s |
|---|---|---|---|---|---|
| 10 | 1.9 / 1.6 / 2.8 | 288 / 286 / 269 | 1.08 / 1.19 / 1.11 | 19.8 / 19.1 / 17.5 | 97 / 96 / 95 |
| 30, on 90 of the machines | 2.0 / 1.6 / 3.0 | 274 / 292 / 218 | 1.06 / 1.19 / 1.25 | 14.5 / 17.8 / 17.0 | 99 / 96 / 98 |
| 100 | 1.7 / 1.6 / 2.0 | 283 / 336 / 314 | 1.10 / 1.14 / 1.02 | **12.3** / 17.9 / 18.3 | **49** / 89 / 96 |

In the last two rounds, 100 machines are between 7% slower and 5% faster per machine than ten. In the first they are 38 and 49%
slower, because most clients were still attaching. **Attaching is slow while the root leader's machine is saturated**: a client's
20 volumes took a median of 3 to 10 s with 100 machines, against 0.3 to 0.6 s with ten. Late clients also overlapped the next run, and 38 that
found their volumes still attached are left out. No write failed, but one in seven runs of the mix had a stall of 2 to 4 s.

### Cost of TLS

Clusters of ten machines, with and without `tls = "never"`, alternately on the same 94 to 99 machines. The runs last 4 s.

| | TLS | No TLS |
|---|---|---|
| Round trip, ms | 1.9 / 1.6 / 2.8 | 1.7 / 1.5 / 2.4 |
| 4 KiB write p50, in round trips | 1.08 / 1.19 / 1.11 | 1.10 / 1.14 / 1.10 |
| 4 KiB writes per machine, thousand/s | 24.2 / 21.0 / 22.1 | 23.7 / 21.7 / 23.9 |
| Busy cores of a machine meanwhile, with the tunnel | 3.2 / 3.1 / 3.2 | 3.0 / 2.9 / 3.0 |
| Mix per machine, MB/s | 155 / 111 / 158 | 131 / 111 / 153 |
| Busy cores | 3.1 / 2.9 / 3.1 | 2.8 / 2.7 / 2.9 |

### Faults on 100 machines

There are 1,000 nodes and 30,000 attached volumes that each hold 64 KiB. A machine's writers have half of their
leaders on it, and half on the next machine. Every machine also repeats a job on a default mount (`tar -x`, a
git commit, a compiler, a rename), which the next machine verifies.

```sh
ramvol bench --near "$nodes" --volumes 300 --volume-size 2GiB --working-set 64KiB --zipf 0 \
  --rate 5000 --read-ratio 0.5 --duration 3m --series 500ms --per-volume --json
```

All machines start at once, and have their volumes created, attached and filled within 24 s. No job failed in that
[burst](../../docs/operations.md#bursts-of-requests). The load is then the peak of 250,000 writes per second, and as many reads. It keeps a
typical machine 95% busy, and raises the round trip to 8 to 13 ms. An operation takes 11 to 15 ms at p50 and 36 to 49 ms at p99,
and a typical machine's slowest takes 0.1 s. Elections and rebuilds are counted by comparing `ramvol volume list --json`
before and after. Each row is one run. No read was wrong.

| R4: `ramvol scenario upgrade` | Took | Slowest operation: typical machine, worst | Elections | Expiries | Rebuilds | Failed operations; jobs |
|---|---|---|---|---|---|---|
| `--duration 1m`, at `4f1a0c0` | 67 s | 0.48 s, 3.3 s | 0 | 0 | 0 | 0 of 67 million; 0 of 1,417 |
| `--duration 10m`, at `d11b35d` | 601 s | 0.28 s, 8.0 s | 0¹ | 0 | 0¹ | 0 of 326 million; 0 of 5,655 |
| `--duration 1m` with one slow link, at `fcf877c` | 66 s | 0.35 s, 61 s | **4** | 0 | 0 | 0 of 68 million; 0 of 1,598 |

¹ Two machines were lost, unplanned, in the upgrade's last minute. That caused 590 elections and 1,809 rebuilds, each of
a leader or replica on those two, so the command itself reported a failure. Their clients' results were lost with them.

The slow link was capped to 220 Mbit/s, where its machine needed 259. The four leaders were on that machine, and its load generator and its
neighbour's queued for up to a minute. On a slower link, attachments expire too.

In the next table, no volume that kept its majority had an error.

| Row | Fault | Slowest operation | Elections | Rebuilds | Target met |
|---|---|---|---|---|---|
| R1 | SIGKILL of one daemon, ten times | 109 to 231 ms, and once 691 ms | 0 | 0 | **no**: 50 ms and 8 round trips are 122 ms |
| R1 | Of a machine's 10 daemons | 0.5 s | 0 | 0 | **no** |
| R1 | Of all 1,000 at once | 1.6 s | 0 | 0 | **no** |
| R2 | SIGKILL of an anchor | 180 ms | Its 30 | 90 | yes |
| R3, R5 | A daemon pauses for 12 s | 1.5 s | Its 30 | 0 | yes |
| R5 | The root leader does | 1.6 s; 2.1 s on the new root leader's machine | Its 30, and the root's | 0 | For attached volumes. **Eight jobs failed to start** |
| R5 | 50 daemons do | 1.7 s | 1,476 | 0 | yes; 120 volumes and one job had no majority, and explicit errors |
| R3 | A machine is destroyed | 1.5 s | 150 | 747, within 25 s | yes |
| R3 | Ten machines are cut off for 30 s | 1.7 s | 2,855 | 3,074 | yes; their clients, and 248 volumes of others with a majority there, had explicit errors |

All volumes were healthy 14 s after the partition. After the root leader's pause, its successor answered many clients only
after about 9 s, while 1,000 nodes reconnected to its busy machine. The eight jobs got `unknown_outcome`.

With the root leader's machine capped to 100 Mbit/s, **a burst of 30,000 creations failed for 42 of 100 clients**, and healthy
nodes were declared dead. None of 193 jobs failed. That is from ten machines with 300 nodes, at `26c6ede`.

### Histories

The [history checker](../../docs/history-checker.md#on-separate-machines) had the fault times, so every rule applied. The clients use
the API, NBD, and mounts with and without `--write-back`.

| Machines | Faults | Operations | Takeovers; the longest | Violations |
|---|---|---|---|---|
| 100, with clients on 8 | Both upgrades in one minute, and all of the last table | 1,001,838 | 182; 9.8 s | None |
| 7 of 2 cores, at `fcf877c` | 9 partitions, up to 15% loss, a capped link, 5 power losses, 3 pauses, 76 daemon kills, 241 clock steps | 2,924,797 | 153; 9.6 s | None |

The history of the upgrade in ten minutes could not be checked, because one of the lost machines had recorded a part of it.

## Rolling upgrade (R4)

This section and the next are from one virtual machine with 32 AMD EPYC cores, over loopback: 800 real nodes, and
30,000 attached volumes that each hold 16 KiB. Each row is one run. **Idle** is the machine and the commit of C1.
In **busy** rows compilers and other work shared the machine, so only their counts matter. Those without a commit are from earlier versions.

```sh
ramvol cluster up --dir fleet --nodes 800 --racks 40 --segment-size 265GiB
export RAMVOL_CONFIG=fleet/client.toml
load="--volumes 30000 --volume-size 2GiB --working-set 16KiB --threads 4"
ramvol scenario upgrade $load --write-rate 20000 --daemon build/bin/ramvold --duration 1m
```

No run had an election, expiry, rebuild, error or wrong read. Afterwards all 30,000 root records agreed with
their groups, and the replicas of every volume were equal. An upgrade affects every volume.

| Machine | `--duration` | Writes, and as many reads, per second | Took | Write p99: before, during | Longest stall: before, during |
|---|---|---|---|---|---|
| Idle | 1 min | 20,000 | 63 s | 8.4 ms, 43 ms | 35 ms, 0.31 s |
| Busy | 10 min, at `2eaa9b6` | 5,000 | 604 s | 0.56 s, 1.1 s | 0.86 s, 3.3 s |
| Busy | 1 min, with `--job-rate 200` | 50,000 offered and 45,700 completed: overload | 72 s | 3.2 s, 4.4 s | 3.4 s, 9.0 s |

A daemon that needs more than about 2 s to [restart and reconnect](../../docs/warm-restart.md) loses its leaderships.

## Pauses (R5)

```sh
ramvol scenario pause $load --write-rate 20000 --readers 1 --percent 5 --measure-renewals 10s --baseline 5s
ramvol scenario pause $load --write-rate 5000 --readers 1
ramvol scenario pause $load --write-rate 5000 --root-leader --measure-renewals 10s
```

The daemons pause for 12 s, together with up to eight writers of volumes that they lead. No run had a stale
read or write, a rebuild, or a disagreement between the root and a group. No volume that kept its majority had
an error or lost its attachment, and no unaffected volume had an election.

| Machine | Paused | Affected volumes | Their longest stall | Their elections | Volumes without a majority | A successor writes after |
|---|---|---|---|---|---|---|
| Idle | 40 daemons at random | 4,038 | 1.6 s | 1,361 | 226; all lost their attachments, with explicit errors | 9.5 s |
| Busy | The leader of the busiest volume | 110 | 1.2 s | 37 | 0 | 9.5 s |
| Busy | The root leader | 114 | 1.3 s | 37, and one of the root group | 0 | 9.5 s |

## Anchor loss on ten machines (R6)

Ten machines like those above, at `d11b35d`, with 8 cores, 32 GiB and one node each. The round trip is 1.2 to 3.3 ms,
and one connection carries 40 to 246 MB/s, with a median of 78. Nine machines run this, with a volume size that
fills the cluster to 85.9%, and the tenth anchor is killed. Each row is one run.

```sh
ramvol scenario anchor-loss --external --volumes 28 --volume-size "$size" --working-set 0 --threads 4 \
  --hot-readers 0 --write-rate 1000 --baseline 20s --start-at "$start" --json
```

No run had an error, expiry, wrong read or overflow, or a copy pass before the loss. The survivors ended 95.4% full.
A rebuild takes about 4 s, and 1 s for each GB, which is the rate of the nine sources' links.

| Segment | Rebuilt | Seconds after detection | Write p99, ms: before the loss, until detection, in the rebuild, after it |
|---|---|---|---|
| 6 GiB | 5.2 GB | 9.1 | 18.5, 13.7, 23.5, 14.9 |
| 12 GiB | 10.4 GB | 14.3 | 9.1, 10.6, 22.8, 10.9 |
| 24 GiB | 20.9 GB | 25.1 | 11.3, 12.5, 24.5, 11.3 |

The p99 is 1.3, **2.5 and 2.2** times its earlier value, against a target of 2.
