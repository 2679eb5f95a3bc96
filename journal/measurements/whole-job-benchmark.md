# The benchmark of whole jobs

## Problem

The file benchmark timed single steps on idle loopback, where ramvol beat an unreplicated FUSE pass-through. On separate
machines a whole job took tens of times its tmpfs time. Nothing in the project measured that, or said which requests paid.

## Decisions

- **Three jobs with generated inputs.** The tools are real. Real packages would differ between machines and need a registry.
  Each job leaves one archive, which is read through a new mount and compared with the inputs. At `049eba2`, on separate machines, they
  took 1.8, 2.1 and 2.3 times their tmpfs time on bindfs, and 35, 94 and 91 times on a default mount (`cxx`, `node`, `python`; the
  last two at a round trip of 3 ms). On an overloaded machine, bindfs seemed to cost only 1.08 times for two of them, so the jobs were sized elsewhere.
- **Requests are counted by the kernel's tracepoints**, so the counts exist for old commits, the probe and the peers. A counter in the
  mount would not. The slope of time over the round trip needs two runs and names no opcode. The tracepoints also give each request's
  latency, from which the serial round trips follow. For `cxx` with `--write-back` that gave 1,000 `FLUSH` and 102 `MKDIR` for an archive of 1,000
  files in 102 directories. The noise, from waits for a CPU, was 86 to 233 per job on bindfs at a load average of 30.
- **One command line on every machine.** Each starts its own servers, and a TCP connection only says when to stop. The emulation runs
  the same code for all three hosts, so no peer has a second set-up, and the benchmark needs no remote shell.
- **The peers get the benefit of the doubt.** Their mount time and their last flush are not counted, and SeaweedFS acknowledges metadata from
  one unreplicated filer. All three failed the jobs at first: `tar` saw files change while it read them on GlusterFS and CephFS, and `rm -rf`
  left a directory on SeaweedFS. These errors are now ignored for them alone. SeaweedFS's `-writebackCache` took 27, 32 and 56 s
  against 30, 42 and 44 s without it (one run each), so both run. CephFS uses `ceph-fuse`, because the kernel had no Ceph client.

The first runs of the peers, one each on separate machines, in multiples of tmpfs time:

| | `cxx` | `node` | `python` |
|---|---|---|---|
| SeaweedFS, the better of the two settings | 7.8 | 9.2 | 9.1 |
| CephFS | 10.5 | 25 | 20 |
| GlusterFS | 20 | 41 | 20 |

## What the correctness fixes cost

`6e14b90` is the first commit with all fixes of lost writes, false verdicts, stale readers and permissions, and no speed work. It ran
alternately with `049eba2`, on machines with four CPUs. The separate machines were 1.3 to 2.7 ms apart. Cells are seconds, in the order of the runs.

| Mode and condition | Job | `049eba2` | `6e14b90` | Ratio of medians |
|---|---|---|---|---|
| Default, separate machines | `cxx` | 153 / 142 / 118 | 160 / 158 / 146 | 1.12 |
| Default, loopback | `cxx` | 8.8 / 12.1 / 11.4 | 8.7 / 13.3 / 13.1 | 1.15 |
| | `node` | 11.9 / 12.9 / 12.9 | 13.2 / 12.0 / 12.4 | 0.97 |
| | `python` | 16.2 / 19.4 / 18.2 | 15.2 / 17.8 / 15.4 | 0.84 |
| Default, loopback, busy | `cxx` | 36.5 / 29.8 / 35.5 | 33.5 / 33.3 / 40.3 | 0.94 |
| | `node` | 56.1 / 58.4 / 52.6 | 53.7 / 70.3 / 52.6 | 0.96 |
| | `python` | 80.8 / 59.2 | 68.1 / 76.3 | 1.03 |
| `--entry-cache`, separate machines | `cxx` | 124 / 187 / 81 | 309 / 189 | 2.0 |
| `--write-back`, separate machines | `cxx` | 23.7 / 23.1 / 22.9 | 35.0 / 28.9 / 16.3 | 1.25 |
| | `node` | 29.7 / 28.0 / 23.7 | 27.3 / 29.0 / 28.0 | 1.00 |
| | `python` | 37.3 / 31.3 / 41.8 | 38.1 / 34.1 / 36.3 | 0.97 |
| The same, busy | `cxx` | 24.8 / 21.0 / 22.3 | 24.9 / 21.9 / 22.9 | 1.03 |
| | `node` | 36.3 / 33.4 / 28.2 | 32.4 / 28.4 / 36.0 | 0.97 |
| | `python` | 36.8 / 45.9 / 47.5 | 33.9 / 41.8 / 40.7 | 0.89 |
| From a machine with no node | `read-sealed`, 1,000 files | 2.8 / 3.1 / 2.4 | 2.7 / 2.4 / 2.4 | 0.85 |
| | `read-unsealed`, 1,000 files | 18.3 / 33.4 / 34.5 | 18.6 / 26.8 / 20.9 | 0.63 |
| | `write-large`, `--write-back` | 8.1 / 10.8 / 9.5 | 11.7 / 10.8 / 11.1 | 1.17 |
| | `read-large` | 13.4 / 5.4 / 7.1 | 15.1 / 6.5 / 5.6 | 0.91 |

