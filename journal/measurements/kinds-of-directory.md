# Whole jobs in each kind of directory

`bench/jobs.py --no-clean-up`, at `a72f4089`, as root, with TLS and an emulated round trip of 1.5 ms, on a quiet VM of EPYC family 25. The first two rows ran alternately with the other three. Seconds of all three runs:

| | `cxx` | `node` | `python` |
|---|---|---|---|
| tmpfs | 3.51 / 3.40 / 3.33 | 3.69 / 4.00 / 3.65 | 4.76 / 4.58 / 4.62 |
| 0.3.0, `--async` | 7.36 / 7.50 / 7.36 | 8.31 / 8.78 / 9.07 | 11.3 / 10.6 / 11.2 |
| `--async` | 6.93 / 6.35 / 6.82 | 8.19 / 8.63 / 8.98 | 10.3 / 10.3 / 11.3 |
| `--cache`, a private FUSE mount | 3.63 / 3.85 / 4.00 | 4.77 / 4.95 / 5.30 | 5.46 / 5.97 / 6.11 |
| `--output`, staged | 3.46 / 3.31 / 3.23 | 4.13 / 3.62 / 4.15 | 4.73 / 4.87 / 5.09 |

A staged output meets the target of 1.1 times the tmpfs time for `cxx` and `python`, and `node` is at 1.12. A cache misses it, and a shared volume misses its 1.6: [its requests are forced](request-cost.md).
No peer ran in this series.

## After the private mount returned to the writer's path

That [fixed several losses](../bugs/private-mount-lost-direct-reads.md), and these figures replace those of `--cache` above. They are from four reserved CPUs of a loaded VM, so they are noisier, with the same options otherwise.
"Before" is `edc7ec71`. Seconds, as the median and range of three alternating runs.

| Job in an empty cache | tmpfs | Before | Now | Times tmpfs | Target |
|---|---|---|---|---|---|
| `cxx` | 3.56 (3.50-3.74) | | 4.24 (3.88-4.57) | 1.19 | 1.1 |
| `node` | 3.90 (3.49-4.10) | 4.57 (4.20-7.58) | 5.00 (4.78-7.44) | 1.28 | 1.1 |
| `python` | 5.11 (4.66-5.75) | | 6.81 (6.53-7.26) | 1.33 | 1.1 |
| `node`, without root | 3.83 (3.45-3.97) | 5.49 (5.31-5.72) | 5.55 (5.13-5.83) | 1.45 | 1.3 |
| `unpack`, scaled down to 20,000 files | 0.67 (0.62-0.71) | 3.38 (3.37-3.39) | 5.26 (4.87-5.46) | 7.8 | 3 |
| The same in a staged output | | | 1.22 (1.11-1.24) | 1.8 | 3 |

| `cache-tree`, with a local replica | Start | Command | End | Total |
|---|---|---|---|---|
| From an archive | 2.32 | 1.14 | 0 | 3.47 (3.33-4.79) |
| Before | 0.05 | 4.93 | 0.70 (0.58-0.73) | 5.71 (5.13-5.73) |
| Now | 0.04 | 4.74 | 0.05 (0.05-0.05) | 4.84 (4.64-4.88) |

A FUSE directory misses every target here, except that of a job's end. Its time is its count of requests, and unpacking needs about 60% more of them than before. [The whole read](warm-cache-limit.md) has its own limit.
The mount's peak memory was 135 MiB for 50,000 new files, and 15 MiB to read one file of such a cache.

## The same on an idle machine

These figures replace those of whole jobs above. The three jobs and a fourth benchmark ran at once, each on its own eight CPUs of a 32-core EPYC, which raises the variance. Seconds of three alternating runs:

| Commit | Directory | `cxx` | `node` | `python` | `unpack`, 50,000 files |
|---|---|---|---|---|---|
| `c9d484f8` | tmpfs | 3.58 / 3.21 / 3.77 | 4.36 / 4.48 / 4.00 | 5.59 / 5.38 / 5.39 | |
| | Staged output | 4.06 / 3.70 / 3.82 | 4.68 / 4.17 / 4.18 | 5.18 / 5.23 / 5.54 | |
| | Cache | 5.10 / 4.76 / 4.97 | 6.18 / 5.48 / 5.60 | 7.78 / 6.20 / 6.82 | |
| Half an hour earlier | tmpfs | 3.73 / 4.03 / 3.58 | 4.17 / 3.56 / 3.94 | 5.80 / 6.09 / 5.53 | 1.62 / 1.48 / 1.75 |
| | Staged output | 3.89 / 4.01 / 4.33 | 4.47 / 4.30 / 5.03 | 5.87 / 5.87 / 6.89 | 3.46 / 2.68 / 3.05 |
| | Cache | 5.32 / 4.88 / 6.73 | 6.16 / 5.75 / 9.45 | 7.52 / 6.74 / 8.85 | 18.1 / 16.8 / 19.7 |

The host withheld CPU time during the third run of the earlier series. Its medians are 1.07, 1.13 and 1.01 times the tmpfs time for an output, and 1.42, 1.56 and 1.30 for a cache.
So an output is at its target within the noise, and the return to the writer's path has cost a cache up to a fifth of a whole job's time, and more than half of its rate of unpacking.

The fourth benchmark of `c9d484f8` was the default mode with `--files 50`, after paths from the working directory of several threads had lost their shared confirmation: `cxx` 13.3 / 12.9 / 13.4 s, and `node` 8.56 / 8.22 / 8.64 s.
Before that restriction they took 12.8 to 13.2 s and 7.98 to 8.13 s, and 0.3.0 takes 22.3 and 14.9 s.
