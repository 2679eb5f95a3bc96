# A write has no timeout if only small packets reach the last follower

**Found by** an independent, model-run test of [another fix](stalled-leader-with-one-follower.md). The code before that fix has it too.

**Symptom.** One follower was lost, and the other dropped packets of 1,400 bytes or more. In 7 of 14 runs, a write on a mount blocked for the whole fault of 50 s.

**Cause.** Heartbeats keep the leader's quorum, so it keeps answering. In 0.3.0, a link that only counted as saturated then [deferred the timeout](late-timeouts.md). That part is inferred from the fix, and was not traced.

**Fix.** None of its own. Since [only payloads that move](false-saturation.md) defer a timeout, the write ends with an error in time. A trace of 32 runs showed no scan in which the leader took the blocked link for a moving one.
The first guess, that the follower's small packets count as the progress of that link, was wrong: they also end the leader's wait for a frame.

**Test.** `test_write_ends_within_10_s_if_the_last_follower_drops_large_packets`. Its steps failed in 3 of 8 runs with the programs of 0.3.0, and in none of 32 at `7d76cff1`, on a machine with a load of over 100.
