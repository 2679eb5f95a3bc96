# Large and saturated writes

## First round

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
- The lag limit changes nothing, so the long tail at 1 MiB (p99 15-20 ms) is not follower lag. The
  second round found its cause.
- Fixed TCP buffers may help one volume, but need `CAP_NET_ADMIN`, and would disable autotuning on a real
  network. Not adopted.

**Rejected without building.** Unix sockets between daemons would speed up only a cluster on one machine.

## Second round

All figures are from 16 CPUs of an idle EPYC (family 25) VM, unless they say otherwise. Environment
variables switched each change in one build, and the variants ran in turn for 1 s each. All three runs are
listed. There were three series of runs, A, B and C, on different VMs, so compare only within one. Placement
changes with every run, and differences below 10% are within the noise.

### Profile

Saturated, in series A, with payloads already stored as they arrive. CPU time of all processes, in µs per write:

| Work | 1 MiB | 4 KiB |
|---|---|---|
| Two copies into sockets | 650 | 2.0 |
| Two copies out of sockets | 450 | 1.2 |
| The leader's copies out of the ring and into pages | 390 | 1.3 |
| The followers' copies into pages | 290 | 0.7 |
| The client's copy into the ring | 220 | 1.0 |
| Four checksums | 440 | 1.6 |
| The benchmark generates the data | 180 | 0.7 |
| Page descriptors and allocation, on a fragmented segment | 260 | 0.8 |
| Waking other threads | 150 | 1.7 |
| The rest, of which no function is above 2.5% | 1,140 | 14.9 |
| All | 4,170 | 25.9 |

The rest includes the kernel's work per packet, and at 4 KiB the protocol. With all cores copying, one copy
of 1 MiB takes 150 to 320 µs, where an otherwise idle core needs 60 to 120. Three times Valkey at 1 MiB is
6.7 GB/s, or 2,500 µs per write with 16 evenly busy CPUs. The copies, the checksums and the generator alone
take 2,600. The probe reaches 7.7 GB/s with six copies, constant data and no checksum.

**The tail at 1 MiB was queueing.** The benchmark kept 16 writes in flight for ramvol and 8 for Valkey. In a
closed loop they collect at the busiest leader. With 8, throughput was 2,543 / 2,402 writes/s against
2,428 / 2,172 / 2,213, and p99 was 6.7 / 8.6 ms against 21 / 24 / 31. Uniform traffic with 16 still had
16 ms, so skew is not the cause. The suite now keeps 8 in flight for both systems. That changes the
benchmark, not the product.

### Kept

| Change | Work | Without | With |
|---|---|---|---|
| Send to the standby after the commit (B) | 1 MiB, depth 1, p50 µs | 766 / 676 / 668 | 713 / 586 / 569 |
| The same (C) | | 700 / 725 / 885 | 627 / 684 / 745 |
| Store a payload while it arrives (A) | 1 MiB, depth 1, p50 µs | 872 / 770 / 729 | 942 / 692 / 680 |
| The same (C) | | 983 / 733 / 664 | 627 / 684 / 745 |
| The same (C) | Its CPU, µs | 2,428 / 1,815 / 1,612 | 1,573 / 1,650 / 1,832 |
| The same (B) | Mix, thousand/s | 16.2 / 14.9 / 14.4 | 17.3 / 15.9 / 16.4 |
| The leader also bypasses the caches for it (B) | 1 MiB, saturated, CPU µs | 3,186 / 3,200 / 2,762 | 2,810 / 2,694 / 2,670 |
| Descriptor prefetches (C) | Mix, CPU µs | 727 / 616 / 602 | 635 / 551 / 591 |
| The same (C) | 4 KiB, CPU µs | 20.8 / 20.9 / 20.7 | 20.1 / 21.1 / 19.7 |
| Up to 15 small writes in one append (B) | 4 KiB, one volume, thousand/s | 154 / 178 / 202 | 234 / 209 / 169 |
| The same (C) | 4 KiB, 32 volumes, CPU µs | 20.9 / 25.5 / 21.5 | 20.1 / 21.1 / 19.7 |
| [Short polls under bulk load](../design/polling.md) (C) | Mix, CPU µs | 687 / 652 / 684 | 635 / 551 / 591 |
| 32-byte instead of 16-byte streaming stores (microbenchmark, family 26) | 1 MiB of scattered pages, µs | 91 | 54 |

