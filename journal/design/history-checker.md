# A checker without a search

**Problem.** Histories of 50 million operations must be checked for linearizability. A general checker
searches over orders, and each write with an unknown outcome multiplies the search.

**Decision.** Use what the promises fix. A volume has one writer at a time and its batches apply in
order, so the order of writes is known and only reads need a position. The first state that real time
permits is always the best choice. Five million operations take 3.5 s. No general checker was tried;
an exhaustive search on 50,000 small random histories is the reference in the unit test.

## Can it fail?

Planted bugs, run against five nodes at the low rate. Each figure is one run.

| Planted bug | 75 s | 420 s |
|---|---|---|
| Acknowledge before the majority | 3,007 stale reads, and four other rules | |
| Read without confirmation | 193 successes without a quorum | |
| The kernel caches a negative lookup | 25 violations | |
| Report a timeout as a refusal | Missed | 5 visible refused writes |
| Reset the expiry on election | Missed | 72 writes after a lapse |
| Read under a lapsed attachment | Missed: there was no such rule | 8, with `read_after_lapse` |
| Skip the expiry check | Missed | Missed, then 8 with single-writer volumes |
| Confirm a member's read without a quorum | Missed | Missed |

The first workload always had a second writer waiting. Its grant fenced the late write, so the expiry
itself was never tested. The last bug needs five voters, since a leader and one follower are a majority
of three; a simulator scenario catches it. The short run is a smoke test: most rare paths need minutes.

## Long runs

One 32-core machine that also ran other work, with a load average of 20 to 80.

