# Two waits in a row can exceed 10 s

**Found by** a loop of `test_history.py` on a busy machine, and by a model-run reading of its checker. Both cases are open. The checker reports each under a rule of its own, and that test counts as an expected failure if nothing else is wrong.

| Symptom | Cause | Test, expected to fail |
|---|---|---|
| An NBD read failed after 13 s | It waited in the socket, behind 4 MiB of other reads, for a whole outage. The export started it, and its 8 s, just as a second outage began | `test_queued_nbd_read_ends_within_10_s_across_two_outages`: 15 s |
| A successor's first write is acknowledged late | The successor waits 9.5 s for its predecessor's attachment. Its write then waits 1.75 s for the lease of a reader that has just stopped | `test_takeover_beside_a_paused_reader_ends_within_10_s`: 11.4 s |

**No fix was built.** An export does not know when an unread request was sent. If it counted from the moment at which it stopped reading, it would fail requests in a queue that moves.

Both waits of the takeover prevent stale reads. Only a shorter attachment leaves room for the lease, but its duration decides the result of replicated entries, and must outlast a failover.

That loop also had two takeovers of 10.4 and 10.5 s, at a load of 115 on 32 CPUs. In one, a further process of the recorder started 0.55 s late. In the other, the first write took 1.4 s while all links
lost 2% of their packets. Neither came again in about 90 further runs, and both would still fail the test.

## A transfer of leadership added a third wait

Two of 20 histories for 0.5.0, at a load average of about 100, had takeovers of 10.2 and 10.35 s. The successors attached after 8.4 and 8.6 s, and each first write then took 1.75 s, a whole lease.
The logs of one show that the grant moved the leadership to the successor's machine. A new leader restarts every lease. In the other history a leased reader had been paused 1.2 s earlier, and a restart of its lease explains the time exactly.
In the first no reader had just stopped, but a replica was cut off. Probably a reader looked for the new leader there; no trace shows it.

The transfer only saves a network hop. So a grant that replaces a lapsed attachment now leaves the leader where it is, if that has holders of leases. The cost is that hop for each write of such a successor.
`test_takeover_beside_a_read_lease_keeps_the_leader` checks both cases.

## An attempt to overlap the two waits of a takeover

A prototype for 0.5.0 made the leader refuse the readers' polls from 1.75 s before it would admit a waiting successor until 0.5 s after that. So no reader had a lease when the successor first wrote. These are real mounts, in one run without the prototype and two with it.

| Case | Without it | With it |
|---|---|---|
| The reader is paused just before the successor's write: the takeover | 11.2 s | 9.2 and 9.5 s |
| The reader and the writer are paused together, as on one machine: the takeover | 9.5 s | 9.2 and 9.4 s |
| The reader has no fault: `FIONREAD` after the successor's acknowledged write of 11 bytes | 11 | **3, the old size**, in both runs |
| The reader has no fault: its slowest `open` | 0.01 s | 1.1 and 1.2 s |

**It was rejected, because it turns a delay after two faults into a wrong answer after one.** The kernel answers `FIONREAD` and `getcwd` by itself, and a size or a name cannot be dropped like a page. Only the writer's wait keeps them current.
So the first write must wait for a reader that was alive a moment ago, and cannot tell it from one that has just stopped.

A second design was not built. The leader would answer those polls without a lease, and the write would wait for each reader for at most the 0.5 s that remain. A reader that is 0.5 s late would then be stale, instead of one that is 1.75 s late.
It also needs a new answer that readers of 0.4.0 do not understand, and every reader would drop all its pages at each takeover.

The remaining way is an attachment of 7.75 s, which would no longer survive the 8 s of a call's timeout. So the case stays open, and the history test still reports `takeover_behind_reader` as an expected failure. It needs a reader that stops in the last 2 s of the wait.
Nothing was tried for the two takeovers on overloaded CPUs.

## Timestamps for queued NBD requests

This was designed, and not built. The export could sample the length of its socket's queue, and so learn when each request arrived. It would deduct the wait from the request's 8 s.
A read that had waited through a fault of 5 s would then get `EIO` in a failover of 3 s that it survives today, and a write would end the attachment. The export also cannot tell an outage from a slow link, where such a deduction fails requests whose queue moves.
So the change would replace a late answer after two faults by errors after smaller ones. The library likewise restarts the 8 s of a queued operation when the one before it is answered.

## The same wait, for the leases of 0.4.0

In seed 2005563 of the simulator at `4a1d4e0f`, a takeover moved the leadership to a replica that had just finished a copy pass. Before the finalization, such a replica cannot know whether a leader of 0.4.0 has
granted leases, so it delayed the successor's first write by 1.75 s. At that feature level, a takeover now also leaves the leader where it is if a reader has renewed in the last 4.25 s.
The test is `WriterLocalityOfTakeover.*`.

## Starting queued NBD reads during a stall

This was built instead. While only reads are open, and none has completed for 0.5 s, a connection starts up to 32 MiB of them instead of 4 MiB. So they wait for the first outage together, and no request fails that succeeded before.
The test's read behind 8 MiB now ends in time. The cost is up to 28 MiB more memory for each connection after an outage, or on a slow link.
A read behind 32 MiB can still wait twice, and that case of the test is expected to fail. So can a write: it would gain nothing, because the library restarts its timeout anyway.
