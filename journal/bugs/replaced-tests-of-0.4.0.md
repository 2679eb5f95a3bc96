# The tests that 0.4.0 replaced

A reader who wrote none of the changes compared every test, checker, planted bug and seed list that lost lines since 0.3.0 with its successor.
The verdicts come from reading, except where a run is named.

## Weaker

| Test | What was lost | State |
|---|---|---|
| The history checker, for a reader's `sendfile` | It is compared only with acknowledged writes, and may succeed for 1.75 s without a majority. 0.3.0 required a linearizable answer: as root always, and otherwise after a new `open`. The removal of fanotify explains that for a descriptor that stays open, and the changelog says so. But the exception also covers a `sendfile` after a new `open`, and no expected failure shows the older answer | Restored by [read leases](../design/read-leases.md): each `sendfile` must be linearizable again. Still open: it may succeed for 1.75 s without a majority, also after a new `open` |
| The simulator's bound on a write | Seeds 169 and 2922 took 9.6 and 13.6 s, because a write now [waits while its queue moves](../design/renewal-rounds.md). They pass since the bound counts from the write's first complete transmission. That excused any delay before it, of any length, whether or not a payload moved | Tightened: at most twice the bound. Still open: a write that an outage keeps from being sent may take that long, although P4 allows 10 s |
| `LinkFairness`, new in 0.4.0 | The small tenant's minimum fell from 2/5 of the bytes to 1/8 when the test got a real uplink and downlink. With 16 volumes, turns by volume alone give 1/16 | Open. The link is [divided for each connection](../design/tenant-fairness.md), as the docs say |
| `test_end_of_file_is_not_reported_without_a_majority` | It now sleeps for a lease first. Without fanotify, the end of a file for `sendfile` and asynchronous reads depends on that lease, and so on clocks, also for root | By design, but no test shows an asynchronous read that is current without the lease |
| `test_killed_write_over_a_dirty_page_is_not_torn` | The expected failure became a skip before Linux 7.3, so nothing checked those kernels | Tightened: it runs on each, all views must agree, and only the dirty page may keep a part |
| The cache model | One eviction excused the absence of every key for the rest of the run | Tightened: a key must be present again after its next publication. An eviction still excuses all keys until then |
| `test_drain_fails_if_an_anchor_that_cannot_join_replaces_its_node` | Deleted with the tests of 0.1.0, but a refused anchor is its subject | Restored, for 0.1.0 and 0.2.0 |
| `RestoresNoVersionWhoseSuccessorHasOnlySilentNodes` | It no longer expects a warning for the job. The recovery now deletes the key, and only the root's log says so | By design |
| `test_old_mounts_read_a_volume_until_its_first_extended_attribute` | Its subject is gone, but format version 3 has the same need: no test shows that a mount of 0.3.0 refuses a volume with an incomplete file | Added: `test_released_file_format.py` |
| Four tests with 20 to 64 jobs or with ccache builds, among them `test_writer_that_outlasts_the_timeout_prevents_seal_and_publication` | They are skipped in emulated guests, where they [timed out](../measurements/platform-checks-0.4.md) on an overloaded host | Open. They run natively, and were not scaled down |
| `test_asynchronous_read_into_an_unaligned_buffer_sees_one_write` | It no longer checks a read that took 0.5 s or more, which is the documented limit | It still checks 300 reads |
| The CSI driver under TSan | Calls from libraries without instrumentation are ignored, because gRPC's locks are invisible | ramvol's own accesses are still checked |

## The subject is gone

- **Programs of 0.1.0 and 0.2.0:** their clients, tokens, ring handshake, salvages, rollbacks and placeholder ttls. `test_released_unsupported.py` checks each refusal, and their stored volumes, clones, keys and tokens.
  A `run` of 0.3.0 refuses to mount inside another job's directory, so the test of that has no successor.
