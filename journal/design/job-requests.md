# One root round at each end of a job, and a saturated root

**Problem.** A job with a cache and an output made four root requests in series. At full size it waited 10.5 of its 12 s before its command, and two thirds of the jobs [started cold](../bugs/burst-started-without-caches.md).
[The design](../../docs/design/job-requests.md) has the protocol. All figures are from one machine that others kept busy, or simulated. They are single runs unless a row lists several.

## The rounds

| Option | Decision |
|---|---|
| One request that carries all volumes | Not built. It needs a second authorization, result and retry record for each part, and saves only envelopes, of which a job has about 42 |
| The existing requests, sent together | Built for the start. It needs no new message, and works with a root of 0.4.0 |
| Both publications sent together, without a condition | Wrong: an output that has lost its name would leave a published cache |
| The cache waits at the root until its output is *stored* | Built first, and never landed. Both share a log entry, but an output with `unknown_outcome` then left a published cache, against the promise that only exit code 0 publishes |
| The cache waits until its output is *answered with success* | Built. It costs two more round trips |

| Real jobs at a round trip of 22 ms, medians of 20 | Start, ms | End, ms |
|---|---|---|
| For comparison, one `--rm` volume | 204; 207 | 134; 127 |
| Requests together; the cache waits until the output is stored | 449 | 182 |
| The cache waits for the output's answer | 461 | 228 |
| Also no read of a new private volume. Other changes to the node cache came in between | 196 | 238 |
| The final code, beside 196 ms for one `--rm` volume | 312 | 235 |

The serial version was not timed again here. We had guessed that the root's requests were the whole start. A trace showed that the mounts then made three confirmed reads of volumes that nobody could have written, and that a node
with a cold cache took 10 round trips for its first read of a layer. That still takes 7, for the directory, the connection, the permit and the read, and did so for 8 of those 20 jobs.
So the median depends on how many jobs have no replica of their version on their machine, which probably explains the last two rows. The target of 1.5 times the start of one volume is met in one of them and **missed** in the other.

The rounds save latency, and no work at the leader. These are alternating runs of 4 s with a driver without mounts: 11 real nodes on 4 cores, 1,800 open jobs, and the final daemons.

| Requests | Jobs/s | Leader's µs per job | Jobs/s with one `--rm` volume |
|---|---|---|---|
| In series | 4,824; 5,118; 3,570 | 160; 163; 254 | 16,344; 14,393; 12,835 |
| Together | 4,747; 4,460; 3,375 | 178; 216; 283 | 16,606; 16,673; 11,387 |

Where the leader's CPU is the limit, the joint requests were thus 2 to 13% *slower*. We have not found why. The target of 40% of the rate of `--rm` jobs is **missed**, at 27 to 30%: such a job has one creation and a deferred deletion, against two creations and two publications.

The first version let a refused job evict keys and create volumes, and let one of a job's volumes evict keys for another. [An independent tester found both](../bugs/concurrent-requests-evicted-keys.md).

## Overload

These runs are simulated: open or closed loads of such jobs, with CPU costs for the voters' frames, packets and handshakes but none for the controller's logic. With 100 nodes the throughput held at any load, so the fault needs a large fleet.

| 400 nodes, a fifteenth of a core, 2,000 open jobs. Each row adds one change | Jobs/s after 15 and 20 s | Longest end, s |
|---|---|---|
| Before. With only 60 open jobs it served 70 and 68 | 6; 0 | 19 |
| The ends of jobs have their own credit at the gateway | 43; 50 | 4.1 |
| A job's requests take one turn | 51; 2 | 3.6 |
| The gateways send the queue notices, and wait 2 s | 70; 70 | 2.5 |
| An overloaded leader counts as busy | 73; 70 | 2.1 |
| A relay timeout of 1.5 s, here unconditional | 118; 89 | 2.0 |
| A least credit of 2 instead of 4 | 159; 125 | 3.3 |

The zeros are one loop: the leader is late, so the nodes leave their relays and repeat their envelopes, the gateways probe it on new connections, and it is later still. Notices were a fifth of its envelopes.
The turns showed no gain by themselves. They are kept because they usually shorten the time between a job's output and its clone, which counts against the cache's timeout.

| 800 nodes, a tenth of a core; the best rate is 180 jobs/s | 3,800 open jobs | 360 jobs/s offered for 60 s |
|---|---|---|
| Before | 61 to 74, and clones expire before their publication | Not run |
| The rows above, with the longer timeouts only while saturated | Collapses after 10 to 35 s | Not run for that long |
| One expired attempt is deferred in each iteration, instead of all | 150 to 194 | Falls to 120 |
| A deferred call has twice its timeout | 153 to 194 | 156 to 186, and 176 on average after the first 10 s |

- Pausing the deferrals only while input was unread changed nothing, because the simulated leader reads a relay's whole socket in one step. For the same reason the leader's own relay timeout follows its saturation and not its unread input: 445 to 558 jobs/s became 580 to 605, at a quarter of a core.
- [An earlier attempt](session-relays.md#a-timeout-that-follows-the-leaders-delay-no-gain) at a longer relay timeout gained nothing on 200 real nodes. This one has not been measured by itself on real nodes.

**Cost.** Beside a saturated leader, a silent relay delays its nodes by 1.5 s instead of 0.3 s, a gateway searches 1.3 s later, and a deferred call fails after 17 s instead of 8.5 s if the root is lost.

## What stands in the way

- Nothing is shed, so a minute at twice the capacity leaves a backlog of a minute. Only a load that waits for its jobs is normal within 10 s of its end.
- When the wait exceeds about 10 s, an attempt can expire between a job's two requests. The clone then came up to 21 s after the output, so that job would start cold.
- With voters at a thirtieth of a core and 400 nodes, or a sixtieth and 100, the root stopped serving within 10 s and did not recover under the load. The trace of the second case shows a change of its leader, which looked slower than its idle followers.
