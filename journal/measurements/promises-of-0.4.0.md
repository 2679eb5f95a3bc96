# The independent check of the promises of 0.4.0

A tester who had written none of the code recorded clients under faults, and compared the records with [the promises](../../docs/promises.md). All histories ran on one machine, with a network namespace for each node and TLS.
Its load average was 60 to 150 on 32 cores, so the results about data are stronger than those about time limits.

## The final code

These runs are of commit a7d3a74b. None had a stale, lost, partial or forbidden result.

| Check | Faults | Operations | Result |
|---|---|---|---|
| `test_history.py --full-size`, 120 s | 25 of nodes, 84 of clients, 39 of cache jobs | 343,521, and 350 restored caches | Passed. The whole machine stalled 26 times, and the checker excuses those intervals |
| `test_merge_history.py`, 180 s and 100 s | 51 of nodes, 188 of jobs | 455 jobs, 343 published, 277 of them by a merge | Passed |
| `test_output_history.py`, 180 s and 100 s | 80 of nodes, 163 of jobs | 373 jobs, 164 published, 372 reads | Passed |
| `test_archive_history.py`, 100 s | 23 of nodes, 30 killed imports | 219 imports, 354 exports, 37 evictions, 3 of 10 backups restored | Passed, after the correction below |
| `test_node_cache_history.py`, twice 30 s | 5 kills, 5 pauses, 5 reclaims, 59 changed pages | 94 jobs | Passed |
| A second recorder and checker, from outside the repository | 13 of nodes, and kills and pauses of clients | 124,261, of which 53,455 had a read lease | Two findings about time, below |
| The same from 0.3.0: upgrade, rollback, upgrade, finalization | 15 of nodes, with those four steps | 125,979, of which 56,057 were by programs of 0.3.0 | Passed |
| Merges, outputs, imports and backups together, on anchors of 0.3.0 after the finalization | 102 daemon kills, pauses, cuts, 3 drains, 2 lost anchors, a rotation of the secret | 209 merge jobs on a key that 0.3.0 had published, 160 output jobs, 39 reads by 0.3.0, 8 restored backups | Passed |
| `test_released_*.py` | | 30 tests | Passed |
| The examples in the README and the docs of 0.3.0 | | | They work unchanged, also the library's programs that were compiled against 0.3.0 |

The examples of `scenario` were scaled down, or only their options were checked. Those that need systemd, Prometheus, certificates or other hosts were not run.

**The second checker's findings.** One successor first read its volume 10.78 s after its predecessor had been paused. The audit log has its grant after 8.3 s, so the rest was the start of its mount and of Python on busy CPUs.
One NBD read took 3.4 s while no node had a fault. That exceeds the checker's own limit of 3 s, and not the promised 10 s. Its cause was not found.

**A wrong test.** The first final run of the archive history failed its assertion that a key had been evicted: outages had left time for only 38 imports. The test now fills the tenant before the faults, and requires further evictions during them.

## What earlier runs found

| Finding | Run | Outcome |
|---|---|---|
| [An anchor aborted when its daemon was killed](../bugs/anchor-aborted-on-proc-read.md) | Merges, on 7d76cff1 | Fixed. 2,155 kills of idle daemons had not reproduced it, and 551 kills under load after the fix had no abort. Nor had 360 on anchors that had started as 0.3.0 |
| [A reader's fault got `SIGBUS` in a short outage, and another waited for 12.6 s](../bugs/reader-faults-in-an-outage.md) | `test_history.py --full-size` for 400 s, 3.8 million operations | Two known issues |
| A takeover took 10.4 s | The same run | The known issue of overloaded CPUs: the SIGKILL of the writer alone took 1 s, and 2% of the packets were lost |
| A stall warning hid a client's error from the test | The same run | The test skips that warning |

Five further loads from outside the repository passed shortly after the anchor's fix, and were not repeated: crash prefixes, concurrent writers of one file, the freshness of readers, cache jobs, and operator actions with a `recover-root`.

## The checkers can fail

One build had four planted bugs, and each test found its own within one run.

| Planted bug | Found by |
|---|---|
| One merge in 16 skips the compare-and-swap | `lost_merge` |
| `replace_output_of_retry.patch` | `lost_publication`, `wrong_replacement` |
| `serve_unverified_cached_page.patch`, with a checksum that is computed from the corrupt page | Wrong digests in `test_node_cache_history.py` |
| `commit_before_lease_notice.patch` | `stale_read`, 15 times in the short `test_history.py` |

The rules for archives were shown to fail only on planted records, and `over_quota` and `served_after_revocation` not at all. The second checker's own test detects 34 planted records.

## Changes to the second checker

It was written for 0.2.0. It got leased readers, clients of 0.3.0 and the finalization, and lost its exceptions for 0.1.0. It now accepts what the manual documents: the warning of a stall or of a cancellation,
`unknown_outcome` from `volume update` beside a silent node, 1.3 s of reads without a majority, and the loss of an unlinked file on a full volume, on a mount of 0.3.0 or before the finalization.

Two jobs once exited with code 129. The probable cause is outside ramvol: the load's process group became orphaned while they were stopped, which makes the kernel send SIGHUP. It did not recur in a session of its own.
