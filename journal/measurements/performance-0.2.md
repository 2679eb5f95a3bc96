# Performance of 0.2.0

This was `docs/performance.md` until version 0.4.0. Its figures are of 0.2.0 or earlier commits, unless a row says otherwise. [That page](../../docs/performance.md) has the current ones.

Since 0.3.0, the mount of a shared volume is slower than in these figures.

On separate machines, a whole job with `--async` takes about 1.3 times its tmpfs time, and 1.2 to 1.5 times on busy CPUs. That is
faster than an unreplicated FUSE pass-through, and 5 to 12 times faster than the best replicated peer. The other modes pay
round trips, and take 3 to 43 times the tmpfs time. Saturated block writes are 1.3 to 2.3 times Valkey's, against a target
of 3, and large NBD writes lose to Ceph. The tables mark these and the other misses. [Benchmarks](../../docs/benchmarks.md) defines the work and the peers.

## Whole jobs

The figures are of commit `6f01422`; `049eba2` is the last release. Each job machine was a VM with four AMD EPYC (family 26) CPUs
and Linux 7.3, and its followers had two. The median round trip was 2.0 ms, and 1.4 to 3.2 ms in eight of ten runs. The network is a
tunnel that uses the machines' own CPUs, and the VMs share their hosts, so runs vary by up to a factor of two. No run failed or had a wrong result.

```sh
sudo bench/jobs.py --hosts host-a,host-b,host-c --host-index 0 --other-build old=../release/build \
    --systems tmpfs,ramvol:write-back,probe:write-back,old:write-back,seaweedfs    # And so on; also with --busy
```

A cell is the median and the range of three to seven runs. Each run is divided by the
tmpfs time on its own machine. Each mode ran alternately with the probe and the `049eba2` rows below it, but different modes and jobs ran on different machines.
The default mode was compared with `049eba2` scaled down, with `--files 625`. The probe is no bound for that mode.

| Row | Target | `cxx`, `node`, `python`, by medians | Met |
|---|---|---|---|
| J1 | `--async` takes at most 1.3 times the tmpfs time | 1.29, 1.34, 1.33; without root, 1.37, 1.68, 1.46 | **Only `cxx`, as root** |
| J1 | It is no slower than bindfs, and 5 times faster than the best replicated peer | Faster; 5.5, 12.2, 10.5 | yes |
| J2 | `--write-back` takes at most 1.15 times the probe's time | 1.47, 1.10, 1.26; at an emulated 1.5 ms, 1.12, 1.08, 1.31 | **Only `node`** |
| J2 | So does `--lease-reads` | 1.21, 1.11, 1.21; at an emulated 1.5 ms, 1.21, 1.38, 1.31 | **Only `node`, on separate machines** |
| J2 | `--write-back` is 3 times faster than the best replicated peer | 2.0, 2.1, 2.3 | **no** |
| J3 | The default mode is no slower than at `049eba2` | 1.6, 2.0, 3.1 times faster, as root. Without root, 39%, 11% and 14% slower. On idle loopback, 8%, 18% and 30% slower | **Only as root, on the network** |
| J4 | Busy: `--async` takes at most 1.3 times the tmpfs time | 1.16, 1.46, 1.16; without root, 1.20, 1.19, 1.27 | **All but `node` as root** |
| J4 | On loopback, at most 1.15 times | 1.16, 1.19, 1.11; without root, 1.21, 1.45, 1.14 | **Only `python`** |
| J4 | No step is slower than on bindfs | In half of these twelve cases one or two steps are, by 3 to 34% | **no** |
| J4 | Busy: J2's bound of 1.15 times the probe | `--write-back` 1.03, 1.24, 1.06; `--lease-reads` 1.27, 1.04, 1.22 | **Half of them** |
| J4 | On loopback the default mode takes at most 1.75 times, in its worst run | 2.7, 4.0, 4.5; without root, 4.7, 7.4, 6.6 | **no** |
| J5 | A sealed tree takes at most 1.5 times the sum of tmpfs and TCP; 1% of it is no slower than at `049eba2` | 0.7 times, also when busy; 5% slower, and 3% faster when busy | **On a slow link**; 1% within the noise |
| J6 | A tree that is not sealed is read 2 times faster than at `049eba2` | 2.2, and 2.4 when busy | yes |
| J7 | 500 MB move at 80% of the rate of plain TCP | Write 104%, and 101% when busy. Read 168%, and 231% when busy | **Writes; reads on a slow link** |

