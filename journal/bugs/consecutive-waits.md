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

Two of 114 histories had takeovers of 10.4 and 10.5 s without a stopped reader, both at a load of 115 on 32 CPUs. Their cause is unknown, and the test does not excuse them.
