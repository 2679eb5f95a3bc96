# The path of a read

## One round trip

**Problem.** By default every lookup, `stat` and `open` on a mount is a confirmed read, and a tool waits
for each in turn. ReadIndex takes four hops: client, leader, follower, leader, client.

| Option | Verdict |
|---|---|
| A leader lease | No hop to a follower, but it trusts a clock. Excluded by the promises. |
| Ask a majority whether its log has changed | Two hops, but only for reads without data. |
| **Send the read to the leader, and ask one voter for its term in parallel** | Chosen. Two hops for any small read, with the same four messages. |

**Why it is as safe.** The starting design has the leader count the quorum, in its latest configuration.
Here the client counts, but the leader agrees only if the client's configuration version is its own
latest and is applied, and its no-op is applied. The leader was in term T after the read began. So was the
witness, or in an earlier one. They are a majority, so no later term had committed anything when the read
began. That is the evidence of ReadIndex. In any other case the leader takes the usual path.

**Gain by itself.** Depth 1 reads of 4 KiB over shared rings, 12 nodes on an idle VM, three runs:

| | p50 µs | Reads/s | CPU µs per read |
|---|---|---|---|
| ReadIndex | 22 / 25 / 21 | 41,000 / 37,000 / 45,000 | 96 / 107 / 89 |
| Witness | 6 / 6 / 5 | 164,000 / 165,000 / 171,000 | 18 / 18 / 18 |

The gain exceeds a factor of two because on one machine both hops use shared memory, and the daemons'
own link is TCP. Between machines it saves one round trip of two, and nothing for a client that already
has a replica on its machine.

## The hot volume

**Problem.** 256 readers of one volume got 480,000 reads/s, less than half of Valkey, and all processes
together used 2.2 CPUs. We suspected the rule that sent a lone read to the leader, and a shared client
loop. Both guesses were wrong. The benchmark's volumes have a `ttl`, a reader of such a volume renews at the
leader, and its reads used the same channel: one daemon did all the work. Also, any second open call turned
the witness off, so two parallel callers of a mount were slower together than one alone.

**Design.** A channel always follows the leader, and only the *first* transmission of a read may go
elsewhere. After a refusal, a timeout, a broken link or a contradicting witness, the read is repeated at the
leader with ReadIndex. So the fast path has no recovery logic of its own.

| Mechanism | How |
|---|---|
| Shared confirmations | The read attachments of one client share a channel per volume. The reads of one flush form batches of 32 pages, each with one probe of a witness. |
| Server | The only local voter, or else the near voter with the fewest open pages. Clients break ties differently. A writer reads at the leader. |
| Witness | The voter with the shortest round trip. Its probes measure that; all voters are probed at most once a second. |
| Witnessed reads at a follower | See below. |

**Why a follower may answer at once.** It does so only if it has applied its whole log, and if the
client's configuration is its latest. The witness reports its last log index. An entry that was committed
before the read began is in the logs of a majority, so in one of these two. If the witness's log is not
longer than the follower's applied index, the follower has applied that entry. A later configuration commits
nothing before a majority of this one stores the joint entry, which the same comparison would show. No
term, clock or leader is involved. Under writes the condition rarely holds, so after one miss the client
uses the leader for 100 ms, and followers with ReadIndex for its excess load.

**Leader against any replica.** Both were built, with both kinds of confirmation. Thousand 4 KiB reads/s, on
16 CPUs of an idle VM (Zen 3) with 12 nodes, three runs of 1 s, without the cache:

| Server, confirmation | One volume, 256 readers | 32 volumes, Zipf | One volume, 12 clients at depth 1 |
|---|---|---|---|
| Before | 495 / 479 / 465 | 1,917 / 1,847 / 1,888 | |
| Leader, ReadIndex | | 2,130 / 1,892 / 1,943 | |
| Leader, witness | 492 / 503 / 525 | 2,336 / 2,218 / 2,226 | 533 / 394 / 394 |
| Any replica, ReadIndex | 1,108 / 1,033 / 1,079 | 1,918 / 1,857 / 1,853 | |
| **Any replica, witness** | 1,368 / 1,269 / 1,368 | 2,307 / 2,302 / 2,397 | 870 / 791 / 544 |
| The same, with a channel per attachment | 1,339 / 1,061 / 1,319 | | |