### Separate machines, idle

Multiples of the tmpfs time.

| | `cxx` | `node` | `python` |
|---|---|---|---|
| tmpfs, seconds | 4.59 (3.39-5.88) | 3.57 (2.62-5.05) | 6.58 (4.59-11.5) |
| **`--async`** | 1.29 (0.96-1.44) | 1.34 (1.23-1.43) | 1.33 (1.27-1.45) |
| Without root | 1.37 (1.03-1.40) | 1.68 (1.52-1.77) | 1.46 (1.24-1.55) |
| From a machine with no node | 1.43 (1.19-1.54) | 1.52 (1.40-1.69) | 1.23 (1.23-1.49) |
| Probe, `async` | 1.43 (0.91-1.96) | 1.52 (1.28-1.70) | 1.51 (1.24-1.58) |
| Probe, `async`, polling | 1.22 (0.85-1.31) | 1.26 (1.06-1.43) | 1.23 (1.08-1.37) |
| bindfs, unreplicated | 2.00 (1.53-2.95) | 2.31 (2.15-2.53) | 1.86 (1.69-2.07) |
| **`--write-back`** | 3.50 (2.52-4.19) | 8.16 (8.15-9.21) | 6.07 (5.09-7.84) |
| Probe, `write-back` | 2.38 (2.06-2.77) | 7.40 (7.18-7.75) | 4.83 (4.45-6.46) |
| `049eba2`, `--write-back` | 2.69 (2.67-3.42) | 7.90 (7.69-9.32) | 6.98 (6.04-7.20) |
| SeaweedFS | 7.05 (6.62-10.8) | 17.2 (14.9-18.9) | 13.9 (10.6-14.3) |
| **`--lease-reads`** | 7.58 (6.93-7.81) | 11.8 (11.7-12.3) | 7.52 (7.30-8.53) |
| Probe, `lease-reads` | 6.24 (5.66-7.12) | 10.7 (8.02-11.0) | 6.24 (5.24-7.27) |
| **Default mode** | 25.1 (23.8-26.1) | 43.2 (39.0-48.6) | 33.8 (28.2-38.3) |
| Default mode, quarter size | 18.2 (17.5-23.2) | 17.2 (16.5-22.9) | 22.7 (20.0-23.2) |
| `049eba2`, the same | 29.1 (27.5-35.4) | 34.0 (30.4-37.3) | 72.6 (64.0-74.3) |
| Default mode, quarter size, without root | 34.2 (25.1-47.9) | 38.8 (37.9-50.6) | 96.5 (81.2-142) |
| `049eba2`, the same | 24.6 (24.1-39.8) | 34.9 (34.0-38.9) | 84.3 (73.5-89.3) |
| CephFS | 7.91 (7.18-9.82) | 16.3 (15.2-27.2) | 14.9 (13.7-16.1) |
| GlusterFS | 20.4 (19.6-22.5) | 34.2 (31.3-39.7) | 18.1 (17.6-25.0) |

### Separate machines, busy

One spinning process per CPU, also for tmpfs.