- **The standby.** The leader's one thread is the critical path at depth 1, and it made both copies before
  it read the first acknowledgement. The second copy now overlaps with the client's next write. If the chosen
  follower stalls, a large write waits for the hedge delay, as a small one does.
- **Storing while it arrives** (`PayloadStager`, `StagedPayload`) verifies and stores each chunk of up to
  256 KiB while it is in the cache. It works alike for a socket, TLS and a ring. The bytes are first copied
  into the daemon's buffer, so a client that changes them later changes nothing. The frame stays complete
  in that buffer, so staged pages may be dropped at any time, and the protocol is unchanged. In series A it
  cost CPU at saturation (5,685 / 4,298 / 4,558 µs per MiB against 4,496 / 3,653 / 3,831), while it still
  prefetched each target page and the leader used ordinary stores. In B it did not (2,902 / 2,880 / 3,313
  against 3,120 / 3,014 / 3,247).
- **The descriptor prefetches of the first round were not in the binary.** GCC finds no side effect in a
  function that only prefetches, and deletes its calls. The profile showed misses exactly where they were
  prefetched, and `objdump` showed why.
- Each flush also sends short output before payloads. That was not measured by itself.

### Rejected

Each commit is reverted by a later one.

| Attempt | Work | Without | With |
|---|---|---|---|
| A second thread for large sends, `d59bd61` (A) | 1 MiB, depth 1, p50 µs | 942 / 692 / 680 | 795 / 713 / 672 |
| The same (A) | 1 MiB, saturated, per second | 1,909 / 2,219 / 2,307 | 2,364 / 2,246 / 2,106 |
| The same, with TLS (B) | 1 MiB, one volume, depth 4, per second | 630 / 501 / 641 | 637 / 691 / 594 |
| io_uring for readiness and batched sends, `1cfac77` (A) | 4 KiB, depth 1, p50 µs | 24 / 22 / 31 | 24 / 26 / 41 |
| The same (A) | 4 KiB, saturated, thousand/s | 604 / 546 / 562 | 511 / 561 / 544 |
| Splicing pages into the sockets, `f7d6138` (A) | 1 MiB, saturated, per second | 2,428 / 2,172 / 2,213 | **2,698 / 2,768 / 2,819** |
| The same (A) | 1 MiB, depth 1, p50 µs | 905 / 1,106 / 791 | 827 / 999 / 934 |
| One loop for the copy and CRC of four pages, `3c58efd` (B) | 1 MiB, depth 1, p50 µs | 770 / 688 / 676 | 766 / 676 / 668 |
| The same (B) | Mix, thousand/s | 17.3 / 15.9 / 16.4 | 15.2 / 15.3 / 16.6 |
| Sleeping 100 µs between batches under bulk load, `521befa` (C) | 4 KiB, saturated, CPU µs | 20.1 / 21.1 / 19.7 | 19.7 / 19.0 / 19.7 |
| The same (C) | Its p50, µs | 1,237 / 1,171 / 1,065 | 1,311 / 1,221 / 1,286 |

These changed only a constant or one line, and have no commit:

| Attempt | Work | Without | With |
|---|---|---|---|
| Prefetching the next free pages, for the TLB (B) | 4 KiB, saturated, thousand/s | 731 / 697 / 730 | 672 / 681 / 660 |
| 1,024 writes in flight per thread, not 256 (B) | The same | 672 / 681 / 660 | 641 / 638 / 573 |
| Pollers run after 1 MiB of input (B) | The same | 672 / 681 / 660 | 582 / 791 / 663 |
| Receiving in chunks of 64 KiB (B) | 1 MiB, depth 1, p50 µs | 782 / 754 / 885 | 774 / 897 / 922 |

- **Splicing gains a quarter, and is unsafe.** The receiver reads the leader's pages at any later time, even
  after the daemon has died and its successor has reused them. Only the CRC would prevent a corrupt replica,
  and it is no guard here: all pages that end in their own CRC32C have the same checksum. It also gains
  nothing under TLS. `MSG_ZEROCOPY` reports when pages are free, but copies on loopback, and was not built.
- **The second thread** should have halved the leader's largest cost. Probably it reads the pages from another
  cache, and so is slower by as much as it saves. That was not profiled.
- **io_uring** saves system calls, which are about 1% of the profile. It was built with one-shot polls and one
  submission per flush; receives still used `recv`.
- **The fused loop** halves an ordinary store with its checksum (121 to 70 µs per MiB), but not a streaming
  one (63 to 61).
