# Version 0.4.0 beside its peers, and in other conditions

The figures are of `7d76cff1`, on an otherwise idle VM with 32 EPYC CPUs of family 25 and Linux 6.18. Those of files are from `bench/jobs.py` at an emulated 1.5 ms with TLS, as root. Four benchmarks ran at a time, each on eight CPUs of its own.
A cell has the seconds of three runs, which alternated with the others of its job. [The profile](one-job.md) explains the misses.

## Whole jobs on a shared volume

| | `cxx` | `node` | `python` |
|---|---|---|---|
| tmpfs | 4.21 / 3.46 / 4.14 | 4.47 / 3.82 / 4.46 | 6.05 / 5.18 / 6.16 |
| bindfs | 8.06 / 6.22 / 7.64 | 9.40 / 7.46 / 9.32 | 15.0 / 10.3 / 12.6 |
| 0.3.0 (`4f265de`), `--async` | 10.6 / 8.16 / 9.69 | 13.6 / 9.40 / 11.3 | 13.9 / 12.0 / 14.0 |
| `--async` | 8.55 / 6.65 / 7.89 | 11.0 / 8.63 / 11.4 | 13.4 / 11.5 / 13.8 |
| SeaweedFS 4.18, three replicas | 27.7 / 24.6 / 27.8 | 34.2 / 31.1 / 34.2 | 38.4 / 37.6 / 38.4 |

`--async` takes 1.9, 2.5 and 2.2 times the tmpfs time, and 1.03 to 1.18 times that of bindfs. It is 2.9 to 3.5 times as fast as SeaweedFS, where the target is 5. CephFS and SeaweedFS's `-writebackCache` were not run.

## Tools that nothing was tuned to

These jobs leave their trees (`--no-clean-up`). `unpack-parallel` is **scaled down** to 20,000 files. Bazel's cache had [the store before an append](one-job.md#the-store-before-an-append), which changed no other whole job's time.

| | `cargo` | `go` | `pnpm` | `bazel` | `unpack-parallel` |
|---|---|---|---|---|---|
| tmpfs | 2.08 / 2.06 / 2.10 | 6.21 / 5.99 / 6.38 | 4.97 / 5.27 / 4.85 | 5.81 / 6.49 / 5.88 | 0.226 / 0.212 / 0.200 |
| Staged output | 2.16 / 2.24 / 2.27 | 5.86 / 6.09 / 6.18 | 5.11 / 5.50 / 4.95 | 6.23 / 6.37 / 5.65 | 0.93 / 1.08 / 0.99 |
| Empty cache | 3.32 / 3.48 / 3.29 | 6.90 / 7.23 / 7.82 | 9.29 / 9.79 / 9.34 | 7.86 / 8.26 / 8.04 | 5.89 / 4.84 / 5.16 |
| `--async` | 8.89 / 8.42 / 8.28 | 9.56 / 9.67 / 10.9 | 17.9 / 18.5 / 16.4 | 11.7 / 11.3 / 10.6 | 7.55 / 7.18 / 8.56 |

An output meets its target of 1.1 with all four tools. A cache takes 1.2 to 1.9 times the tmpfs time, and a shared volume 1.6 to 4.0, so the three usual jobs understate both gaps.
Four `tar` processes share the mount's one thread, and are only about 1.5 times as fast as one. Plain TCP sends their bytes in 0.32 to 0.47 s, which is already twice their time on tmpfs.

One `tar` of 50,000 files took 1.66 / 1.82 / 1.92 s on tmpfs, 19.2 / 21.0 / 16.6 s in a cache, and 26.9 s in one run with `--async`.

## Other conditions

This series is of `1528c442` with that store, and its jobs leave their trees.

| Condition | Job | tmpfs | Staged output | Empty cache | `--async` |
|---|---|---|---|---|---|
| 0.2 ms | `cxx` | 3.82 / 3.49 / 3.41 | 3.81 / 3.53 / 3.35 | 5.30 / 5.08 / 4.25 | 7.29 / 7.35 / 6.82 |
| | `node` | 3.82 / 4.01 / 3.80 | 4.17 / 4.31 / 3.77 | 5.34 / 5.64 / 5.04 | 10.1 / 8.91 / 8.67 |
| Busy CPUs | `cxx` | 6.33 / 5.29 / 5.57 | 6.96 / 6.56 / 6.53 | 8.23 / 7.58 / 7.97 | 11.3 / 10.3 / 11.7 |
| | `node` | 6.80 / 6.04 / 8.29 | 6.81 / 7.63 / 7.11 | 8.49 / 10.1 / 9.98 | 12.5 / 13.9 / 13.4 |
| Without root | `cxx` | 3.50 / 4.14 / 3.59 | As a cache | 5.19 / 5.07 / 5.09 | 8.85 / 8.18 / 8.36 |
| | `node` | 4.10 / 3.81 / 3.91 | As a cache | 5.97 / 5.85 / 5.60 | 11.7 / 11.2 / 11.4 |

