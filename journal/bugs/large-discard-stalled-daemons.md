# A large discard stalled three daemons

**Found by** reading, and left unmeasured as a [lead](leads-of-the-core.md).

**Symptom.** Truncating a file of 2,000 MiB took 21 ms of each daemon's CPU time if it had been written in order, and 42 to 54 ms otherwise, in one poll. Extrapolated, 40 to 90 GiB reach the election timeout of every volume on those nodes.
The call itself took 160 to 400 ms, which first suggested a cost that was eight times as high. Most of that is spent outside the daemons.

**Cause.** A replica applied each entry at once, and a discard frees its pages one by one.

**Fix.** A replica frees at most 65,536 pages in a poll, and continues from the cursor that a crash already used. So the segment's format is the same, and an older daemon completes such an entry at its start.
Meanwhile the replica serves no read, copy, repair or salvage, and it keeps sending heartbeats. One seed in seven of the simulator runs with a limit of one page.

**What remains.** That volume's own calls still wait for the whole discard. A follower that has missed it and needs a copy frees the pages in one poll, which stalls only that node.

**Tests.** `LargeDiscard.*`.