| | `cxx` | `node` | `python` |
|---|---|---|---|
| tmpfs, seconds | 6.96 (4.84-8.54) | 6.44 (4.52-9.95) | 10.4 (7.00-17.1) |
| **`--async`** | 1.16 (1.09-1.21) | 1.46 (1.11-1.58) | 1.16 (0.97-1.22) |
| Without root | 1.20 (1.10-1.26) | 1.19 (1.16-1.59) | 1.27 (1.03-1.55) |
| Probe, `async` | 1.18 (1.05-1.40) | 1.36 (1.23-1.52) | 1.22 (1.15-1.44) |
| bindfs, unreplicated | 1.81 (1.62-1.99) | 1.90 (1.71-2.11) | 1.45 (1.04-1.60) |
| **`--write-back`** | 2.70 (2.66-3.17) | 4.81 (4.38-5.67) | 3.63 (3.12-4.06) |
| Probe, `write-back` | 2.63 (2.50-2.66) | 3.75 (3.45-4.67) | 3.42 (2.93-3.70) |
| `049eba2`, `--write-back` | 3.23 (2.98-3.37) | 5.02 (4.84-6.58) | 4.21 (3.99-4.73) |
| SeaweedFS | 7.94 (7.58-7.96) | 12.2 (9.15-12.6) | 10.0 (9.13-11.4) |
| **`--lease-reads`** | 6.50 (5.97-6.55) | 5.71 (4.87-8.08) | 4.22 (3.93-5.13) |
| Probe, `lease-reads` | 5.14 (4.70-5.66) | 5.47 (4.78-6.43) | 3.44 (2.55-4.54) |
| **Default mode** | 14.4 (13.9-14.7) | 19.3 (18.0-19.7) | 19.9 (19.7-20.3) |
| Default mode, quarter size | 13.6 (9.05-14.1) | 10.7 (10.2-13.2) | 14.0 (10.7-18.6) |
| `049eba2`, the same | 19.3 (17.8-20.4) | 24.2 (22.1-25.0) | 48.0 (38.6-82.4) |

### CPU time and requests

CPU seconds on the job's machine, in the runs above. The time that the spinning processes lose includes the tools' own.

| | `cxx` | `node` | `python` |
|---|---|---|---|
| Idle: the tools, on tmpfs | 11.8 | 5.1 | 6.4 |
| Idle: mount and local server, `--async` | 1.8 | 1.6 | 1.5 |
| `--write-back` | 6.6 | 11.7 | 8.8 |
| Default mode | 38.5 | 52.5 | 64.7 |
| bindfs | 2.4 | 2.2 | 2.3 |
| SeaweedFS | 46.1 | 109.5 | 84.9 |
| Busy: lost by the spinning processes, tmpfs | 12.0 | 5.1 | 6.3 |
| `--async` | 15.5 | 8.9 | 8.9 |
| bindfs | 17.6 | 9.3 | 10.1 |
| `--write-back` | 22.1 | 32.9 | 30.7 |
| Default mode | 86.0 | 76.3 | 136.9 |
| Busy, without root: lost, tmpfs | 13.6 | 6.0 | 5.6 |
| `--async` | 15.3 | 7.8 | 8.5 |
| FUSE requests of `--async`, in one run | 37,372 | 51,709 | 50,685 |
| Of the probe | 24,656 | 32,415 | 36,863 |

### One machine

Multiples of the tmpfs time. On loopback all three nodes share the job's four CPUs. An emulated network has four more.
At 0.2 ms, the runs of `node` and `python` varied by up to a factor of six, for the probe by up to four.