The machines share their hosts, and one configuration varied by up to a factor of two. So most of these ratios cannot be told from 1.
The counts of FUSE requests, from one traced run on loopback, show the cost better:

| Thousands of requests | `cxx` | `node` | `python` |
|---|---|---|---|
| Default: `049eba2`; `6e14b90` | 186; 217 | 198; 236 | 358; 392 |
| `--write-back` | 38.8; 41.4 | 53.8; 54.3 | 57.3; 56.9 |

- The default mode sends 9 to 19% more requests, because [the kernel checks permissions](../design/permissions.md). Not all of them
  cost a round trip. On the network `cxx` was slower in each of the three pairs, by 5 to 24%.
- `--write-back` pays nothing that these runs can show.
- `--entry-cache` had no effect at `6e14b90`, so it ran like the default mode. `--lease-reads` has since replaced it.

## `--async` from commit to commit

Multiples of tmpfs time on separate machines, from one to three runs. Different lines ran on different machines.
[performance-0.2.md](performance-0.2.md#whole-jobs) has the later figures.

| Commit, and what it added | Condition | `cxx` | `node` | `python` |
|---|---|---|---|---|
| `c1d0550`: the mode | Idle; another benchmark was still running on these machines | 1.21 | 1.39 | 1.29 |
| | Busy; the same | 1.75 | 1.89 | 1.83 |
| `e731631`: fewer requests | Idle | 1.18 | 1.35 | 1.22 |
| `e955bf9` | Busy | 1.32 | 1.69 | 1.28 |
| `f969b1b`: serving on the caller's CPU | Idle | 1.43 | 1.16 | 1.14 |
| | Busy | 1.29 | 1.30 | 1.06 |
| `dfef152` | Idle, with a round trip of 3.6 ms; the polling probe took 1.19, 1.45 and 1.28 | 1.59 | 1.83 | 1.46 |
| | Busy, without root | 1.53 | 1.19 | 1.35 |
| `b974a6b`; three to eight runs | Idle | 1.19 | 1.47 | 1.31 |
| | Busy | 1.13 | 1.23 | 1.04 |
| | Busy, without root | 1.67 | 1.42 | 1.30 |

At `b974a6b`, on idle CPUs, the largest excesses over tmpfs were `npm install` (0.7 s) and the first bundle (0.35 s) in `node`, and
`venv` (0.9 s) and `pip install` (0.6 s) in `python`. Mounting and the final flush took 0.07 to 0.09 s.

The same runs found a regression that no run on a network showed: on idle loopback the default mode takes 1.3 to 1.8 times as long as
at `049eba2`, in every pair. `6e14b90` was level with it, so it came with the speed work. [The entry on scheduling](../design/scheduling.md#the-default-mode-on-idle-loopback) has its causes.

One run of `read-large` failed on SeaweedFS and CephFS, probably because the followers' memory was full of earlier runs' files. That job was
repeated alone, for all systems.

## The other modes at `b974a6b`

Medians of three to eight runs on separate machines 2 ms apart, in multiples of tmpfs time. The rows of `--entry-cache` and the peers' reads were not repeated later.

| | Idle: `cxx`, `node`, `python` | Busy |
|---|---|---|
| `--write-back` | 2.60, 7.79, 4.21 | 2.30, 4.55, 3.79; without root 4.10, 5.01, 4.02 |
| `--lease-reads` | 9.07, 9.13, 7.60 | 5.86, 5.62, 4.52 |
| `049eba2`, `--entry-cache` | 28.2, 48.8, 40.4 | 21.8, 24.1, 26.4 |
| Default mode | 29.1, 41.6, 42.6 | 16.5, 24.9, 24.5 |
| `049eba2`, default mode | 52.7, 71.7, 117 | 24.7, 49.2, 60.2 |
| Default mode on loopback | 5.66, 7.25, 4.40 | 2.72, 3.51, 3.28; without root 3.03, 7.32, 8.14 |
| `049eba2`, default mode on loopback | 4.22, 4.11, 2.53 | Without root 4.09, 8.75, 10.4 |

Without root, `cxx` in the default mode took 174, 188 and 260 s, against 169, 177 and 182 s at `049eba2`.

Seconds from a machine with no node. Unlike ramvol's readers, the peers' answer from caches without a confirmation.

| Work, idle | ramvol | SeaweedFS | CephFS | GlusterFS |
|---|---|---|---|---|
| Tree that is not sealed | 29.3 (28.6-31.8) | 11.8 (11.2-12.1) | 17.9 (16.2-18.0) | 30.8 (26.8-32.9) |
| Read 500 MB | 4.81 (3.67-6.08) | 4.92 (4.27-4.98) | 4.91 (4.03-6.99) | 7.93 (6.32-9.93) |
| Write 500 MB | 7.82 (7.60-9.13) | 9.22 (8.50-11.7) | 6.93 (5.57-8.23) | 11.0 (9.93-11.9) |

## `6f01422` against `2eeacd0`

`2eeacd0` has neither flow control by credits, nor extended attributes, nor clones. It ran alternately in the runs of [performance-0.2.md](performance-0.2.md#whole-jobs), on a cluster of its own on the same machines.
These are ratios of medians, so below 1 is faster.

| Time against `2eeacd0` | `cxx`, `node`, `python` |
|---|---|
| `--async` | 1.01, 1.00, 0.98 |
| Busy | 1.08, 1.15, 0.98 |
| Busy, without root | 0.94, 0.94, 0.96 |
| `--write-back` | 1.13, 0.95, 1.13 |
| Busy | 1.03, 1.01, 0.94 |
| `--lease-reads` | 1.11, 1.08, 1.08 |
| Busy | 1.09, 0.95, 1.17 |
| Default mode, quarter size | 1.03, 0.94, 1.32 |
| Busy | 1.03, 0.97, - |
| Default mode on idle loopback | 0.86, 0.80, 0.82 |
| On busy loopback | 1.03, 1.08, 1.08 |

The sealed tree took 0.80 and 0.95 times as long (idle and busy), 1% of it 0.93 and 1.39, the tree that is not sealed 0.87 and 0.91, reading 500 MB 1.10 and 0.75, and writing it 0.98 twice.

Most ratios are within the noise: the round trip alone differed by up to a factor of two within a pair. But `--lease-reads` on idle CPUs was 8 to 11% slower in all three jobs,
in the steps that create files and not in those that remove them. Further checks did not confirm that, and its cause is not known:

- The serial round trips of `python`'s first steps are the same (4,127 against 4,277), and three traced runs at an emulated 1.5 ms took 12.7 to 20.5 s against 14.4 to 27.7 s.
- Forty runs of a small `git clone` on separate machines took 1.20 s against 1.38 s, and 1.22 and 1.20 s with only the newer mount or only the newer daemons.
- The requests differ by one `GETXATTR` for each written file, and by a quarter more `GETATTR`, since [the push of a file's time now waits](../design/one-copy.md#the-helpers-setattr-can-show-an-old-time). That is 7% of the requests.