- **fanotify and watches:** the speculative reader, shared watches, the random block reader's watch, and the limits on ranges. The random file reader now checks cached attributes and held files, which is stricter. The remaining watch tests run at feature level 2.
- **Inferences from silent nodes:** `SilentNodeMajority`, `IncompleteInventory` and `MovesAKeyToALaterVersionWhoseNodesReturn`. The `RootLease` scenarios cover the same partitions.
- **Killed writes and mixed reads on the writer:** [ext4 does the same](../design/page-stores.md#killed-writes), and the docs say so. The two other killed writes now require one of two or three exact contents, in every view.
- **A mount that fails for refused stores:** `test_file_incomplete_files.py`.

## As strict

- `tests/sim/fleet` and the simulator's other bounds on time lost no line. The planted bugs follow their code; all but one were not run for this review.
- The cache workload accepts two more errors of a publication, each only with its cause: a deletion during the job, or a skipped first key. It also requires the first of them.
- `test_monitor`'s log test still fails on any line but an attach's. A line for each request would give 160, and the bound is 80.
- `NeverEvictsTheVersionThatIsBeingCloned`, new in 0.4.0, changed with its rule: that version now goes last, if the job cannot start otherwise. Its planted bug still named the old test; the successor was seen to catch it.
- The other removed expected failures are now plain tests, some in other files. `Fencing` and `ReaderLease` run at both feature levels.
- These changed their input for a new rule, and kept their assertions: the memory test of `test_limits.py`, the directory moves, `CommitRules`' unlogged lapse, `MinimalBudget`, `LateTimeout`, `CongestionLimitTest`, `RootRebuild`'s silent voter,
  the tests of unlinked files on a full volume, `test_run_cleanup.py`, and `publish_key` in `test_tenants.py`.
- Each entry that left `docs/known-issues.md` has a fix and a test, is described as semantics, or concerned a program that is now refused.

## Eviction after a recovery

[Eviction](../design/eviction.md) freed any unreferenced volume from before `cluster recover-root` once the inventory was complete. 0.3.0 left that to an operator. The new rule lost data in the simulator:

1. Three nodes join. The others learn the new node count with their next heartbeat; the scenario drops that message for 2.7 s.
2. A named clone is placed on those three, and its parent is deleted.
3. Every root voter is lost, and the three are silent. The recovered root has heard of all the nodes that it knows of, so its inventory is complete.
4. A job at the quota evicts the parent. The three nodes return, and the clone is `lost`.

The first guess was wrong: removed nodes that return do not hide silent ones from the count. Both orders are in `unreported_clone_test.cc`.

Of an earlier epoch, an eviction now frees only what the root knows as a version of a cache. Two things remain. An operator's deletion in step 4 loses the clone, as in 0.3.0, and so does
the eviction of a version that someone has cloned by its `cache.*` name. And the older layers of a cache can stay in its tenant's quota until an operator deletes them.
The whole fix is to place no replica on a node before most grantors have stored a count that includes it.

## The final checks

A second reader, who wrote none of them, compared the tests that changed after `7d76cff1`, and found no hidden failure of the product. These were weaker:

| Test | What was lost | State |
|---|---|---|
| `FreesAParentOnlyOnceEveryNodeHasReported` | Its new call of `remove_unknown_nodes` could mask the guard | Restored: one case has no such call |
| The capped links of `test_core_known_issues.py` | Ten runs became one expected failure | Two earlier seeds are plain tests again |
| The history of outputs | Fewer kills during a publication, and a longer timeout | Restored |
| The CSI driver under TSan | It replaced inherited options, and ignores uninstrumented libraries | It appends them. The second part remains, for gRPC |
| The history checker's late takeovers | The known issue of a takeover behind a reader now covers leased API and NBD readers too | Open, until that issue is fixed |
| The asynchronous read into an unaligned buffer | A call of over 0.5 s may be torn, as documented | Open |
| Four tests with many jobs or compilers | They are skipped in emulated guests | Open |
| The test of many mappings | It needs `--full-size` | By design: the smaller one did not fail reliably |
| The full-size fleet run on one machine | It fills 5% of segments of twice the size, instead of 10% | The same bytes, with more free space for its new cache |

## Scripts whose set-up no longer applied

Three external scripts hold a request to the root in the client's kernel, and deliver it after a later change. They assumed that the client talks to the root leader.
With the other nodes refusing the client until the request is held, all three pass, through the leader and through a gateway, and all three still show their bug with 0.2.0.
A fourth needs `recover-root --force`, since the lease now refuses its recovery, and then passes.
