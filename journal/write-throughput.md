# Saturated writes

**Problem.** Saturated writes reach about 2.5 times Valkey at 4 KiB and 1.3 times at 1 MiB, against a
target of 3.

**Profile of a leader**, on a loaded machine. At 4 KiB: 47% kernel, 11% CRC32C, 8% storing the page, and 17% cache misses on
the index and the page descriptors. At 1 MiB: 72% kernel, mostly copies and page allocation for the two
TCP sends. A 1 MiB write is copied nine times over all four processes, and the probe, which does no
consensus, reaches only 3 to 4 times Valkey.

Each row changes one thing in the same build. Twelve nodes on 16 CPUs of an idle EPYC (family 25) VM,
1 s runs in turn, all three runs. They are noisy: only the marked differences lie outside the first row's
range.

| Build | 4 KiB, one volume, thousand/s | 4 KiB, 32 volumes, thousand/s | 1 MiB, 32 volumes, per second | 1 MiB, depth 1, p50 µs |
|---|---|---|---|---|
| As committed | 214 / 222 / 269 | 802 / 722 / 840 | 3,234 / 3,289 / 2,782 | 836 / 958 / 958 |
| No prefetch of index entries and descriptors | **196 / 204 / 208** | 687 / 584 / 840 | 2,829 / 3,462 / 3,480 | **1,098 / 1,040 / 1,098** |
| No cache-bypassing stores on followers | 245 / 225 / 225 | 666 / 704 / 797 | 2,978 / 2,759 / 3,609 | 1,020 / 1,294 / 856 |
| Pollers run after 1 MiB of input, not 256 KiB | 221 / 184 / 177 | 812 / 490 / 614 | 3,523 / 3,627 / 2,617 | 1,049 / 950 / 885 |
| Follower lag limited to 8 MiB, not 32 | 230 / 244 / 249 | 754 / 645 / 782 | 2,656 / 3,437 / 3,036 | 877 / 1,114 / 786 |
| Fixed 4 MiB TCP buffers | 265 / 284 / 272 | 834 / 803 / 673 | 3,367 / 3,155 / 2,763 | 856 / 803 / 918 |

- Prefetching stays. So does the shorter input budget: with 1 MiB, a whole pipeline of 256 small writes
  fits into one batch, so the processes probably take turns instead of overlapping.
- Bypassing the caches stores a cold page in 84 ns instead of 204 in a microbenchmark. End to end it shows
  only as 13-15 µs of CPU per write against 15-16. It stays for that. A leader does not use it: reading
  the page back for the send took 719 ns against 360.
- The lag limit changes nothing, so the long tail at 1 MiB (p99 15-20 ms) is not follower lag. Its cause
  is not known.
- Fixed TCP buffers may help one volume, but need `CAP_NET_ADMIN`, and would disable autotuning on a real
  network. Not adopted.

**Rejected without building.** Splicing pages into the sockets would remove the leader's two largest
copies. But on loopback the receiver then reads the leader's pages at any later time, after they may have
been reused, and only a CRC would stand between that and a corrupt replica. It would also gain nothing
under TLS. Unix sockets between daemons would likewise speed up only a cluster on one machine.

**Next.** Forward a large write while it still arrives, and receive it straight into its pages.

## Idle cost

800 nodes with 30,000 renewing attachments on one 32-CPU VM used 2.1 / 1.55 / 1.6% of a core each. Skipping
the ticks of quiet replicas and answering idle heartbeats with the follower's own brought that to
1.39 / 1.43 / 1.36%; the two were measured only together. The target is 1%. At 250,000 writes/s that
machine is saturated either way, with a p99 above 1 s. The profile is flat: wake-ups are 14%, and the
rest is cache misses, since each of 800 processes runs cold.