| | `cxx` | `node` | `python` |
|---|---|---|---|
| Loopback, idle: `--async` | 1.19 (1.15-1.21) | 1.51 (1.27-1.69) | 1.18 (1.11-1.19) |
| bindfs | 1.84 (1.80-1.86) | 2.42 (2.40-2.56) | 1.95 (1.85-2.29) |
| Default mode | 2.52 (2.46-2.57) | 4.02 (3.90-4.90) | 3.45 (3.26-4.00) |
| `049eba2`, default mode | 2.33 (2.24-2.67) | 3.41 (3.14-4.01) | 2.65 (1.95-3.04) |
| Loopback, busy: `--async` | 1.16 (1.02-1.23) | 1.19 (1.03-1.53) | 1.11 (1.02-1.31) |
| bindfs | 1.72 (1.57-1.98) | 2.40 (1.85-2.46) | 1.64 (1.61-1.88) |
| Default mode | 2.68 (2.64-2.72) | 3.88 (3.64-3.95) | 4.21 (4.07-4.48) |
| Loopback, busy, without root: `--async` | 1.21 (1.09-1.45) | 1.45 (1.36-1.46) | 1.14 (1.14-1.22) |
| bindfs | 2.01 (1.79-2.06) | 2.15 (2.14-2.31) | 1.43 (1.36-2.05) |
| Default mode | 4.41 (4.35-4.70) | 7.08 (6.15-7.42) | 6.17 (5.96-6.62) |
| Emulated 0.2 ms, idle: `--async` | 1.29 (1.11-1.34) | 1.41 (1.36-1.87) | 1.20 (1.15-2.46) |
| `--write-back` | 1.70 (1.66-1.78) | 3.35 (2.54-4.32) | 1.87 (1.74-7.62) |
| Probe, `write-back` | 1.65 (1.56-1.90) | 2.37 (2.11-7.61) | 1.84 (1.72-4.48) |
| `--lease-reads` | 2.99 (2.79-2.99) | 3.13 (3.01-12.2) | 3.68 (1.90-11.5) |
| Probe, `lease-reads` | 2.13 (1.97-2.41) | 2.28 (2.21-4.32) | 2.41 (1.53-4.69) |
| Default mode | 7.16 (7.09-8.48) | 11.8 (11.5-15.6) | 42.8 (7.72-44.5) |
| Emulated 1.5 ms, idle: `--write-back` | 2.96 (2.34-3.02) | 7.34 (7.01-7.36) | 5.03 (4.09-5.62) |
| Probe, `write-back` | 2.65 (2.07-2.71) | 6.80 (6.42-6.83) | 3.83 (3.69-4.06) |
| `--lease-reads` | 5.65 (5.38-6.85) | 11.8 (10.9-11.9) | 6.34 (5.86-6.99) |
| Probe, `lease-reads` | 4.67 (4.59-5.09) | 8.59 (8.34-9.13) | 4.84 (4.69-5.00) |

### Reading a tree, and large files

Seconds, through a new mount on a machine with no node unless a row says otherwise. The tree has 2,500 files and 35 MB.
Volumes were written with `--async`, and with `--write-back` at `049eba2`.

| Work | ramvol | `049eba2` | tmpfs | Plain TCP |
|---|---|---|---|---|
| Sealed tree | 0.57 (0.52-0.67) | 7.94 (7.71-10.8) | 0.06 (0.04-0.06) | 0.75 (0.70-1.05) |
| Sealed tree, busy | 0.99 (0.63-1.13) | 7.88 (7.49-10.4) | 0.12 (0.11-0.12) | 1.34 (0.73-1.88) |
| 1% of it | 0.21 (0.15-0.25) | 0.20 (0.18-0.36) | 0.01 (0.01-0.01) | 0.01 (0.01-0.02) |
| 1% of it, busy | 0.33 (0.30-0.40) | 0.34 (0.30-0.42) | 0.03 (0.01-0.03) | 0.02 (0.02-0.02) |
| Tree that is not sealed | 26.9 (24.3-30.8) | 58.0 (55.8-58.4) | 0.05 (0.05-0.06) | 0.68 (0.65-0.70) |
| Tree that is not sealed, busy | 41.9 (33.2-54.9) | 98.6 (91.1-127) | 0.15 (0.11-0.15) | 0.85 (0.74-0.90) |
| Read 500 MB | 5.61 (4.72-5.71) | 10.7 (8.68-12.5) | 0.93 (0.71-1.10) | 9.43 (9.40-9.75) |
| Read 500 MB, busy | 5.63 (5.61-5.78) | 14.2 (13.5-16.5) | 0.64 (0.47-0.76) | 13.0 (12.8-13.4) |
| On the leader's machine: write 500 MB | 8.35 (8.03-8.47) | 8.20 (8.17-8.87) | 0.62 (0.42-1.90) | 8.72 (8.65-8.83) |
| On the leader's machine: write 500 MB, busy | 8.46 (8.44-8.63) | 8.26 (8.02-8.32) | 0.46 (0.32-0.89) | 8.58 (8.28-8.73) |
| There: read 500 MB | 2.25 (2.02-2.50) | 2.88 (2.13-3.02) | 0.79 (0.73-0.91) | 9.62 (8.81-9.96) |
| There: read 500 MB, busy | 1.83 (1.62-3.09) | 2.17 (2.13-4.16) | 0.66 (0.44-0.71) | 9.88 (9.56-10.4) |
| There: sealed tree | 0.31 (0.25-0.37) | 4.41 (3.81-6.53) | 0.05 (0.04-0.05) | 0.70 (0.67-0.81) |
| There: sealed tree, busy | 0.68 (0.53-0.81) | 9.90 (9.83-11.9) | 0.13 (0.11-0.16) | 1.09 (0.90-1.37) |