- **Receiving straight into the pages** was measured only as a microbenchmark: 1 MiB over loopback TCP on a
  busy family 26 VM, in four runs. The receiver was busy for 197 / 205 / 155 / 123 µs, against
  217 / 222 / 163 / 101 when it stores chunks from its buffer, and 245 / 246 / 192 / 102 when it waits for the
  whole frame. The kernel's copy into cold pages costs about what the saved copy does. A frame would also be
  lost whenever its pages had to be released, so it was not built.
- **Forwarding a write while it arrives** was not built. The leader's thread is busy for that whole time, so
  it would only reorder its work.

### Result

Two runs of `bench/compare.py --rows S4,S5,S6 --seconds 1` in series C; the mean of both.

| Row | Work | ramvol | Valkey | Ratio | Target |
|---|---|---|---|---|---|
| S4 | 1 MiB p50, p99, µs | 698, 1,210 | 1,311, 2,015 | 1.88, 1.67 | 2 |
| S5 | 4 KiB, thousand/s; p99, ms | 674; 5.1 | 297; 9.0 | 2.27 | 3 |
| S5 | Mix | 15.1; 7.8 | 10.5; 7.1 | 1.44 | 3 |
| S5 | 1 MiB, GB/s; p99, ms | 3.12; 7.1 | 2.22; 6.3 | 1.41 | 3 |
| S6 | 4 KiB, mix, CPU µs | 20.8, 683 | 31.3, 816 | 1.50, 1.19 | 2 |

Every one still misses. At depth 1, ramvol now equals the probe (737 µs), which makes both copies first. In
the same series the first working commit took 918 / 954 / 1,024 µs at depth 1 against 627 / 684 / 745, and
598 / 610 / 651 µs of CPU per write of the mix against 635 / 551 / 591 (on 512 MiB; the suite uses 1 GiB).

## Third round

Two machines were used, and environment variables again switched each change in one build. **Idle** is 16 CPUs of
an idle EPYC (family 25) VM, with runs of 0.5 to 0.8 s in turn. **Shared** is 10 or 12 CPUs of a family 26 VM at a
load of 50 to 160, with real-time priority. Its throughput varies by 30% between runs, so small changes were judged
there by their samples in a profile, divided by those of a function that they leave alone.

### Profile

The leader of one volume with 1 MiB writes, on the shared VM, in percent of its thread's time:

| Work | Depth 1 | Through NBD, saturated |
|---|---|---|
| The kernel's copies into two sockets | 17 | 23 |
| Zeroing the sockets' pages | 6 | 6 |
| Waking the followers, about once per packet | 7 | 10 |
| The rest of the kernel: TCP for both ends, and at depth 1 about 15 of polling | 47 | 35 |
| The copy out of the ring | 5 | 7 |
| The checksum | 5 | 4 |
| The store into pages | 3 | 4 |
| Busy | 98 | 95 |

So the two sends are three quarters of the one thread that bounds a volume, and everything on the receiving side
is a sixth. Even at depth 1 the second send delayed the next write. Saturated 4 KiB writes have a flat profile:
of the time of all ramvol processes, waking threads is 10%, checksums 8%, the kernel's copies 6%, the other copies
8%, the allocator 3% and the clock 2%.

### The relay

The leader sends a large backlog only to the follower in its quorum, and asks it to pass the entries on from its own
log (`raft/leader_relay.cc`). The standby answers the leader as before. A relayed append is the leader's own message,
delayed, and the relay sends only entries that it knows to match. So no safety argument changes.

| Work | Machine | Without | With |
|---|---|---|---|
| 1 MiB, depth 1, p50 µs | Idle | 659 / 664 / 750 | 494 / 668 / 569 |
| Its p99, µs | Idle | 1,204 / 1,122 / 1,483 | 909 / 1,122 / 991 |
| Its CPU, µs | Idle | 1,651 / 1,624 / 1,605 | 1,655 / 2,037 / 1,862 |
| The same p50 | Shared | 659 / 709 / 815 / 827 | 618 / 524 / 459 / 627 |
| NBD, 1 MiB, per second | Idle | 1,690 / 1,610 / 1,480 | 1,750 / 1,910 / 2,140 |
| The same | Shared | 1,106 / 1,361 / 1,667 / 1,010 | 1,841 / 1,457 / 2,029 / 1,940 |
| 1 MiB, 32 volumes, per second | Idle | 2,960 / 2,900 / 2,590 | 3,040 / 2,710 / 2,610 |
| 4 KiB, 32 volumes, thousand/s | Idle | 631 / 613 / 640 / 688 | 606 / 616 / 629 / 597 |

