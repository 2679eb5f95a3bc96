# Checking caches and clones from outside

**Problem.** A cache promises that each job sees one complete version, that a key is a register, that only exit code 0 publishes,
and that nothing is left behind. The [history checker](history-checker.md) knew only volumes with one writer at a time.

| Question | Options | Choice |
|---|---|---|
| What must a job see? | Compare digests of the whole tree; replay a lineage of seeds; **store a manifest in the version** | A digest needs every file read first, so no write would meet an inherited page that the mount has not cached. A lineage grows without bound. Neither was built. The manifest lists each file's edits, and the checker compares only its digest with the publisher's |
| Is a key linearizable? | The known order of writes, as for volumes; **a search** | Publishers are concurrent, and deletions all write the same value. Few operations of a key are open at once, so the search keeps every state. 4,000 jobs of 6 machines and 2.1 million other operations are merged and checked in 13 s |
| P1 to P4 on a clone | A new workload; **the existing one, with one history for a chain of clones** | A parent's last state is then what the clone's first reads must show, with no new rule |

## Can it fail?

Each figure is one run of `test_cache_history.py` on a shared machine.

| Planted bug | Seconds | Result |
|---|---|---|
| A partial write does not merge the inherited page | 10 | 122 `corrupt_version`. In `test_history.py`, 172 `stale_read` |
| Flattening overwrites changed pages | 40 | 4 `corrupt_version` |
| A failed job publishes | 10 | 11 `unpublished_version_visible`, 13 `wrong_result` |
| The root drops some publications | 10 | `stale_version` |
| Replaced versions are not collected | 10 | Unreferenced volumes at the end |
| A lost layer reads as zeros | 150; 90 | **Missed** while two anchors were killed, since the third replica still serves a layer. With all three, 6 `corrupt_version` |
| A copy without its checkpoint counts as complete | 40 | **Missed.** `Model.MatchesThroughChainsOfClones` catches it |

## Long runs

All use the API, NBD, the four modes, readers, a chain of clones and caches. The single machine also ran other work. The six machines had one node each,
and a seeded schedule of the same kinds of fault, some aimed at the root leader.

