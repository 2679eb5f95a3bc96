# A series of network faults made an operation slow

**Found by** the project's simulator. This closes what [false-saturation.md](false-saturation.md) left open. All figures are simulated.

## A short backlog after each fault deferred the timeout

**Symptom.** In seed 2011093 at `4a1d4e0f`, a write took over 10 s on its client's clock. It was one of 15,000 new seeds.

**Cause.** A call outlasted 9.5 s if it had spent 1.5 s in a moving queue, however many faults had restarted it. Every reconnection leaves such a backlog.

The simulator was changed for a while to inject a fault every 200 to 800 ms, on paths with jitter, and to log each call that passed 9.5 s. So did about 230 runs of `CappedLink`.

| Calls that passed 9.5 s | Count | Reconnections | Time in a queue | Since the last progress |
|---|---|---|---|---|
| Random faults | 5 | 2 to 5 | 1.5 to 3.5 s | Up to 2.4 s |
| Random faults | 2 | 1 | 2.0 and 3.2 s | 6.4 and 2.7 s |
| Capped links | 8,548 | 0 to 2 | Over 5 s | Under 2 s |
| Capped links | 11 | 1 or 2 | 3 to 5 s; over 4 s with two reconnections | Under 1 s |

**Fix.** A call needs 1.5 s in a queue for each reconnection, and twice the time since its last progress. That separates all of these calls.
A fixed threshold of 5 s would have done so too, except for the last row, but it would also fail a call that meets one failover on a slow link. An earlier attempt had asked for only 0.25 s more for each reconnection.

**Cost.** A call on a link that is really full now fails at 9.5 s if, for example, it has had three reconnections and under 4.5 s of progress. For a write, that ends the attachment.

**Tests.** `LateTimeoutOfSaturatedClient.*`.

## Short cuts to idle peers lowered the budget

**Symptom.** With round trips of up to 80 ms and two followers that were cut off in turn for 400 ms, a read of 1 MiB took over 10 s.

**Cause.** A process with fewer than four peers took every lost ping for a drop on its own link. The earlier attempts looked for a difference in time between a cut and a retransmission, and there is none.

**Fix.** A full buffer drops packets in proportion to their number. So such a process blames its own link only if no other responsive connection has carried more since the previous loss.
Each read of that test now takes under 3 s. Cuts of the busiest connection itself still look like a full link, and the call then waits as it would on one.

**Test.** `FailingPeers.DoNotStarveTheReadsOfAClientByShortCuts`.

## The smallest budget ignored the length of the path

**Symptom.** At a round trip of 160 ms and the smallest budget, a write of 1 MiB took 55 s.

**Cause.** The minimum of 6 KiB is meant to fit into a link's buffer. On a long path nearly all bytes in flight are outside that buffer, so the same minimum gives a far lower rate.

**Fix.** The minimum is multiplied by the ratio of the path's target round trip to 25 ms, up to 8. Nothing changes for round trips under 40 ms.
The budget of overdue entries was not extended to all groups, because it [had raised the drops](../design/renewal-rounds.md) on capped links.

**Test.** `RenewalRounds/MinimalBudget.*`.