- The TCP reference carried only 26 to 60 MB/s in these runs. It goes to one machine, while a reader uses all three replicas, or its local one.
- [On faster links](../design/prefetching.md#a-second-pass-on-separate-machines) both reads can miss their targets. At 110 MB/s the sealed tree took 1.7 times the sum of tmpfs and TCP (1.3 before the hosts became loaded),
  and at 170 MB/s the large file moved at 73% of TCP's rate.

## Caches

`ramvol run --cache` with 1 GB in 50,000 files, at commits `a044c86` to `bf523a1`. The machines were VMs with four AMD EPYC CPUs, 1.5 to 2.4 ms apart, and one TCP
connection between them carried 40 to 60 MB/s. A faster network would favor the archive in the first and third job. Seconds, as the median and range of three alternating runs:

```sh
sudo bench/jobs.py --hosts host-a,host-b,host-c --host-index 0 --systems ramvol --jobs cache-sparse,cache-tree,cache-build
```

| Job | Replica on the job's machine | Until the command starts | From its exit to the end | Whole job | From an archive |
|---|---|---|---|---|---|
| Read 1% of the files | Yes | 0.10 (0.10-0.11) | 0.04 (0.04-0.05) | 0.27 (0.23-0.27) | 24.8 (23.6-27.6) |
| | No | 0.16 (0.11-0.16) | 0.05 (0.05-0.05) | 2.73 (2.65-4.57) | 17.8 (17.3-18.2) |
| Read all files, which are text | Yes¹ | 0.07 (0.07-0.09) | 0.47 (0.47-0.49) | 4.78 (4.66-5.02) | 6.91 (6.32-7.18) |
| | Yes, on another machine¹ | 0.13 (0.11-0.16) | 0.73 (0.66-1.00) | **9.42 (7.91-10.0)** | 7.45 (6.11-7.71) |
| | No | 0.15 (0.14-0.16) | 0.83 (0.74-0.83) | **15.0 (13.9-15.3)** | 5.55 (5.51-5.79) |
| Build through ccache | Yes | 0.12 (0.11-0.13) | 0.04 (0.03-0.05) | 1.09 (1.08-1.23) | 24.0 (23.8-25.6) |
| | No | 0.19 (0.16-0.21) | 0.06 (0.04-0.07) | 1.80 (1.49-1.90) | 21.2 (17.6-21.5) |
| The same from an empty cache | Yes | 0.05 (0.04-0.06) | 0.04 (0.03-0.04) | 13.6 (13.6-15.3) | |
| | No | 0.08 (0.07-0.09) | 0.06 (0.05-0.06) | 17.4 (16.4-18.8) | |

¹ Five runs of the code of `de96b6f`. The other two machines had one CPU, which can slow the download of the archive.

After reading all files, most of the end is the unmount, in which the kernel frees 1 GB of pages. Jobs that start from one key at one time, with the range of three runs:

| Jobs | Median start | Slowest start | Median end | Slowest end |
|---|---|---|---|---|
| 64 on 64 machines of two CPUs, each with a node | 0.34-0.39 | 0.57-0.62 | 0.07-0.09 | 0.12-0.15 |
| The same, while all are [flattening](../../docs/clones.md#flattening) | 0.33-0.36 | 0.44-0.58 | 0.11-0.15 | 0.21-0.28 |
| 256 on those machines | 1.10-2.05 | 1.77-2.63 | 0.08-0.24 | 0.26-0.50 |
| 64 on one machine with no node (`cache-concurrent`) | **2.09-3.01** | 2.75-3.61 | 0.10-0.12 | 0.48-0.95 |

In two runs of 1,000 versions in series (`cache-versions`), the median start was 0.13 and 0.14 s, and the slowest 0.35 s. The median end was 0.04 and 0.05 s. These jobs are too short for a
background copy, so every 17th waited for one, for up to 38 s. Reading the whole tree took 10.6 and 11.2 s before, and 13.7 and 15.6 s afterwards.

| Row | Target | Met |
|---|---|---|
| J8 | The command starts within 0.25 s, or 1 s beside 63 others | **Yes, unless all 64 share one machine** |
| J8 | Publishing adds at most 0.25 s | Yes by the medians |
| J8 | A warm job is faster than one that first unpacks an archive | **Not if it reads the whole of a compressible cache**, except with a local replica on one of two machines |

[The journal](cache-speed.md) has the profiles of both misses, and what was tried.

## Blocks

The figures of this and the next section are of commit `a6fba7a`, with default settings. All processes ran on 16 of the 32 virtual CPUs
of an otherwise idle AMD EPYC (family 25) VM with 125 GiB and Linux 6.18, over loopback, with no TLS. No run had an error or a wrong read.

```sh
sudo bench/compare.py --runs 1 --seconds 1                                        # Three times, alternating with the next line
sudo bench/compare.py --runs 1 --seconds 1 --no-peers --build ../release/build
sudo bench/plot.py                                                                # The plots, which are of 76258c2
```

A cell is the median and the range of the three runs. **Ratio** is how many times better ramvol's median is than the
peer's. **Limit** is the median of the same work without replication (nbdkit) or without consensus (the probe).
Every write is acknowledged by two of three replicas, in Valkey too. The mix is 4 KiB to 1 MiB.

| Row | Work | ramvol | `049eba2` | Peer | Limit | Ratio | Target | Met |
|---|---|---|---|---|---|---|---|---|
| S4 | One 4 KiB write at a time: p50, µs | 34.6 (24.8-34.8) | 27.5 (24.1-29.9) | Valkey 118 (114-154) | 28.2 | 3.42 | 2 | yes |
| S4 | p99, µs | 104 (74.2-106) | 87.5 (74.8-90.6) | Valkey 244 (220-324) | 69.6 | 2.35 | 2 | yes |
| S4 | One 1 MiB write at a time: p50, µs | 660 (627-819) | 721 (688-876) | Valkey 1,401 (1,335-1,450) | 926 | 2.12 | 2 | yes |
| S4 | p99, µs | 942 (876-1,237) | 1,262 (1,098-1,393) | Valkey 2,073 (2,040-2,089) | 3,342 | 2.20 | 2 | yes |
| S5 | Saturated 4 KiB writes: thousand/s | 621 (561-654) | 682 (578-689) | Valkey 273 (266-273) | 2,241 | 2.28 | 3 | **no** |
| S5 | p99, ms | 4.4 (4.1-5.5) | 4.8 (4.1-5.6) | Valkey 9.8 (8.9-9.8) |  | 2.22 | 1 | yes |
| S5 | Saturated mix: thousand/s | 15.4 (15.3-15.4) | 15.1 (14.7-16.8) | Valkey 10.1 (9.5-10.2) | 52.2 | 1.52 | 3 | **no** |
| S5 | p99, ms | 7.5 (7.4-8.1) | 7.2 (6.9-10.7) | Valkey 7.9 (7.6-8.2) |  | 1.05 | 1 | yes |
| S5 | Saturated 1 MiB writes: GB/s | 2.83 (2.74-2.88) | 3.06 (2.99-3.17) | Valkey 2.19 (2.12-2.20) | 7.79 | 1.29 | 3 | **no** |
| S5 | p99, ms | 6.8 (6.3-7.1) | 5.7 (5.4-6.6) | Valkey 6.6 (6.2-6.7) |  | 0.97 | 1 | **no** |
| S6 | CPU of all processes per 4 KiB write, µs | 22.7 (21.9-24.9) | 20.8 (20.7-24.4) | Valkey 34.9 (34.4-35.0) | 7.0 | 1.54 | 2 | **no** |
| S6 | Per write of the mix, µs | 649 (638-678) | 633 (611-656) | Valkey 858 (848-918) | 303 | 1.32 | 2 | **no** |
| S7 | Saturated 4 KiB reads of 32 volumes, thousand/s | 2,089 (1,861-2,152) | 2,022 (1,848-2,077) | Valkey 996 (867-1,015) |  | 2.10 | 2 | yes |
| S7 | Of one volume, with 256 readers | 1,904 (1,706-1,959) | 1,734 (1,574-2,205) | Valkey 996 (867-1,015) |  | 1.91 | 2 | **no** |
| S8 | fio through NBD: 4 KiB writes, thousand/s | 177 (160-182) | 183 (178-198) | Ceph RBD¹ 21.9 (16.5-25.1) | 134 | 8.10 | 10 | **no** |
| S8 | 1 MiB writes, GB/s | 1.48 (1.40-1.62) | 1.72 (1.71-1.73) | Ceph RBD¹ 2.03 (1.68-2.22) | 6.75 | 0.73 | 2 | **no** |

¹ From another VM of this type, with `--with ceph`.

- Here saturated 1 MiB writes are 8% slower than at `049eba2`, and 14% through NBD. In [eight and five further runs](write-throughput.md#fourth-round)
  they were 1% and 4% faster. The medians of 4 KiB writes are 3 to 25% worse here, with overlapping ranges; further runs of S5 and S8 were level.
- S4 at 4 KiB uses the better placement of each system: all CPUs for ramvol, one CPU for Valkey.
- S5 at 4 KiB uses Valkey's setting with the highest throughput. With a quarter as many writes in flight, Valkey does
  233,000 per second at a p99 of 3.3 ms.
- S6 also misses its second target, 1.5 times the probe: it takes 3.2 and 2.1 times as much.
- In S7, ramvol's reads are linearizable and Valkey's are not. Valkey has four shards in both rows.
- The probe is no bound for S4: it has TCP on every hop, and sends to both followers before it reads an answer.
- nbdkit is no bound for S8 at 4 KiB: `ramvol nbd` has a server of its own.

![p99 latency against offered load, for ramvol and Valkey](../../docs/load-latency.png)

This is the set-up of S5 with Poisson arrivals. Valkey is labelled with its connection count and largest
batch. At 200,000 writes/s, ramvol's p99 is 0.41 ms and Valkey's 4.6 ms. ramvol sustains 400,000 at 1.4 ms (1.3-2.7).

## Job start and faults

Milliseconds. The target must hold in the worst run. A fault hits one volume with 5,000 checked reads and
writes per second, and the figure is its longest stall.

| Row | Work | ramvol | `049eba2` | Errors | Elections per run | Target | Met |
|---|---|---|---|---|---|---|---|
| S9 | `ramvol run` on a new volume, until the first write returns: p99² | 24.0 (19.0-25.2) | | 0 | | 50 | yes |
| R1 | SIGKILL of the leader's daemon, with 1 GiB stored | 11.0 (10.8-15.0) | 13.2 (11.9-17.2) | 0 | 0 | 50 | yes |
| R1 | Of a follower's daemon | 2.19 (2.05-2.22) | 3.6 (0.92-4.0) | 0 | 0 | 50 | yes |
| R1 | Of all three daemons | 13.0 (11.9-14.2) | 14.0 (12.3-14.3) | 0 | 0 | 50 | yes |
| R1 | Of all three, with 20 GiB stored (`--resident-mib 20480`)² | 14.2 (12.3-19.7) | | 0 | 0 | 50 | yes |
| R2 | SIGKILL of the leader's anchor, which loses the node | 15.8 (11.9-16.8) | 16.0 (3.9-16.2) | 0 | 1 | 250 | yes |
| R3 | SIGSTOP of the leader's daemon | 1,122 (1,056-1,361) | 1,419 (1,158-1,495) | 0 | 1 | 2,000 | yes |

² Of commit `4f1a0c0`.

![Latency over time across each fault](../../docs/fault-latency.png)

Each panel is one further run. No operation completes during a gap. This run of R2 stalled for 68 ms, longer than those of the table.

## Roofline

These counts are from the code, for one operation with the client on the same machine. A hop is one message
on the critical path. It costs a wake-up unless the receiver is [polling](../design/polling.md). System
calls exclude those that wait or poll. Under load, one call or wake-up serves a whole batch.

| Rows | Operation | Round trips | Wake-ups | System calls | Copies of the data |
|---|---|---|---|---|---|
| S4-S6 | Write | 2: to the leader, and from it to a follower | 0 to 4 | 4 `sendmsg` and 4 `recv` between the daemons, and one more of each if it is relayed; none on a polled ring | 9: into and out of the client's ring and into the leader's page; then send, receive and store for each follower |
| S7 | Read | 1, to any voter and a witness in parallel. Up to 32 reads share the witness | 0 to 2 | None on polled rings | 2, into and out of the ring; none if the client has cached the page |
| S7 | Read at a follower that is behind a writer | 2; all waiting reads share the second | 0 to 4 | 2 `sendmsg` and 2 `recv` per shared round | The same |
| J1-J6 | FUSE request | Those of a write or a read; none if the mode defers or answers it | Up to 2 more; none across CPUs while the mount [runs on the caller's CPU](../design/scheduling.md) | `epoll_wait`, and `read` and `write` on `/dev/fuse` | At least 1 more |
| S8 | NBD write | Those of a write, and 1 to the export. Small writes that arrive together share one | Up to 2 more | `recv` and `send` on the NBD socket | 2 more |

| Rows | What bounds them |
|---|---|
| J1, J4 | [The FUSE requests that the kernel cannot skip](request-counts.md), which a tool issues one at a time, and [their wake-ups](../design/scheduling.md). ramvol sends 37 to 60% more than the probe, which skips `OPEN`, `RELEASE` and `GETXATTR` |
| J2, J3 | The serial round trips: one for each change that the mode acknowledges and, in the default mode, for each system call. Since 0.3.0 that mode needs [one for each component of a path](../bugs/confirmation-reused-under-bpf-filter.md), so it is slower than these figures. The probe of `--write-back` is itself only 2.3 to 3.0 times faster than SeaweedFS |
| J5-J7 | For a sealed tree, [the round trips of mounting](../design/prefetching.md#what-remains), and one FUSE request for each file. Otherwise one confirmation for each system call, and the links |
| S4 | At 4 KiB, the four hops, of which two are TCP. At 1 MiB, the client's checksums and the leader's three copies, of which the send is the largest. The client's copy and the first follower's overlap with those, and that follower [relays](write-throughput.md#the-relay) the write after the commit |
| S5, S6 | [Nine copies and four checksums](write-throughput.md), against the probe's six copies. The relay moves one send to a follower and removes none. At 4 KiB, the work per packet and per entry; checksums are 8% of that profile. The busiest leader has one thread: the most popular volume takes a quarter of the load, while the probe spreads it evenly over 16 groups |
| S7 | For many volumes, the eight client threads, which also check every byte. For the hot volume, its three daemons of one thread each, [mostly in the copy](../design/read-path.md) from RAM into the rings |
| S8 | One group, whose leader and relay have one thread each. At 4 KiB, [the serial stages](../design/nbd-export.md) of the 128 writes in flight |
| S9 | Starting a process and a mount, and creating the volume and its group through the root |
| R1 | The exit of the old daemon and the start of the new one. [Recovery](../../docs/warm-restart.md) does not visit the data |
| R2, R3 | A dead anchor refuses connections, so the election starts at once. A silent leader costs the election timeout of 1 to 1.5 s |
