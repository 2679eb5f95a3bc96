# Pushing changes to readers

**Partly superseded** by [reader sessions](reader-sessions.md). Watches now serve only groups below feature level 3, and readers of 0.3.0.

**Problem.** The kernel serves a resident mapped page, and on some kernels `sendfile` and `splice`, without a request to
the mount. A reader confirmed its tree every 250 ms to invalidate those pages, so such an access lagged up to 270 ms behind
an acknowledged write. Polling every few milliseconds would cost every idle reader hundreds of requests each second.

**Design.** A watch is a request that a replica holds until it has applied a later write. Its response, the notice, has
no data. The reader then confirms with an ordinary read, so a notice that is lost, late or false costs only time, and
watches need neither the log nor the segment. Each watch also completes by itself: after 1 s if the leader holds it, and otherwise
after 250 ms. So daemons of 0.1.0, which refuse the request, give the old interval.

| Question | Chosen | Rejected |
|---|---|---|
| Which replica | The leader, which applies a write when it acknowledges it. All members while no leader answers | The nearest replica: a follower learns of the last commit, and a standby of the entry, up to 275 ms later |
| When a follower notifies | After it has applied the write. While it holds a watch, it asks the leader for the commit index | When it stores the entry: one that never commits would notify without end |
| One request or a subscription | One notice for each request, so at most one is outstanding for a client and volume | A stream of notices needs flow control, and a cancellation |
| Pacing | Each notice carries the delay before the next watch, from one token bucket for each replica: 2,000 a second, with a burst of 256 | A fixed 2 ms for each client: 256 readers could cause 128,000 notices and as many reads each second. Holding notices back needs timers in the daemon |
| Closed connections | A watch expires after 2 s, and a replica holds at most 4,096 | An index from connections to replicas |

Simulated, in `tests/sim/scenarios/watch_test.cc`: readers have confirmed a write within 5 ms of its acknowledgement, also 256
of them, after a restart or a change of the leader, and through followers alone. Beside a writer that never pauses, 256
readers send 2,000 watches a second in total, and each lags up to 128 ms.

Measured with three local nodes on 4 CPUs of a busy VM, a writer of 32,000 pages a second on one more, and 256 clients of the library on three.
Three runs of 2 s each. The lag is that of single writes to an idle volume.

| 256 readers | Median lag, ms | Write p50, µs | Write p99, ms |
|---|---|---|---|
| Poll every 250 ms | 130 / 129 / 125 | 90 / 58 / 58 | 7.3 / 0.4 / 0.3 |
| Watch, all notices in one poll | 15 / 12 / 15 | 126 / 95 / 85 | 6.2 / 18.6 / 11.8 |
| Poll every 250 ms, in a second series | 127 / 125 / 124 | 44 / 63 / 34 | 0.6 / 1.0 / 0.6 |
| **Watch, two notices in each poll** | 9 / 7 / 7 | 50 / 38 / 39 | 2.8 / 0.5 / 1.3 |
| The same, with 1,000 watches a second | 7 / 7 / 7 | 37 / 41 / 68 | 0.4 / 1.5 / 6.0 |

The guess that a limit on the rate would protect the writer was wrong: a burst of notices in one flush delayed the writes behind it, which
the simulator does not show. Half the rate gained nothing that these runs can resolve. A single reader had a median lag of 0.2 and 0.8 ms in two runs.
Against daemons of 0.1.0 the lag was at most 247 ms.
