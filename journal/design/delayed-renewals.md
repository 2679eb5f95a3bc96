# When a delayed renewal starts the successor's wait

**Problem.** A successor needs two clocks: group time must pass the expiry, and the leader's unadjusted
clock must run for 9.5 s since the last renewal. The second counted from the renewal's arrival. If a
partition held a renewal for 3 s and the writer died meanwhile, the successor waited up to 12.5 s. We saw
11.7 s in the simulator and 10.1 s with real processes, against the promised 10 s.

The second clock exists so that a jump in group time admits nobody before the holder's own deadline,
which counts from when the holder *sent* the renewal. So any upper bound of the send time is safe.

| Option | Verdict |
|---|---|
| Document the delay and relax the checks | Done first (`6946282`), and reverted: it breaks a promise |
| Refuse a renewal that is older than 0.5 s | Not built. On a slow link every renewal is late, so live writers would lapse |
| Subtract the stamp minus the client's estimate | Not safe: a jump in group time looks like a delay. It is now the planted bug `trust_renewal_estimate` |
| Chain the intervals of the client's own clock | Immune to jumps. But once that clock has stopped for a while, every later bound is too early by as much |
| **The later of those two, and never after the arrival** | Chosen |

A renewal carries the attachment's age on the client's clock. Each replica bounds its send time by the
previous bound plus the difference in age, plus 0.1% for clock rates. The bound is too early only if group
time jumps *and* the client's clock stops or is slower than that, within the same renewal. Such a client
has no valid deadline anyway. No verdict on a write depends on the bound.

Followers compute it too, so an entry that reached the next leader late does not delay the successor.

**A second cause.** The client's estimate of group time only ever moved forward, so a fast clock put it
ahead for good, by 0.36 s per hour at 100 ppm. A delayed renewal then counted from its arrival in group
time as well. Each successful renewal now caps the estimate.

**What remains.** If *every* renewal is delayed, the bound drifts towards the arrival by 1 ms per second.
A delayed grant starts the chain late, until one renewal arrives on time. And if the *replicas'* clocks
stop while a renewal is delayed, no clock of theirs shows the delay. One seed in 3,000 then waited 10.5 s
after the faults had ended. The 10 s assume running clocks, so the simulator allows a second 10 s in that
case only: with retransmission backoff, and a node's clock stopped in the previous 10 s.

**Can that case meet 10 s?** Not safely. A replica whose clock stood still sees the same messages at the same
local times in two runs: one in which the renewal was delayed and its writer is dead, and one in which the clock stood
still for a shorter time and the renewal is fresh. In the second, the writer may use its cache for 9.5 s from about the arrival, so
the successor must wait as long in both. Only the delay itself can shrink. `TCP_USER_TIMEOUT` would have to be under
0.5 s, which breaks connections on any short stall. Aborting sockets on close covers a dead writer, but not a paused one,
and can drop a release. Neither was built. The bound is 10 s from the arrival of the last renewal.
