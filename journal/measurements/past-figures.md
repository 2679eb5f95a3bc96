# Past figures of blocks, faults and the peak load

These were in the documentation until the code of `a6fba7a` was measured.

## Blocks

The figures of this and the next section are of commit `4f1a0c0`, with default settings. The plots are of `76258c2`,
which adds two fixes to Raft. All processes ran on 16 of the 32 virtual CPUs
of an otherwise idle AMD EPYC (family 25) VM with 125 GiB and Linux 6.18. Unless a table says otherwise, they used
loopback, with no TLS and no added delay. No run had an error or a wrong read.

```sh
sudo make bench BENCH_OPTIONS="--with ceph"    # The tables
sudo bench/plot.py                             # The plots, about 3 minutes
```

A cell is the median and the range of three runs. **Ratio** is how many times better ramvol's median is than the
peer's. **Limit** is the median of the same work without replication (nbdkit) or without consensus (the probe).
**Baseline** is the [first working commit](baseline.md). The tables ran as three commands with
`--runs 1`, alternating with `--rows S4,S5,S6 --runs 1 --no-peers` in the baseline's checkout.
Other VMs share the host, so differences within the ranges mean nothing. During the first two runs the host withheld 53 and 34 s
of CPU time, against 2 s during the third. That widens the ranges of ramvol and of the peers.

Every write is acknowledged by two of three replicas, in Valkey too. The mix is 4 KiB to 1 MiB.
† marks a row in which the ratio of at least one single run is on the other side of the target.

| Row | Work | ramvol | Peer | Limit | Ratio | Target | Met | Baseline |
|---|---|---|---|---|---|---|---|---|
| S4 | One 4 KiB write at a time: p50, µs | 23.6 (21.8-31.6) | Valkey 117 (116-120) | 32.5 | 4.96 | 2 | yes | 100 (98-102) |
| S4 | p99, µs | 81 (79-102) | Valkey 245 (220-254) | 69 | 3.01 | 2 | yes | 197 (196-257) |
| S4 | One 1 MiB write at a time: p50, µs | 586 (553-594) | Valkey 1,262 (1,245-1,335) | 639 | 2.15 | 2 | yes | 913 (856-954) |
| S4 | p99, µs | 1,188 (1,016-1,196) | Valkey 2,015 (1,991-2,523) | 967 | 1.70 | 2 | **no**† | 1,417 (1,130-1,466) |
| S5 | Saturated 4 KiB writes: thousand/s | 687 (358-731) | Valkey 292 (290-296) | 2,511 | 2.35 | 3 | **no** | 575 (462-594) |
| S5 | p99, ms | 4.5 (3.6-31.3) | Valkey 9.8 (9.0-10.2) | | 2.16 | 1 | yes† | 8.6 (6.7-10.6) |
| S5 | Saturated mix: thousand/s | 14.7 (14.6-15.8) | Valkey 10.8 (8.5-11.4) | 53.8 | 1.36 | 3 | **no** | 16.0 (15.1-17.1) |
| S5 | p99, ms | 7.3 (6.9-9.5) | Valkey 6.9 (6.6-10.0) | | 0.95 | 1 | **no**† | 7.7 (7.4-9.0) |
| S5 | Saturated 1 MiB writes: GB/s | 2.72 (2.39-2.98) | Valkey 2.17 (1.96-2.23) | 7.87 | 1.25 | 3 | **no** | 2.93 (2.79-3.02) |
| S5 | p99, ms | 6.6 (5.6-8.5) | Valkey 6.8 (6.4-9.6) | | 1.02 | 1 | yes | 6.7 (6.5-6.7) |
| S6 | CPU of all processes per 4 KiB write, µs | 20.8 (19.3-37.4) | Valkey 31.8 (30.4-32.0) | 6.3 | 1.53 | 2 | **no** | 25.5 (24.9-30.0) |
| S6 | Per write of the mix, µs | 689 (657-702) | Valkey 794 (766-874) | 287 | 1.15 | 2 | **no** | 617 (602-653) |
| S7 | Saturated 4 KiB reads of 32 volumes, thousand/s | 1,924 (1,113-2,332) | Valkey 1,089 (706-1,107) | | 1.77 | 2 | **no**† | |
| S7 | The same, on a quiet host | 2,319 (2,250-2,336) | Valkey 1,047 (1,041-1,051) | | 2.21 | 2 | yes | |
| S7 | Of one volume, with 256 readers | 1,856 (1,386-2,249) | Valkey 1,089, on four shards | | 1.70 | 2 | **no**† | |
| S7 | The same, on a quiet host | 1,947 (1,589-2,118) | Valkey 1,047, on four shards | | 1.86 | 2 | **no**† | |
| S8 | fio through NBD: 4 KiB writes, thousand/s | 179 (129-185) | Ceph RBD 21.9 (16.5-25.1) | 117 | 8.16 | 10 | **no** | |
| S8 | 1 MiB writes, GB/s | 1.37 (1.31-2.01) | Ceph RBD 2.03 (1.68-2.22) | 6.02 | 0.68 | 2 | **no** | |

