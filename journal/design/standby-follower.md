# One follower at once, and the other with the heartbeat

**Problem.** A node of the target fleet leads 313 writes per second, spread over 32 peers. Nothing is batched at
that rate, so a write cost four TCP messages and four or five wake-ups of daemons. One follower's half of that
does not contribute to the commit.

**Options.**

| Option | Outcome |
|---|---|
| Send to both, and delay one acknowledgement | Saves one message of four, and the follower still wakes. Not built |
| Delay renewals to the heartbeat for both followers | A call that is open for 500 ms makes the client tick and probe, which costs more than the daemons save. Not built |
| No separate message for the commit index | There was none: it rides on the next append |
| **Leave one follower on standby** | Chosen. [The architecture](../../docs/architecture.md#the-standby-follower) has its bounds |

It only delays messages, so no safety argument changes. Every 256th quorum, and after a hedge, both followers get
the next message, and the first to answer stays off standby. That finds the nearer one.

**Result.** An idle VM with 32 EPYC cores (family 25), one run each. "Off" is `max_standby_lag_pages = 0`.

| Load | Off | On |
|---|---|---|
| 200 nodes that only renew: CPU per node | 1.13% | 0.94% |
| 800 nodes, 50,000 writes/s: p50, p99 in ms; node cores | 1.06, 18.0; 24.3 | 0.50, 12.4; 20.5 |
| 100,000 writes/s | 6.98, 48.5; 26.5 | 3.06, 29.5; 25.4 |
| 250,000 writes/s: completed; p99 in ms | 246,900; 208 | 240,400; 545 |

The guess was a gain at every rate. At saturation there is none, probably because the queues batch the messages
anyway. The last row is not a like-for-like loss: the run with the standby reached that step after 30 s of rising load,
and the other after 8 s.

**What it costs.**

- A silent follower costs one write the hedge delay of 4 ms or more. Before, it cost nothing. A follower that is slow for
  less than that is no longer masked by the other.
- The third copy is up to 64 KiB or 275 ms behind. That matters only to a salvage, after a majority is lost.
- A heartbeat takes longer, since it carries entries.

**What went wrong.**

- The hedge delay was first a fixed 4 ms. With a p50 of 27 ms, nearly every write must hedge, so the saving disappears under
  load. It now follows the node's mean wait for a quorum. That change was not measured by itself.
- Simulator seed 1344 found writes that took 250 ms each. With a small `max_follower_lag_pages` the standby counted as
  far behind, and throttled the writer that it was waiting for. A member that is far behind is no longer deferred.
- A follower that had answered an entry did not answer on its next heartbeat tick. With deferred entries, that gap would
  have started keepalives. Every append now earns two periodic responses.

**The tail at depth 1.** The p99 of back-to-back 4 KiB writes had risen from 75 to 94 µs. The standby is the cause: every
16th write follows a send of 64 KiB and a wake-up, on the leader's thread. An idle VM (family 25), in turn:

| 4 KiB, depth 1 | p50, µs | p99, µs | CPU per write, µs |
|---|---|---|---|
| Standby | 29.3 / 23.8 / 24.8 | 94 / 71 / 87 | 109 / 90 / 96 |
| No standby | 28.9 / 25.9 / 26.8 | 64 / 62 / 60 | 123 / 112 / 112 |

On a shared VM (family 26), batches of 4, 8, 160 or 256 pages did not lower the p99 beyond the noise, nor did counting only
unsent pages. Suspending the standby for writes under 50 µs apart would, but only loopback has those, and a third
daemon would poll for them. So the standby stays, for 15% less CPU time.