| Commit | Machines | Minutes | Operations | Cache jobs | Result |
|---|---|---|---|---|---|
| `7029701` | 6 | 5.5 | 2,127,338 | 4,000 | No violation |
| `96a3e05` | 1 | 7 | 7,699,263 | 3,000 | 6 `operation_timeout`: [a false alarm](#a-false-alarm) |
| `5e49861` | 1 | 10 | | | 1 `unexplained_error`: [a slow follower](#a-slow-follower-that-becomes-necessary) |
| `9701f11` | 1 | 14 | 17,631,601 | 6,400 | No wrong answer or timeout. For 2 minutes, 20 jobs got `no_space`, which also ended the chain of clones. It passed by itself, so we take the segments of 1 GiB as too small, and they now have 4 GiB. The final checks did not run |
| `9701f11` | 6 | 12 | 4,673,294 | 8,700 | No violation. We interrupted its final checks |
| `61dc956` | 1 | 6 | 11,653,425 | 3,000 | No violation, and nothing left behind. The longest operation took 2.7 s, or 8.1 s in an outage |
| `61dc956` | 6 | 5 | 1,959,438 | 3,700 | No violation, and nothing left behind. 50 takeovers, the longest 9.5 s |

## Found by using caches

| Finding | State |
|---|---|
| A clone of a version that had also used up its reserve for metadata refused overwrites of inherited files. Through `O_RDWR` that failed the mount, and so every later job of the key | Fixed: a clone is charged like a plain volume |
| The second of two successive jobs got `no_space` on an empty cluster, because the sealed version kept its full reservation for 0.1 to 0.45 s | Fixed: the creation waits |
| `--ttl 1ms` was refused only at the publication, with exit code 0, and `--ttl 0` meant 7 days | Fixed |
| `volume verify` of a layer gave `not_found` if its ttl had ended | Fixed |

These behaved as documented: a key that expires or is deleted under a job; a clone that is deleted or unmounted under its job; a mapped store of a
process that outlives the command; inode numbers, times, links and holes after 40 versions; 100,000 files through a flattening; 32 layers
through two drains; a paused root at the publication; one, two and three paused replicas of a version; salvage of an expired, lost layer; and `cluster recover-root`.

## A slow follower that becomes necessary

A history of 10 minutes had one `unexplained_error`: a write got `unknown_outcome` after 8 s, although a majority was reachable and served reads. One follower's link
had been limited for 4 s when the other was paused. We repeated just that under the full load: 10 MB/s for one replica of the busiest volume, and 4 s later a pause of
10 s for another. Each row is one run on a machine with a load average of about 70.

| Daemons | Cache jobs | Rounds | `unexplained_error` | `operation_timeout` |
|---|---|---|---|---|
| `2eeacd0`, before the credits, with the current API client | No | 6 | 20 | 4 |
| `59c6f9f` | No | 6 | 7 | 6 |
| `59c6f9f` | Yes | 7 | 83 | 1 |
| `9701f11`, which favours the follower that a commit waits for | Yes | 7 | 7 | 21 |

No answer was wrong. The slow writes end when the pause does, with no copy pass. So we infer that the limited follower lags by more than it can fetch in 8 s: its lag is bounded in
pages, not in time, and renewals commit behind it. **This is not fixed**, and is a stated [limit](../../docs/limits.md#saturated-links).

## A false alarm

`operation_timeout` for six reads on two reader mounts, which succeeded after 12.5 s. Two outages of 6.0 s were 0.25 s apart, and the first answers came 14 ms
before the second. A writer has two successive calls of 6.2 s there, and a reader that missed the gap failed after 8.02 s. Each of the six reads is several
requests, so we infer that one waited for each outage; the history does not record single requests. No majority was absent for 10 s. An operation on a mount
now counts from a second outage that begins within its first 10 s. The API and NBD keep the old rule.

## Second review of changed tests

By a reviewer (a model) who wrote neither the product nor these changes, for every existing test that changed after `2eeacd0`.

| Change | As strict as before? |
|---|---|
| The differential test skipped `chown` of another user's set-id file | **No.** It now expects the documented result. 60 seeds pass |
| It set the mtime on both sides after a truncation that keeps the size | **No:** the mount's own mtime went unchecked. Now only tmpfs is adjusted |
| Two space tests count from the size less the reserve for metadata | Yes, for the new promise. The 1% margin stays |
| The seeds draw budgets from 32 KiB and windows from 64 KiB, where the removed queues started at 1 KiB | **Narrower.** The minimums are now drawn from 1 KiB too |
| `QueuedResponses` replaces a test that held all append responses for 12 s | It allows only 100 ms, and now asserts that the queue exists. It no longer covers responses that never arrive, which only the removed keepalives bypassed |
| 18% of the seeds with a root and minority losses now break a path instead | Fewer runs of one kind for a new kind. Its allowance of one election applies only to the new runs |
| `DoesNotVoteTwiceInOneTerm` aligns its candidates; `RepeatsARefusal…` drops only responses; `IsNotInferredFromAnOutdatedRoute` also drops proxy requests; `DelaysAWrite…` also limits the relay's link | Yes: each keeps its premise under new mechanisms, with the same assertions |
| Two `SlowLinks` tests lose a removed parameter; a burst grows from 600 to 900 creations | Yes |
| `RetiresOnlyAfter…` checks the ttl apart from the entry | Yes: the leader now decides it, and only with its whole log applied |
| The test of `bench/jobs.py` no longer names its steps | Yes: they must still be positive and add up |
| The fleet's rack test has 440 volumes instead of 400 | Yes: the same 85% and assertions. Its set-up had needed every replica slot |
| The fleet run on namespaces moved behind `--full-size`; its report's rules are tested on stored results | Yes for the rules. `make test` no longer runs `bench/fleet.py run` |
| `RootCappedLink` loses its optional large size; the upgrade test compares no attributes; the recipe expects 2 hits of 3 | Yes: the default size is the same, an old mount has no attributes, and the recipe has one more job |
| The test of the kernel's caches sets the mtime before its listing | Yes: it still requires a read and a `stat` while the mount is paused, and no longer depends on a clock tick |
| The checker no longer explains zeros by a discard that was sent after a successor's acknowledged write | Stricter: it removes an explanation, and such a discard now shows as `stale_read` |