- S4 at 4 KiB uses the better placement of each system: all CPUs for ramvol, one CPU for Valkey and the baseline.
- The saturated mix and 1 MiB rows cannot show a difference of 8% from the baseline, since single runs vary by more. Over 18 and 27 alternating
  runs they are [6% and 4% faster](write-throughput.md#the-suspected-regression).
- S5 at 1 MiB has 8 writes in flight for all three systems. The baseline's own suite has 16, and was changed to 8 for this run.
- S5 at 4 KiB uses Valkey's setting with the highest throughput. With a quarter as many writes in flight, Valkey does
  264,000 per second at a p99 of 2.9 ms.
- S6 also misses its second target, 1.5 times the probe: it takes 3.3 and 2.4 times as much.
- In S7, ramvol's reads are linearizable and Valkey's are not. "On a quiet host" is three further runs of `--rows S7` at `76258c2`,
  on another such VM whose memory had been touched. No other row was repeated.
- The probe is no bound for S4: it has TCP on every hop, and sends to both followers before it reads an answer.
- nbdkit is no bound for S8 at 4 KiB: `ramvol nbd` has a server of its own.

## Job start and faults

The longest stall, in milliseconds.

| Row | Work | ramvol | Errors | Elections per run | Target | Met |
|---|---|---|---|---|---|---|
| S9 | `ramvol run` on a new volume, until the first write returns: p99 | 24.0 (19.0-25.2) | 0 | | 50 | yes |
| R1 | SIGKILL of the leader's daemon, with 1 GiB stored | 10.6 (10.3-10.7) | 0 | 0 | 50 | yes |
| R1 | Of a follower's daemon | 2.5 (1.2-5.1) | 0 | 0 | 50 | yes |
| R1 | Of all three daemons | 11.0 (10.7-12.2) | 0 | 0 | 50 | yes |
| R1 | Of the leader's daemon, with 20 GiB stored | 11.2 (9.6-22.3) | 0 | 0 | 50 | yes |
| R1 | Of a follower's daemon | 4.4 (3.4-4.6) | 0 | 0 | 50 | yes |
| R1 | Of all three daemons | 14.2 (12.3-19.7) | 0 | 0 | 50 | yes |
| R2 | SIGKILL of the leader's anchor, which loses the node | 15.9 (14.3-16.4) | 0 | 1 | 250 | yes |
| R3 | SIGSTOP of the leader's daemon | 1,274 (1,257-1,389) | 0 | 1 | 2,000 | yes |

The rows with 20 GiB are from `--rows R1 --resident-mib 20480`. On four CPUs of an overloaded machine, one run of R3 at `7faa7a3` took 2.2 s.

## Peak load, with uniform traffic

**Both rows are missed.** One machine completes about 250,000 writes per second for 800 nodes, but only when saturated,
so the p99 is seconds instead of 10 ms. For 80 nodes it completes 22,600 of the 25,000 large writes per second.
[The journal](fleet-cpu.md) has the profiles and the attempts.

This section is from commit `76258c2`, on an otherwise idle virtual machine with 32 AMD EPYC cores (family 25),
125 GiB and Linux 6.18. The nodes use TCP over loopback, without TLS. All memory was touched once beforehand,
because a first touch faults in the hypervisor. Each row is one run. No run in the tables had an error, wrong read,
election, expiry or rebuild.

```sh
# C1. The clients get 4 CPUs, and each quarter of the cells gets 7. The first volume assigns the cells.
taskset -c 4-31 ramvol cluster up --dir fleet --nodes 800 --racks 10
export RAMVOL_CONFIG=fleet/client.toml
ramvol volume create first --size 1MiB
ramvol node list --json |
  jq -r '.[] | (4 + .cell % 4 * 7) as $cpu | "\($cpu)-\($cpu + 6) \(.daemon_pid)"' | xargs -L1 taskset -pc
taskset -c 0-3 ramvol scenario peak --volumes 30000 --volume-size 1MiB --working-set 384KiB --zipf 0 \
  --hot-readers 0 --job-rate 200 --threads 4 --write-rate 250000 --duration 5m

# C2, on a cluster with --nodes 80 and without taskset.
ramvol scenario peak --volumes 3000 --volume-size 4MiB --working-set 0 --size mix --zipf 0 --hot-readers 0 \
  --job-rate 20 --max-in-flight 128 --threads 8 --write-rate 25000 --duration 5m
```

| Five minutes | C1 | Target | C2 | Target |
|---|---|---|---|---|
| Nodes, attachments | 800, 30,000 | | 80, 3,000 | |
| Resident pages | 34.1 GiB | 32 GiB | 36.2 GiB | 32 GiB |
| Completed writes per second | **248,500** | 250,000 | **22,600** | 25,000 |
| Write p50, p99 | 600 ms, **9.4 s** | p99 of 10 ms | 18 s, **31 s** | p99 of 5 ms |
| Jobs per second, and their p99 | 200, 233 ms | 200 | 20, 249 ms | |
| Until started, attached, prefilled and warmed up | 20 s | 30 s | 8 s | |
| Cores: clients, nodes | 4.0, 26.2 | | 3.8, 27.0 | |
| Root leader's daemon, with its own replicas: cores, descriptors | 0.13, 861 | | 0.38, 177 | |

Latency counts from the scheduled time, so at saturation it is mostly the wait in the load generator.

These runs use `--ramp` with steps of 4 or 5 s, and a working set of 64 KiB per volume, or 1 MiB for the mix.
Beyond the limit the completed rate stays level and the writers wait.

| Offered writes per second | 25,000 | 50,000 | 100,000 | 150,000 | 200,000 | 250,000 | 400,000 | 600,000 |
|---|---|---|---|---|---|---|---|---|
| C1: completed | 25,100 | 50,000 | 100,100 | 149,900 | 199,300 | 244,800 | 288,600 | 295,900 |
| p50, ms | 0.27 | 0.31 | 0.90 | 4.3 | 12 | 43 | 575 | 1,183 |
| p99, ms | 2.5 | 7.7 | 25 | 40 | 63 | 359 | 1,384 | 2,349 |

| Other load | Writes per second: write p99 | Limit, writes per second |
|---|---|---|
| C1 with Zipf 0.99, not pinned, 8 client threads, at `af2af1d` | 50,000: 22 ms. 100,000: 50 ms | 265,000 |
| C1 with Zipf 0.99, 2 reads per write, and 256 readers on the busiest volume, at `af2af1d` | 25,000: 14 ms, and 12 ms for reads. 50,000: 41 ms for both | 84,000, with 167,000 reads |
| C2 | 10,000: 5.2 ms. 15,000: 5.1 ms. 20,000: 28 ms | 23,800 |
