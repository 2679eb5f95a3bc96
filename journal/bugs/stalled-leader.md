# No failover from a leader that could not commit

**Found by.** Independent, model-run tests of the core and of availability.

**Symptom.** Writes hung or failed although two followers were healthy: with 30% packet loss on the leader's link, with an MTU
black hole, and with a daemon that restarted every 0.2 s. Two restarting followers never elected a leader.

**Cause.** Only heartbeats counted, and those passed. A restarted follower always waited at least 0.5 s before it campaigned.

**Fix.** A leader asks its best follower to campaign once a write has waited 2.5 s, in the log or by a client's probe, if its own
node shows a cause: a crash loop that followers report, or retransmissions to every voter on a link that carries under 128 KiB/s
and has no queue. Without the last condition `CappedLink.*` had up to 14 elections in a run, since a node with little load can
share a full link. A follower that starts after 3 s of silence campaigns at once. A queue is a round trip
3 ms above the shortest. With 25 ms, either the failover at 30% loss came too late, or `CappedLink.*` had elections. Eight of eight
runs at that loss then failed over in time, but the loss is random, so that test is still allowed to fail. Not fixed: with losses on all links no successor
does better, and a trickle still defers a write's timeout.

An independent, model-run test of that fix found that a leader which loses its input never retransmits, so it stayed. Letting
the writer report its retransmissions also caused elections where only the client's path was broken. Instead, such a leader now sends
padded probes to its voters, and one that takes as long as a retransmission counts as a loss (`link/loss_prober.h`). Voters of older
releases do not pad their answers. Writes of 1 MiB at 20 to 30% inbound loss then took over 10 s in one of 16 runs (12.3 s), against 7 of 12 before.

Seed 16939 showed a needless handover: a client's report of a waiting write counted for 2 s after that write had been applied. An applied write now ends it.

**Test.** `PartialFault.*Leader*`, and `test_lossy_leader.py`.

## A failed attempt: a link that still carries a trickle

Ten writes of 1 MiB each, in 32 runs with 20 or 30% loss at the leader. With losses in both directions, one run of 16 failed a write. With inbound losses alone, the slowest write took over 6 s in 6 of 16 runs, and 19.1 s in one.
A trace showed the cause. The write trickles in at 130 to 300 KB/s, so the link never counts as idle, although its prompt round trips outnumber the late ones by seven to one.

`0a440258` ignored the rate at a ratio of four to one. The slowest write then took over 6 s in 1 of 20 runs with inbound losses, and at most 8.4 s. In both directions one of 20 runs still took 14.7 s.
But a slow path without losses has prompt round trips too, on its control connections, and `SaturatedLink.*` and `SlowLinks.*` had handovers. Keeping the exception for a moving backlog left two of those three failures, and also counting only
the round trips of data connections left one. So it is reverted. A rule that separates the two cases needs the losses themselves, such as the receiver's count of out-of-order packets in `TCP_INFO`, which the simulator does not model.

## The fix for the trickle

Once a deliberate handover was allowed on a slow path too, the two cases no longer had to be separated. A node whose link is saturated counts as [slow](../design/slow-nodes.md), and resigns if a write has waited for 2.5 s.
The slowest write of 72 runs then took 5.1 s, and `test_leader_on_lossy_link_is_replaced` is no longer allowed to fail.
