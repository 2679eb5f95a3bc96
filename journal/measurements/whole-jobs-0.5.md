# Whole jobs with 0.5.0

**Question:** what do this release's fixes cost a whole job? Among them are the private mount's single copy of a page, the tracking of background writers, and writers without asynchronous reads.

`edc7ec7` and `39259923` ran alternately, three times each, on an otherwise idle virtual machine with 32 EPYC cores. The network was emulated, with a round trip of 1.5 ms.

```sh
sudo bench/jobs.py --no-clean-up --runs 1 --systems tmpfs,ramvol:output,ramvol:cache,ramvol:async
```

Each cell has the three runs, as multiples of the tmpfs time of the same run. The C++ job ran too, but its rows were not kept.

| Job | Directory | 0.4.0 | 0.5.0 |
|---|---|---|---|
| Node | Output | 1.09, 1.02, 1.10 | 0.99, 1.20, 1.08 |
| | Cache | 1.41, 1.27, 1.52 | 1.36, 1.64, 1.54 |
| | `--async` | 2.54, 2.22, 2.57 | 2.28, 2.95, 2.37 |
| Python | Output | 0.97, 1.06, 0.99 | 1.05, 0.98, 1.32 |
| | Cache | 1.29, 1.52, 1.31 | 1.31, 1.31, 2.11 |
| | `--async` | 2.24, 2.63, 2.49 | 2.46, 2.19, 3.37 |
| The whole command, in seconds | | 74.3, 81.5, 77.3 | 75.5, 79.5, 91.5 |

The medians differ by less than the runs do. The largest rise is 9%, for Node in a cache. During the third run of 0.5.0, the virtual CPUs waited 8.3 s for their host, against under 0.1 s in the others.
