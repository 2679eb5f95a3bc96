# A write has no timeout if only small packets reach the last follower

**Found by** an independent, model-run test of [another fix](stalled-leader-with-one-follower.md). The code before that fix has it too.

**Symptom.** One follower was lost, and the other dropped packets of 1,400 bytes or more. In 7 of 14 runs, a write on a mount blocked for the whole fault of 50 s.

**Cause**, not verified. Heartbeats keep the leader's quorum, and its answers seem to report a moving queue, which [defers the timeout](late-timeouts.md).

**Open.** No fix was attempted.

**Test.** `test_write_ends_within_10_s_if_the_last_follower_drops_large_packets` is expected to fail, and did in 10 of 24 runs. The same faults pass in the simulator.
