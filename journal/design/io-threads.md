# I/O threads, and the other costs of a large write

## Problem

With TLS, three nodes on an EPYC of family 25, which lacks AVX-512, stored 5,100 to 5,300 writes of the mix per second, at 620 to 650 µs of CPU each. The targets are 10,500 and 430 µs.
One event loop did all of a node's work. All figures are of the set-up of `bench/compare.py --rows S10`, with variants switched in one build and run in turn.

## Profile and roofline

Percent of the CPU time of the client and three daemons, on family 26. One run each.

| Work | Saturated, AVX-512 | Saturated, OpenSSL's cipher | 940 writes/s, AVX-512 |
|---|---|---|---|
| Encryption; decryption | 16; 8 | 46 together | 7; 5 |
| `sendmsg`, which on loopback includes the receiver's TCP | 20 | 24 for the whole kernel | 16 |
| `recv` | 8 | | 7 |
| Checksums and stores into pages | 9 | 6 | 4 |
| The rest of the daemon: index, allocator, undo log, Raft | 14 | 11 | 13 |
| Polling and sleeping | 6 | | About 30 |
| The client, with the generator of its data | 12 | 9 | 15 |
| Page faults | 0.8 | | 0.5 |

A write of the mix has 184 KiB, and passes the cipher four times. On family 25 that takes at least 150 µs with the best library of Debian 12 ([the ciphers](tls-record-layer.md#without-avx-512)). Without TLS the same write costs 340 to 400 µs there, so
**the roofline is 490 to 550 µs**, above the target. 10,500 writes/s leave each loop 286 µs for a write, which only threads can reach.

No copy or checksum was left to remove: [the earlier rounds](../measurements/write-throughput.md) say why each exists. Encryption is twice as slow as decryption, because it reads pages from RAM.
Prefetching the page four ahead, whole or its first 512 bytes, changed its share by at most a point.

## Designs

Family 25, idle, three runs in turn. Both columns use libgcrypt.

| Design | Thousand writes/s | CPU for a write, µs | Rebuild, GB/s |
|---|---|---|---|
| One loop | 6.2 / 5.6 / 5.3 | 545 / 611 / 640 | 0.58 / 0.68 / 0.60 |
| Threads own whole connections, and exchange copies of the plaintext with the loop | 8.1 / 7.6 / 7.8 | 991 / 1,079 / 1,073 | 0.36 / 0.29 / 0.33, from half the load |

**The first design lost.** It never touched the segment, which made it simple to reason about. But each byte crossed between two cores' caches in each direction, and that cost three quarters more CPU time for a third more writes.
A rebuild has two chunks in flight, so the two extra wake-ups on each side halved its rate. We had expected the copies to cost a tenth.

**The second design only sends**, straight from the segment's pages. The thread reads them from RAM, as the loop would have, so no byte changes caches. Its price is the send barrier in the allocator.
It needs no migration of sockets, timer or state besides a count of queued bytes, and is chosen for each flush.

The design in which a thread also receives and decrypts is commit `b0f794e1`. It is in the history through a merge that keeps none of its changes.
Receiving on threads without a copy would need them to verify and store into the segment, while the loop allocates pages for a frame whose header it has not seen. It was not built.

## Result

Sixteen CPUs of an idle VM of family 25, three alternating runs. It was slower than the VM of the table above. "Before" is `edc7ec71`. "One loop" is the new build without threads, so it shows libgcrypt and the smaller changes alone.

| Work | Before | One loop | With threads |
|---|---|---|---|
| Mix, saturated: thousand writes/s | 5.1 / 4.3 / 5.0 | 4.6 / 4.5 / 5.8 | **6.4 / 7.0 / 8.0** |
| Its p99, ms | 15.9 / 18.5 / 16.8 | 16.0 / 19.1 / 12.1 | 12.1 / 14.4 / 8.7 |
| Its CPU for a write, µs | 654 / 768 / 680 | 718 / 732 / 569 | 813 / 770 / 704 |
| 4 KiB, saturated: thousand writes/s | 171 / 155 / 185 | 196 / 195 / 196 | **250 / 254 / 248** |
| Its CPU, µs | 21.4 / 23.8 / 20.3 | 19.1 / 19.1 / 19.3 | 22.0 / 22.9 / 22.5 |
| 4 KiB, depth 1: p50, µs | 36 / 35 / 32 | | 35 / 34 / 32 |
| Mix at 940 writes/s, Foxtail's load on three nodes: CPU, µs | 1,018 / 1,068 / 969 | | 935 / 1,005 / 819 |

Threads add two fifths to the saturated rate, for 5 to 24% more CPU time than the same build needs without them. **On family 25, S10 stays missed**: 2,100 to 2,700 writes/s for each node instead of 3,500, and 0.26 to 0.31 cores at Foxtail's load instead of 0.17.
The mix's gain from libgcrypt is within the noise of these runs. On 8 CPUs of a busy VM of family 26, two runs gave 11.4 / 11.1 thousand writes/s at 497 / 490 µs with threads, and 8.4 / 8.9 at 416 / 390 µs without. So there the rate is met with threads, and the CPU time only without.

Two smaller changes:

| Change | Work, on the busy VM of family 26 | Without | With |
|---|---|---|---|
| Polls last only 25 µs in a large write that follows an idle period | Mix at 940 writes/s: CPU, µs | 946 / 874 | 614 / 706 |
| The same | Its p50, µs | 500 / 416 | 397 / 451 |
| The same | 1 MiB, depth 1: p50, µs | 741 / 758 | 717 / 709 |
| The allocator saves each counter once in a transaction, which halves the undo records of a page | Not measured by itself | | |

**Restarts.** Twelve SIGKILLs of daemons that had two or three threads, under the saturated mix with verified reads on 8 CPUs, caused no election, error or wrong read. The longest stalls of the two runs were 101 and 50 ms, and a run without a kill had 44 ms from its queues.
So that load cannot show the bound of 50 ms. ThreadSanitizer found nothing in the tests of `src/net`, or in daemons under that load with their threads running.

## The rebuild

A single copy had two chunks of 56 KiB in flight, so wake-ups decided its rate: a third of its profile was polling. Threads do not help it, since its loop is not saturated. `CopyChunkSizer` lets the chunks grow instead.

| Chunks | Family 25, idle: GB/s | Ratio of the p99 | Simulated cell of 33 nodes at 1 GB/s: seconds; p99, ms |
|---|---|---|---|
| 56 KiB, before | 0.66 / 0.55 / 0.62 | 1.8 / 1.3 / 1.3 | 9.97; 1.60 |
| Always 128 KiB | 0.85 / 0.92 / 0.90 | 0.7 / 0.9 / 1.1 | [Earlier](../measurements/copy-speed.md#the-simulator): 9.7; 3.46 |
| Grow and shrink by a page, around twice the shortest latency | Not run | | 10.38; 1.79 |
| The same, but shrink by four pages | 0.57 / 0.69 / 0.62 | 1.0 / 0.9 / 1.0 | 10.00; 1.65 |

**A wrong guess:** that twice the shortest latency leaves room to grow. If the CPUs decide, two chunks in flight already take that long. So chunks now also grow to 128 KiB while they take under 400 µs, which is less than the simulated cell's round trip allows anyway.
Without the limit of 128 KiB, three runs on an overloaded VM of family 26 gave 0.61 to 0.68 GB/s, at 2.2 to 3.4 times the p99. R6's 1 GB/s was still missed on family 25, even with a fixed 128 KiB.

At `7d76cff1`, three runs on 16 idle CPUs gave 0.865 / 0.858 / 0.829 GB/s, at 1.22 / 0.83 / 1.23 times the p99. The copy started after 0.08 / 1.05 / 0.08 s.

### A node's only copy

In a profile of that copy, the scheduler and the polls were the top entries at both ends, with about a third of the samples. So two chunks of 128 KiB were too little in flight.
The loopback runs are on an idle VM of family 25, in turn. The simulated cell is `make fleet-sim FLEET_OPTIONS="--nodes 33 --racks 11 --volumes 1238 lose-node"`, whose p99 is 0.79 ms before the loss.

| Chunks grow to | Loopback: GB/s | Ratio of the p99 | Simulated cell: seconds | Its p99, ms |
|---|---|---|---|---|
| 128 KiB within 400 µs | 0.88 / 0.83 / 0.78 | 0.5 / 0.8 / 0.7 | 9.90 / 9.89 / 9.63 | 1.67 / 1.62 / 1.65 |
| 256 KiB within 400 µs | 1.16 / 0.90 / 1.03 | 1.2 / 0.9 / 1.5 | | |
| 256 KiB within 600 µs | | | 10.23 | 1.79 |
| 256 KiB within 800 µs | 1.47 / 1.29 / 1.42 | 1.1 / 1.5 / 1.3 | 10.17 | 2.30 |
| On a slower VM: 128 KiB within 400 µs | 0.74 / 0.74 / 0.81 / 0.75 / 0.74 | 1.2 / 0.9 / 1.1 / 1.1 / 1.0 | | |
| On that VM: **256 KiB within 800 µs, for a node's only copy** | 0.95 / 1.03 / 0.99 / 1.01 / 0.95 | 1.5 / 1.1 / 0.8 / 0.9 / 1.3 | 9.89 / 9.90 / 9.78 | 1.67 / 1.68 / 1.62 |

Larger chunks for every copy would have met the target of the benchmark, at the cost of the fleet's case. There a target has three or four copies, which already fill its link, so larger chunks only lengthen the queue.
**The gain of a third therefore applies only to a target with one copy**: a large volume, a lightly filled node, or the end of a rebuild. It reaches 1 GB/s in two of five runs. The simulated cell's p99 is 2.05 to 2.12 times its earlier value with or without the change, which misses the limit of 2.

## Against release 0.3.0

The earlier tables compare with a commit of this release. These are three alternating runs of `4f265de` and `9b3d5548`, on 16 CPUs of an idle VM of family 25, with the cases of `bench/compare.py`.

| Work | 0.3.0 | 0.4.0 | Target |
|---|---|---|---|
| Mix with TLS, saturated: thousand writes/s on three nodes | 3.6 / 5.0 / 3.6 | 6.6 / 6.6 / 6.8 | 10.5: **missed** |
| Its CPU for a write, µs | 889 / 655 / 892 | 853 / 773 / 779 | 430: **missed**, and within the range of 0.3.0 |
| The same at 940 writes/s | 1,265 / 1,057 / 1,178 | 1,009 / 1,098 / 1,058 | 540, which is 0.17 cores for each node: **missed** |
| Rebuild, GB/s | 0.52 / 0.45 / 0.55 | 0.88 / 0.83 / 0.78, before the change above | 1 |
| Its start, s | 20.1 / 20.0 / 19.2 | 1.08 / 0.02 / 0.08 | 3 |
| Stall, ms, after SIGKILL of the leader's daemon | 14 / 12 / 12 | 12 / 19 / 14 | 50 |
| Of all daemons | 13 / 13 / 14 | 13 / 15 / 15 | 50 |
| Of the leader's daemon with TLS, after a saturating load has started two or three I/O threads in each | 17 / 13 / 19 | 15 / 20 / 24 | 50 |
| Of all such daemons | 14 / 12 / 23 | 17 / 21 / 19 | 50 |
| Of the leader's, while that load runs; without a kill | 28 / 33 / 37; 14 / 28 / 22 | 31 / 37 / **53**; 9 / 13 / 11 | 50 |
| Of the leader's anchor | 79 / 79 / 17 | 17 / 9 / 18 | 250 |
| After SIGSTOP of the leader | 1,110 / 1,459 / 1,366 | 1,180 / 1,174 / 1,174 | 2,000 |

No run had an error, and no kill of a daemon caused an election.

**What stands in the way of S10.** In one further run on that processor, a write took 410 µs without TLS and 847 µs with it, at 9,000 and 6,600 writes/s. So the write without any cipher already takes 95% of the target, and misses the rate.
With TLS the profile of the client and the daemons had 37% in the kernel, 32% in libgcrypt (270 µs), 13% in the daemon's own code, 8% in libc, 6% in checksums and 4% in the client's. The largest functions were the two copies of the sockets (11%), `memmove` (6%) and CRC32C (6%).
Removing all of the daemon's own code would leave 740 µs. The target needs a processor with AVX-512, or a network card that encrypts, so we changed nothing for it.

## S4 to S8 beside Valkey

One run of `bench/compare.py --rows S4,S5,S6,S7,S8 --runs 1 --seconds 1`, on 8 CPUs of a VM of family 26 whose other CPUs had a load of 50 to 60. **It is too noisy to compare with earlier runs**, which had 16 idle CPUs.
These rows use no TLS, and so no I/O thread. A ratio above 1 means that ramvol is better.

| Row | Work | Ratio to Valkey | Target |
|---|---|---|---|
| S4 | 4 KiB: p50; p99 | 1.89; 0.51 | 2 |
| S4 | 1 MiB: p50; p99 | 0.96; 0.86 | 2 |
| S5 | Rate of 4 KiB; mix; 1 MiB | 0.87; 1.33; 1.00 | 3 |
| S6 | CPU time of 4 KiB; mix | 0.55; 1.21 | 2 |
| S7 | Many volumes; 256 readers | 0.54; 0.64 | 2 |
| S8 | 62,600 writes/s of 4 KiB, and 0.81 GB/s of 1 MiB | Ceph was not run | |