Any replica wins on a hot volume and costs nothing on many. The witness wins even under saturation, against
our expectation: a round is shared by more reads, but it takes system calls on TCP. The shared channel gains
little here, since each attachment had 8 reads open anyway. One client at depth 4 went from 115 / 121 / 107 to
259 / 262 / 263. At depth 1 the p50 is unchanged within its noise: 5.6 / 4.2 / 4.2 µs before, and 4.0 / 4.9 /
5.9 after. The witness's selection by latency is tested in the simulator only, not timed.

**What remains** is the time of three single threads, 2.2 µs per read each. Twice Valkey needs 1.4 µs. The
largest items of their profile were the copy into the ring, checksums, the prefetch of pages and the index, in
the ratio 4 : 3.7 : 2.8 : 1.9.

| Attempt | Result | Verdict |
|---|---|---|
| Prefetch the next read's page (`f766e17`) | 1,256 / 1,148 / 1,230 thousand/s without, 1,368 / 1,269 / 1,368 with | Removed with the checksum that it served |
| Flush after each 128 KiB, while the pages are in the CPU's cache (`f766e17`) | 1,533 / 1,477 / 1,252 without | No gain; removed in `c627538` |
| Leave the check of whole pages to the client, which repeats it anyway (`c627538`) | Checksums and copy together: 1,036 / 1,027 / 1,006 ns before, 775 / 739 / 787 after\* | Kept. After a mismatch the client makes the replica check and repair |
| Interpolate in the inner nodes of the index (`3fe07eb`) | The index: 461 / 443 / 413 ns before, 281 / 286 / 314 after\* | Kept |
| Non-temporal stores into the ring (`4ebed16`) | The copy: 541 / 639 / 363 ns before, 781 / 410 / 563 after\* | No gain; reverted |
| Prefetch the start of a later page while copying into the ring (`769273e`) | 1,692 / 2,191 / 2,043 thousand/s without, 1,969 / 2,179 / 2,042 with | No gain; reverted |
| [Short checksums](../measurements/write-throughput.md#other-changes-that-were-kept) without the library | 2,301 / 1,585 / 1,771 without, 1,692 / 2,191 / 2,043 with | Within the noise; kept for writes |

\* Samples of `perf` per read, on a VM with a newer CPU at a load of 60-90. The two kept changes took the
daemon from 2,046 / 1,981 / 1,909 to 1,609 / 1,535 / 1,670 ns there; the first build ran without the prefetch of
pages. What is left is mostly one copy from RAM into a ring that another core reads.
More would need more threads in a daemon, or more replicas.

## A validated cache

A cache may save the payload, but not the confirmation.

| Option | Verdict |
|---|---|
| Valid while the *volume* is unchanged; one empty read confirms many hits | Not built. Any write empties it, and the read that finds this out takes two round trips |
| The same, with the writer updating its own cache | Not built. It copies every write, and needs different rules for readers and writers |
| **Valid while the *pages* are unchanged** | Chosen. The read carries the log index of its copies, and the replica compares it with each page's last write. Nothing is ever invalidated, so readers and the writer use the same code |

It is direct-mapped, and stores a page on its second read, so a scan stores nothing. It serves block
volumes only: a mount has its own, and most of its reads end inside a page. Thousand reads/s on the idle VM:

| Work | Without | With 32 MiB per client |
|---|---|---|
| One volume, 256 readers, uniform over 16 MiB | 1,512 / 1,548 / 1,722 | 4,277 / 3,776 / 4,447 |
| The same over 1 GiB | 1,368 / 1,269 / 1,368 | 1,420 / 1,264 / 1,288 |
| 32 volumes of 32 MiB, where the clients are the limit | 2,307 / 2,302 / 2,397 | 2,059 / 2,131 / 2,207 |

The loss in the last row was a surprise. A cached page comes from RAM, while a received one is in the CPU's
cache, so on one machine a hit costs the client *more* than a miss. Prefetching the page during the round trip
took the client from 3.9 / 3.5 / 3.4 to 3.8 / 2.8 / 2.5 µs per read, against 4.8 / 2.5 / 2.4 without a cache (the
loaded VM). Evictions are also limited to one in 16 candidates, which was not measured by itself. The cache is on by
default, because between machines a hit also saves the network and TLS; that gain was not timed.
`read_cache_size = 0` turns it off.

## Faults found on the way

- A writer's read was compared only with the stamp of the last applied entry. After a long pause it could
  succeed just before the late renewal was refused. It is now retried once group time has passed the expiry.
- Two planted bugs in the witness rule began to survive, because their scenarios no longer happened to read at
  the deposed leader. They now fix the server and the witness.
- With the comparison of pages broken on purpose, 20 of the first 41 seeds fail, and a history of 15 s has 1,159
  stale reads. So both exercise the cache.
