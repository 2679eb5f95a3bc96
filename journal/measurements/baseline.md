# Baseline

Commit `f14d832f1ff9eb6c3f539e0c6e96a99c1814df19`, tagged `baseline`, is the first that runs the main
job through crashes. Speed work is compared with it.

Method: `bench/compare.py --rows S1,S4,S5,R1,R2,R3 --runs 1 --files 4000`, three times, on 16 of the 32
virtual CPUs of an otherwise idle AMD EPYC (family 25) VM, over loopback. Each cell is the median and the
range. No run had an error or a wrong read.

| Row | Work | ramvol | Peer | Limit |
|---|---|---|---|---|
| S1 | tar, s | 8.42 (8.33-8.86) | bindfs 4.24 (3.88-4.25) | tmpfs 0.11 |
| S1 | git, s | 5.21 (5.06-6.04) | bindfs 1.69 (1.57-1.80) | tmpfs 0.35 |
| S1 | npm, s | 8.34 (8.31-9.06) | bindfs 1.99 (1.91-2.05) | tmpfs 1.68 |
| S1 | ccache, s | 5.92 (5.48-5.94) | bindfs 1.87 (1.79-2.09) | tmpfs 0.89 |
| S4 | 4 KiB p50, µs (both best on one CPU) | 106 (93-114) | Valkey 115 (115-122) | probe 35 |
| S4 | 4 KiB p99, µs | 237 (211-248) | Valkey 223 (215-266) | probe 82 |
| S4 | 1 MiB p50, µs | 995 (885-1,180) | Valkey 1,262 (1,180-1,303) | probe 967 |
| S4 | 1 MiB p99, µs | 1,352 (1,262-2,064) | Valkey 2,032 (1,769-2,867) | probe 3,408 |
| S5 | 4 KiB, thousand/s | 469 (451-568) | Valkey 273 (213-274) | probe 2,236 |
| S5 | mix, thousand/s | 15.9 (15.4-16.2) | Valkey 10.5 (9.5-10.8) | probe 56.5 |
| S5 | 1 MiB, GB/s | 2.31 (2.26-2.40) | Valkey 2.16 (1.68-2.25) | probe 8.07 |

| Row | Fault | Longest stall, ms | Target |
|---|---|---|---|
| R1 | SIGKILL of the leader's daemon | 13.5 (12.2-15.5) | 50 |
| R1 | SIGKILL of a follower's daemon | 3.4 (3.0-5.7) | 50 |
| R1 | SIGKILL of all three | 18.6 (15.3-20.1) | 50 |
| R2 | SIGKILL of the leader's anchor | 18.0 (5.9-20.1) | 250 |
| R3 | The leader is paused | 1,266 (1,074-1,423) | 2,000 |

R1-R3 are met, and no row of S1, S4 or S5 is. About half of the profile of the tar step is sleeping and
waking. In S5 the most popular volume takes a quarter of the load, so one daemon is the limit.