It moves work and removes none, so it helps one busy volume and not many. At depth 1 the relay probably polls for
longer, which would explain the CPU time. These runs relayed from a backlog of 128 KiB. Because of the last row the
threshold is now 512 KiB; the mix was the same with either, and the last row was not repeated.

- The first version kept at most 4 MiB of relayed entries in flight, and gained nothing under saturation. A request
  waits behind payloads, so the standby fell 32 MiB behind and the leader took over again. The lag limit is now the
  only window.
- Entries on two routes overtake each other, and each rejection would send the rest of the log again. So only one
  route has entries in flight, and a heartbeat names the last acknowledged entry.
- A link that expects an answer closes after 2 s without one, and the standby never answers the relay. The relay
  therefore sends without that expectation.
- If the relay refuses, or the standby is silent for 250 ms or falls far behind, the leader sends the entries itself
  and does not relay for 1 s.

### Other changes that were kept

| Change | Work | Without | With |
|---|---|---|---|
| Send a large entry from the receive buffer (shared) | Samples of the sends' copies, per sample of the page store, at depth 1 | 3.16 / 3.14 / 3.18 | 1.25 / 1.47 / 1.09 |
| The same | With 24 volumes | 2.67 / 2.85 / 3.11 | 1.95 / 1.86 / 1.89 |
| The same | NBD, 1 MiB, per second\* | 1,248 / 1,556 / 1,619 | 1,765 / 1,820 / 1,939 |
| The same | 1 MiB, depth 1, p50 µs\* | 610 / 618 / 700 | 477 / 610 / 639 |
| [Poll for the rest of a frame](../design/polling.md#the-tail-of-the-saturated-mix) (idle) | 1 MiB, 32 volumes, p99 ms | 5.7 / 7.0 / 6.9 | 5.6 / 6.0 / 5.7 |
| The `crc32` instruction below 256 bytes (shared) | 4 KiB: samples of all checksums, per sample of the page store | 3.28 / 2.83 / 1.35 | 2.18 / 1.95 / 0.95 |
| The same (idle) | 4 KiB, thousand/s | 636 / 632 / 684 / 701 | 606 / 616 / 629 / 597 |
| Prefetch the index for every extent of a batch (shared) | NBD, 4 KiB: samples of the index, per sample of the page store | 2.64 / 3.06 / 3.55 | 2.25 / 1.49 / 2.13 |

\* The three of six runs in which the host took the least time from the VM, sorted.

- **The receive buffer.** Pages are stored past the caches, so the kernel read each payload back from RAM, in 256
  parts. The transport now keeps a large frame's buffer until the next flush, and the first send uses that. The entry
  is still published before it is sent.
- **Short checksums.** With AVX-512, ISA-L needs 21 ns for 4 bytes, against 3 ns. The idle VM shows no gain, and
  possibly a loss. Its column "With" is the reference that was also the slowest of the five variants in that series,
  three of which had this change and reached 598 to 688.

All changes together, on the shared VM, six runs in turn:

| Work | Before | After |
|---|---|---|
| 1 MiB, depth 1, p50 µs | 795 (737-864) | 602 (541-709) |
| Its p99, µs | 1,638 (1,409-2,146) | 1,151 (897-2,212) |
| NBD, 1 MiB, per second | 1,075 (905-1,228) | 1,620 (1,539-1,744) |
| NBD, 4 KiB, thousand/s | 160 (110-181) | 221 (196-256) |
| Mix, 24 volumes, thousand/s | 12.3 (9.0-13.4) | 12.6 (10.9-15.2) |
| Its p99, ms | 8.7 (7.0-13.4) | 8.0 (5.7-9.5) |
| 1 MiB, 24 volumes, per second | 2,486 (2,427-2,941) | 2,594 (2,173-2,826) |

### Rejected

These changed one or two lines, and have no commit.

| Attempt | Work | Without | With |
|---|---|---|---|
| Ordinary stores for large payloads, so that sends find them in the cache (idle) | 1 MiB, depth 1, p50 µs | 494 / 668 / 569 | 791 / 721 / 795 |
| The same | 1 MiB, 32 volumes, CPU µs | 2,826 / 2,862 / 3,121 | 2,901 / 3,233 / 3,429 |
| Batches of 64 pages for the standby, counting only unsent ones (shared) | 4 KiB, `sendmsg` per write | 0.15 / 0.19 | 0.18 / 0.14 |
| No standby (idle) | 4 KiB, 32 volumes, CPU µs | 22.6 / 22.1 / 22.1 / 22.8 | 22.2 / 22.4 / 21.2 / 21.6 |

- **Ordinary stores** had looked 13% better for the mix on the shared VM. Sending from the receive buffer gets the
  cached source without them.
- **Copying from the ring straight into the pages** was not built. It could save at most the 7% above, and it needs
  the buffer gone that halves the cost of the send.
- **A safe splice** was not built. Holding pages until they are acknowledged is not enough: after a truncation or a
  daemon's death, an old socket still refers to them. A spliced counter behind the payload would reveal that on
  loopback, but not after a retransmission. Splicing the private receive buffer would be safe, given an
  acknowledgement in the transport. But between machines the default is TLS, where it saves nothing.

### Single factors

| Factor | Work | With | Without |
|---|---|---|---|
| A leader on the writer's machine, through a ring; otherwise loopback TCP (idle) | 4 KiB, depth 1, p50 µs | 29.3 / 23.8 / 24.8 | 39.2 / 38.9 / 38.1 |
| The same | 1 MiB, depth 1, p50 µs | 494 / 668 / 569 | 750 / 709 / 750 |
| The same, [on separate machines](separate-machines.md#the-leader-on-the-writers-machine) | 4 KiB, depth 1, p50 ms | 2.33 / 1.93 / 2.13 | 3.46 / 3.70 / 3.08 |
| One write per peer for all groups; otherwise a flush after each group (idle) | 4 KiB, 32 volumes, thousand/s | 606 / 616 / 629 / 597 | 598 / 645 / 599 / 640 |

Batching across groups gains nothing with 8 replicas on a node and 11 peers, where two groups rarely share a
connection. It was not measured with a node's full 113 replicas.

Calls of `malloc` per write, counted by a preloaded library:

| Work | Client | Three daemons |
|---|---|---|
| 4 KiB, depth 1 | 4.0 | 1.8 |
| 4 KiB, depth 256 | 4.1 | 1.8 |
| 1 MiB | 8.7 | 11.0 |

By the code, the client's are the batch's vector, a callback and the nodes of two deques, and the daemons' are mostly
the nodes of the log's deque. At 3% of the profile they were left.

**What remains.** With many volumes all CPUs are busy, and the nine copies are unchanged, so S5 and S6 stay missed.
The next candidate for 4 KiB is to merge consecutive small writes of a block volume in the client, as the NBD export
does. The work per entry that it would share is about a quarter of the profile.

## Fourth round

Twelve nodes on 16 CPUs of idle EPYC (family 25) VMs. Environment variables switched each change in one build, for three runs of 0.6 s in random order.

**Profile at 1 MiB**, in µs per write, of 3,530: the four checksums 530, the ring's two copies 440, the copies into sockets 430 and out of them 400, the
generator 180, wake-ups 170, and the three stores into pages 100. The CPUs were 46% idle, since 8 writes in flight queue at the busiest leader.
At 4 KiB, of 27 µs: the kernel 12.2, `memmove` 2.4, checksums 1.5, and no function of ramvol above 0.8.

**Roofline.** Three times Valkey leaves 2,500 µs per write on 16 evenly busy CPUs. The copies, checksums and generator take 2,080 of them. No checksum can go: the leader's keeps a client's bad payload out of the log, where
followers would refuse it for ever, and a follower's keeps the leader's bad RAM from being acknowledged. So the attempts were to make the passes over the data cheaper.

| Attempt | 1 MiB, depth 1: p50, µs | 1 MiB, per second | Mix, thousand/s |
|---|---|---|---|
| `049eba2` | 664 (594-700) | 2,845 (2,630-3,105) | 14.3 (14.1-15.6) |
| With credits | 619 (582-733) | 2,638 (2,637-2,942) | 14.9 (14.3-15.6) |
| No retained buffers; the rows below have none either | 586 (582-729) | 2,597 (2,535-2,627) | 15.0 (14.6-15.1) |
| Prefetch the next page before each checksum | 754 (598-762) | 2,657 (2,630-2,797) | 14.7 (14.7-15.8) |
| Receive 64 KiB at a time, to stay in the L2 cache | 610 (602-741) | 2,497 (2,472-2,608) | 14.8 (14.4-15.1) |
| Write the ring past the caches | 672 (639-786) | 2,663 (2,400-2,833) | 14.8 (14.8-15.1) |
| No staging | 774 (774-1,008) | 2,298 (2,290-2,333) | 13.3 (13.2-14.6) |
| No staging, and one pass that verifies and stores | 815 (705-819) | 2,542 (2,525-2,815) | 14.5 (14.4-14.8) |
| The same, with prefetching | 713 (692-725) | 2,487 (2,478-2,567) | 14.7 (14.6-14.9) |
| The same, and the leader stores past the caches | 811 (696-897) | 2,508 (2,470-2,608) | 15.2 (14.8-16.4) |

None gains, and none has a commit. At 4 KiB, writing the ring past the caches gave 667,000 (618-719) writes/s against 629,000 (492-727), which is within the noise.

Five runs on another VM, at `f892fbd`:

| | 1 MiB, depth 1: p50, µs | 1 MiB, per second | Mix, thousand/s | 4 KiB, thousand/s |
|---|---|---|---|---|
| `049eba2` | 774 (696-901) | 2,678 (2,328-2,785) | 15.6 (13.3-16.6) | 672 (631-686) |
| `f892fbd` | 737 (725-791) | 2,575 (2,437-2,763) | 14.9 (13.8-15.2) | 672 (592-713) |
| Prefetch a large entry before its send | 754 (725-877) | 2,560 (2,043-2,960) | 14.0 (12.9-16.2) | 629 (622-728) |

The suite then showed 1 MiB writes 8% slower than at `049eba2`, and 14% through NBD, in three pairs of three. We suspected the removal of the retained buffers, and
restored them behind a switch, on a third VM. The difference did not reproduce, and the buffers stay removed.

| | 1 MiB, per second: eight runs | NBD, 1 MiB, GB/s: five runs | NBD, 4 KiB, thousand/s |
|---|---|---|---|
| `049eba2` | 2,699 (2,460-2,921) | 1.65 (1.56-1.85) | 185 (163-215) |
| `530e8fd` | 2,731 (2,553-2,896) | 1.71 (1.60-1.89) | 188 (175-211) |
| The same, with retained buffers | 2,824 (2,636-3,029) | 1.62 (1.30-1.81) | 188 (181-198) |

## The suspected regression

Three pairs of runs had shown the saturated mix and 1 MiB writes 7 to 8% slower at `049eba2` than at `f14d832`. We expected one of the
changes above, and built nine commits of that range to bisect it. Each kept a cluster of 12 nodes on 16 CPUs of an otherwise idle
32-core EPYC VM. Runs of 1 s went round in random order, each on 32 new volumes, so each with a new placement.

| Commit | Mix, thousand/s: mean (range) of 18 runs | CPU µs | 1 MiB, per second: of 27 runs, on another VM | CPU µs |
|---|---|---|---|---|
| `f14d832` | 14.9 (10.3-19.4) | 664 | 2,642 (2,424-2,923) | 2,922 |
| `2f29772`, with polling | 15.2 (9.8-17.9) | 763 | | |
| `0ef6ae4`, with rings | 15.7 (12.4-20.1) | 737 | | |
| `77f679e`, with short polls under bulk load | 15.7 (11.3-18.2) | 625 | | |
| `3eaf4c2`, with staged payloads | 14.5 (11.2-17.3) | 637 | | |
| `26c6ede`, with transfer windows | 16.0 (9.8-20.3) | 638 | | |
| `5e6d832`, with the relay from 128 KiB | 14.7 (11.6-18.5) | 706 | | |
| `ad6fb76` | 15.3 (13.4-17.9) | 676 | | |
| `049eba2`, with the relay from 512 KiB | 15.8 (12.2-18.6) | 640 | 2,738 (2,492-3,179) | 3,016 |
| `dfef152` | | | 2,821 (2,424-3,275) | 2,950 |

**The regression did not reproduce.** `049eba2` is 6% and 4% faster. One run differs from the mean by up to 30%, so three pairs cannot
show 8%: in one of our three series of six, the mix was 4% slower, and in the others 10 and 13% faster. Two costs in CPU time do repeat in
every series, and both were already removed: long polls under bulk load (15%), and the relay of small backlogs (about 10%).

## Idle cost

800 nodes with 30,000 renewing attachments on one 32-CPU VM used 2.1 / 1.55 / 1.6% of a core each. Skipping
the ticks of quiet replicas and answering idle heartbeats with the follower's own brought that to
1.39 / 1.43 / 1.36%; the two were measured only together. The target is 1%. At 250,000 writes/s that
machine is saturated either way, with a p99 above 1 s. The profile is flat: wake-ups are 14%, and the
rest is cache misses, since each of 800 processes runs cold.