The round trip makes no difference, since none of these directories waits for it. On busy CPUs, `--async` takes twice the tmpfs time. [Jobs of a fifth of the size](writer-modes-0.4.md#results) had shown 1.4 to 1.5 times.

## Warm caches, and starts

The same series. The warm jobs clean up, and the time limit of the series ended Bazel's after two runs.

| | `cargo-warm` | `go-warm` | `pnpm-warm` | `bazel-warm` |
|---|---|---|---|---|
| tmpfs | 0.82 / 0.71 / 0.64 | 0.90 / 0.84 / 0.62 | 3.85 / 3.87 / 4.38 | 4.64 / 4.45 |
| Cache | 1.40 / 1.38 / 1.60 | 1.73 / 1.52 / 1.55 | 7.48 / 7.60 / 8.19 | 5.52 / 5.09 |

| Work | Result |
|---|---|
| `cache-tree`: read all of 1 GB in 50,000 files, with a local node | 5.98 / 5.90 / 5.69 s; from an archive 3.85 / 3.48 / 3.84 s |
| Read one of a million files, five runs: a deep tree | 0.043 (0.041-0.046) s, and 17 MiB |
| One directory | 0.044 (0.042-0.048) s, and 17 MiB |
| Publish a change to one of them | 0.017 to 0.038 s |
| S9, alone on that machine: from `ramvol run` to its first write, 200 starts in each run | p50 26.1 / 25.9 / 26.3 ms; p99 30.5 / 29.8 / 30.5 ms |

## Readers

`cksum` reads 2,500 files through a new mount, and then again.

| | First read | Second read |
|---|---|---|
| tmpfs | 0.062 / 0.062 / 0.043 | 0.046 / 0.048 / 0.072 |
| A sealed volume | 0.100 / 0.097 / 0.111 | 0.052 / 0.057 / 0.064 |
| A live volume, with a lease | 1.14 / 1.05 / 1.12 | 0.92 / 0.80 / 0.98 |
| SeaweedFS | 5.65 / 5.33 / 5.89 | 0.77 / 0.72 / 0.81 |
| With a lease, beside a busy writer | 1.21 / 1.07 / 1.35 | 0.99 / 0.93 / 1.06 |
| SeaweedFS, beside that writer | 6.47 / 6.20 / 6.05 | 1.34 / 1.08 / 1.15 |

The targets are 1.2 and 0.8 s. [Two earlier runs](../design/reader-round-trips.md#with-a-lease) had met both, and this series misses the second.
On loopback, 10,000 appends beside two readers took 4.88 / 4.34 / 4.54 s, and 21.1 / 21.2 / 21.0 s with 0.3.0.

## Blocks beside Valkey

`bench/compare.py` on 16 CPUs of that machine, over loopback without TLS, in three runs. A ratio above 1 means that ramvol is better. These replace [one noisy run](../design/io-threads.md#s4-to-s8-beside-valkey).

| Row | Work | Ratio to Valkey | Target |
|---|---|---|---|
| S4 | 4 KiB, p50: 28.9 / 26.8 / 33.5 µs against 112 / 116 / 119 | 3.88 / 4.33 / 3.54 | 2: met |
| | p99 | 2.44 / 2.83 / 2.73 | 2: met |
| | 1 MiB, p50 | 1.80 / 1.64 / 1.74 | 2: missed |
| | p99 | 1.78 / 1.61 / 1.99 | 2: missed |
| S5 | 4 KiB: 314 / 489 / 579 thousand per second against 281 / 294 / 266 | 1.12 / 1.67 / 2.18 | 3: missed |
| | The mix | 1.27 / 1.52 / 1.41 | 3: missed |
| | 1 MiB | 1.36 / 1.31 / 1.39 | 3: missed |
| S6 | CPU time of 4 KiB | 0.80 / 1.18 / 1.38 | 2: missed |
| | The mix | 1.13 / 1.19 / 1.09 | 2: missed |
| S7 | Many volumes | 1.96 / 2.08 / 1.98 | 2: missed by 1% |
| | One volume with 256 readers | 1.39 / 1.87 / 1.79 | 2: missed |
