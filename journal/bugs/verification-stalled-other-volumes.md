# A verification stalled the other volumes of its nodes

`volume verify` raised the write latency of every volume that shared a node with the verified one.

## Cause

There were two. The digest visited the whole page index in the poll that applied the `kVerify` entry, because it must describe
exactly that log index. All three replicas did so at the same moment, so no quorum was left to hide it. And the check of the
pages took 512 of them, or 2 MiB, in each poll. A write needs several polls on two nodes, so that alone raised the median to 2 ms.

## Options

| Option | Verdict |
|---|---|
| Keep a running digest in the segment, as a sum over the pages | Not built. It adds a store to every write, changes the format, and no longer reads the index that it is meant to check |
| Stop applying entries until the scan ends | Not built. It moves the stall to the verified volume, for seconds |
| Scan in slices, and keep the versions that later entries displace | Chosen. The digest keeps its value, so replicas of two releases still agree during an upgrade |

The page index tells `DigestScanner` of each entry that it replaces or erases. A first version freed those entries only when no scan was
left, so verifications that always overlapped would have kept them forever. Now a scan frees what no later one needs, and at most 64 wait.
A slice digests 1,024 index entries or checks 64 pages.

## Figures

Three nodes on one 32-core AMD EPYC virtual machine. `ramvol bench --rate 1000 --duration 8s` writes 4 KiB to one volume while
`volume verify` of another repeats. Median and range of three alternating runs.

| | 0.3.0 | In slices |
|---|---|---|
| No verification, p99 | 0.77 ms (0.65-1.08) | 0.66 ms (0.60-1.34) |
| 2 GB, p50 | 2.0 ms (2.0-3.0) | 0.43 ms (0.36-0.53) |
| 2 GB, p99 | 15.8 ms (12.4-18.9) | 3.5 ms (3.1-3.6) |
| 14 GB, p99 | 73 ms (72-83) | 0.80 ms (0.79-2.07) |
| 14 GB, maximum | 132 ms (96-137) | 6.4 ms (6.4-12.2) |
| One verification of 14 GB | 3.1 s (3.1-4.2) | 3.1 s (3.1-4.2) |

The two changes were not measured apart. The p99 beside 2 GB is higher than beside 14 GB, and its cause was not found.

## Tests

`DigestScannerTest` bounds the slices and compares overlapping scans with the digest taken at once. The planted bug
`digest_omits_displaced_pages` shows that the simulator notices a wrong one.