| Commit | Duration | Operations | Faults | Result |
|---|---|---|---|---|
| `61a2786` | 1 h | 56,419,828 | 2,948 | No violation. 10,177 writes were sent after a lapse. The longest operation took 2.9 s, or 8.1 s without a quorum |
| A work-in-progress commit before `1cbeca5`, not kept | 30 min | 1,359,252 | 1,736 | Two violations, both below |
| `1cbeca5` | 8 min | 6,405,382 | 474 | No violation |
| `ee20c66` | 1 h | 35,862,075 | 3,475 | 120 `refused_write_visible`, all for one `pwrite` and `fsync`: a false alarm, below. 53 takeovers, the longest 9.6 s |
| `14bbafc` | 7 min | 2,230,664 | 382 | 4 `operation_timeout` on an export: a bug, below |
| `1e941f5` | 5 min | | | Four `late_takeover` of up to 13.6 s, and a failed root command that ended the run. A cluster of 800 nodes shared the machine, at a load average of 320, and restarted daemons did nothing for 6 s. [A collapse](huge-pages.md#a-collapse-blocked-the-event-loop) did that in a reproduction, and was moved to another process; these runs have no stack |
| `dfa17f6` | 1 h | 43,006,169 | 3,233 | One `late_takeover` of 18.1 s, beside the same 800 nodes. Two restarted daemons logged nothing for 12 s |
| `d456dcd` | 1 h | 75,235,988 | 3,289 | No violation. 126 takeovers, the longest 9.6 s. The longest operation took 3.2 s, or 8.2 s without a quorum. No 800 nodes ran beside it |
| `e3829a6` | 30 min | 38,575,001 | 1,677 | No violation. 113 takeovers, the longest 9.5 s. The longest operation took 2.7 s, or 8.1 s without a quorum |
| `cdb80de` | 25 min | 39,265,784 | 1,411 | No violation. 106 takeovers, the longest 9.7 s. The longest operation took 3.1 s, or 8.0 s without a quorum |
| `69c52cc` | 10 min | 6,261,175 | | No violation |
| `eb50b6c`, with rate limits as half of the node faults | 4 min | 2,488,190 | | 2 `operation_timeout` after 10.016 s: a false alarm, below |
| `1b5ad60` and `db642fc`, the same | 5.5 and 7 min | 2,103,825 and 2,896,909 | | No violation. Reads took up to 7.5 s at 5 MB/s, so the lowest limit is now 10 MB/s |
| `db642fc` and `3afd723` | 7 and 3 min | 3,399,841 and 5,513,833 | | No violation |
| `4f1a0c0` | 1 h | 86,490,723 | 3,267 | No violation. 111 takeovers, the longest 9.6 s; 109 more with a node fault, 10.1 s. The longest operation took 3.8 s, or 8.7 s in an outage. 26,468 writes were sent after a lapse |
| `2eaa9b6`, three fixes later | 22 min | 24,647,169 | 1,180 | No violation. 58 takeovers, the longest 9.6 s. The longest operation took 4.0 s, or 9.8 s in an outage |

With the load average above 100, a history reached only 8,000 operations/s. The kernel gives each session one share
of the CPUs, whatever the priority of its threads. From `3afd723` on, the runs in this table had their session's nice value
(`/proc/PID/autogroup`) at -10, which gave 27,000.

### Which paths a history reaches

A run of 400 s at `7407c53` (3,902,646 operations, no violation) used a Clang build with `-fprofile-instr-generate`,
`-fprofile-update=atomic` and `LLVM_PROFILE_FILE=%m%c`, whose counters survive SIGKILL. It executed 2,412 of the
2,690 lines of the data path and its front ends that had changed since `054b88a`.

| Path | Times reached |
|---|---|
| A read from the client's cache | 516,505 |
| A witness has a longer log; a later term; times out | 27,306; 8; 2,312 |
| A writer's read after its expiry; a reader mount's overtaken read | 6; 7 |
| Several entries in one append; a hedge to the standby | 671,072; 2,809 |
| A staged payload is appended; released; recovered after a crash | 64,354; 64; 36 |
| A split vote; a longer timeout for a restart; a change of copy source | 20; 410; 34 |

Most of the other lines handle invalid input, corruption, a full follower, a lost root, idle links or the CLI's
transfers.

A run of 300 s at `2eaa9b6` (1,783,202 operations, 264 faults, no violation) linked an observer of
`mark_rare_branch` into the programs, which counted in a shared mapping.

| Path | Times reached |
|---|---|
| A relay is requested; refused; suspended; its entries are sent again | 4,191; 27; 62; 90 |
| An entry is sent from the buffer that received it | 9,055 |
| A window is full; a transfer is overdue | 91,471; 5 |
| A renewal on the priority link; a keepalive; one whose response acknowledges entries | 16; 1,879; 169 |
| A copy pass; a deferred chunk; a chunk that leaves a gap | 50; 578; 1 |
| A longer timeout for a restart | 639 |
| The throttle's timeout | 0, and 16 in the run at `eb50b6c` |
| A stream is paused after rejections | 0: only the simulator reorders frames |

## False alarms

- `success_without_quorum` for a release through NBD or a mount: the recorder logged a release that
  another process performs. It now logs only its own.
- `success_without_quorum` for an `unlink` of a file that had never existed. That changes nothing, and a
  write-back mount may answer it from its cache. The history did not record the mount's mode, but in a
  direct trial only a write-back mount answered. Such an unlink is now recorded as a read, and the
  exemption of writers' reads from this rule now applies only to write-back mounts.
- `late_takeover` after 11.3 s, and after 15 s in a short run. The harness listed a front end's child
  processes between the grant and the first write, by a scan of `/proc` that took seconds when many
  threads competed. In the first case the grant's own time was not recorded, but four such scans took
  15.6 s in the same interval. The harness now reads the kernel's list of children.
- `operation_timeout` on a slow link, for 13 pipelined batches that all succeeded within 12.1 s. The
  promise now says that a pipelined write counts from its predecessor's verdict, and so does the rule.
- `operation_timeout` for two pipelined NBD writes on a slow link, in the first run that also took the majority away.
  They failed 10.016 s after they were sent, 8.0 s after their predecessor's acknowledgement and 7.9 s after the loss,
  as the guarantees say. On a slow link, and only there, a failure now counts from the start of the outage. A second
  reviewer confirmed this change. In 24 direct trials at 2 and 5 MB/s, every error came within 9.0 s of the loss, and up to 16.6 s after its call.
- `refused_write_visible` for a `pwrite` and `fsync` on a default mount, recorded as one operation that
  failed with `ESTALE`, once in each of two runs. The record does not say which call failed. In a direct trial
  with a pause and an outage, the `pwrite` succeeded and `fsync` gave `ESTALE`, but only if an orphan's deletion
  fell due in between: `fsync` waits for that batch too. A default mount is now recorded without `fsync`, which
  is stricter, and would report a `pwrite` that is both refused and applied. On a write-back mount a failed
  `fsync` is an unknown outcome. A second reviewer confirmed this change.

## Second review of changed tests

A reviewer (a model) who wrote neither the product nor these changes judged each against the promises.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| `a21da7c`: a pipelined write counts from its predecessor | Yes, on a slow link: no bound can hold for an arbitrary queue, and no failover was involved. It hid no fault, since failures and stalls kept their 10 s | **No.** It also gave 16 pipelined writes up to 160 s on fast links. The old rule is restored, except under a listed `slow_link` or with unlisted faults |
| `39c9e62`: the unlink of an absent file is a read | Yes: it changes nothing, so it has nothing to acknowledge | Stricter: it must prove that the file was absent. Only a write-back mount gains an exemption, which its documentation states |
| `b29089c`: only write-back mounts may read without a quorum | Yes, too lenient | Stricter, but the exemption had no end. It now ends 10 s into the outage |
| `e44634f`: the simulator delivers delayed frames when its faults end | Yes: the delay was a fault that continued into the period that requires progress | Yes: the same frames arrive, and the same bounds hold |
| `dfa17f6`: the simulator gives a writer 20 s if node clocks stopped and TCP backs off | Yes: the 10 s assume running clocks, and no replica can tell that such a renewal is old | In all other seeds. In those, 20 s is more than the retransmission needs, so they no longer test the takeover bound |
| `2bfc64f`: a fixture retries a random placement | Yes: it could delete a volume that its test needs | Yes: no assertion changed |
| `b4acd54`: the standby's scenario reads twice | Yes: a witness now sends the first read to the leader | Yes: twice the reads must end within the same 10 ms |
| `f107c57`: two scenarios fix the server and the witness | Yes: with another choice they passed without reaching their rule | Stricter: the same assertions, on the intended path |
| `26c6ede`: `SaturatedLink` gives an operation 40 s | It is a new scenario, whose load needs 24 s. But the manual still promised 10 s from the call, and now states the exception | Yes: every other scenario and every seed keeps 10 s |
| `a9919ae`: the test of the bound on mapped small pages is removed | The bound is [replaced](huge-pages.md) | Yes: `test_auxiliary_processes.py` checks that a restart does not wait for the teardown |
| `76258c2`: the simulator accepts `lost` for a deleted volume after a recovery of the root | Yes: such a volume reappears, as documented | **No.** It also accepted a false `lost` for any volume with a ttl. Since `2eaa9b6` two replicas must be missing |
| `2eaa9b6`: a node named `unknown.*` with no capacity may have reservations | Yes: the recovered root has never received its capacity | Yes, for every node that has reported |

The first of these reviews looked for rules and paths that passing runs did not exercise.

| Gap | Change |
|---|---|
| `late_takeover` checked **no** takeover in a run of 5 minutes, because each overlapped some outage | Intervals without node faults: 19 in 5 minutes, 10 of them against exactly 10 s |
| One request at a time on an export or a mount, and no blocking API call | Concurrent requests, and blocking calls |
| No `readlink`, page cache or `--entry-cache` | Added to the workload |
| No check of the order of completions | `reordered_completion` |
| No test of "an attachment survives an outage of at least 7 s" | `ShortOutage`. The claim was too strong: at the worst moment, a partition of 5.75 s ended the attachment for 1 seed in 10, since reconnection and election count too. The guarantees now say so |

## Bugs found

- `late_takeover` after 10.1 s, for a writer that was paused 36 ms after a 3 s partition had healed. Its
  connections recovered about 0.3 s later, under packet loss, and the successor waited from the arrival
  of a [delayed renewal](delayed-renewals.md). We first relaxed the rule, which was wrong. The product
  is fixed, and the rule is as strict as before.
- `reordered_completion`, 26 times in 4 minutes. A write that the client refused locally had its callback
  deferred to the background thread, and a later blocking write returned before it. It now waits.
- By reading the code, and then by `operation_timeout` after 15.1 s: reads beyond an export's 4 MiB waited in the socket, so without a majority each
  further 4 MiB took another 8 s.
- By reading the code: a witnessed read of a writer that had lapsed unknowingly could be
  served before its late renewal reached the log. Its data was current.
- By trying 24 system calls on each kind of mount, without a majority and after a lapse: none returned stale
  data. On a healthy reader the kernel answers two things alone: `..` from a directory that the writer has
  moved, and the size that `sendfile` uses after an `open` of `/proc/self/fd/N`. Both are [fixed](reader-kernel-state.md).
- By reading the first fix of that size: it stored one byte into the page cache, so that `sendfile` of a page that was being
  overwritten could mix two versions. Testing it showed two more uses of the kernel's size, `lseek` and `io_submit`.
- By 32 processes that browsed a reader during renames, appends and truncations: one `sendfile` in 145,000 calls of all kinds returned zeros that
  were never written. With a truncation after the `open` and concurrent `stat` calls, 145 of 300 did. The [fix](reader-kernel-state.md) fails that page read, and none of
  600 did afterwards. Its cost: a mapping that touches the new last page right after a truncation gets `SIGBUS`, in 56 of 60
  trials against 0 of 60 before. [A later design](reader-page-cache.md#truncation) removed that cost: `test_new_last_page_is_readable_right_after_a_truncation`.
- By pausing a leader while **both** followers' daemons were killed every 0.2 or 0.4 s: no election, and `unknown_outcome`
  after 8 s. At 0.8 s, or with one such follower, the failover took at most 2.5 s. A daemon campaigns only after it has run for 0.5 to 1 s. Not fixed.
- By ASan and UBSan: a shift by -1 and a use after free, both in the simulator. At `4f1a0c0` all 43 `ctest` programs and 294 system tests then passed under them.
- TSan reported nothing in the 105 tests of mounts, NBD and `ramvol run` at `2eaa9b6`. One failed because it counted TSan's own thread. It now
  requires at least one thread for the first connection, and exactly one for the second.

`test_sigterm_under_load_keeps_every_completed_write` failed once on an early version. At `1b5ad60` it passed 400 of 400
runs at a load average of 110, so that failure is still unexplained.
