# A wait for a read lease counted as a stalled leader

**Found by** seed 802860 of the simulator at `ba0519de`. One of the 100,000 seeds of release 0.4.0 had the same symptom, but was not traced.

**Symptom.** A volume changed its leader in a run that had only warm restarts.

**Cause.** A write waited for the lease of a dead reader, which takes 1.75 s. Three restarts of the leader each repeated a part of that wait, so it passed 2.5 s. Beside those restarts, that counted as a
[stall](stalled-leader.md). The successor had to wait for the lease too.

**Fix.** An entry that a quorum has stored gets the duration of a lease more. It is not exempt, because a leader that restarts every 0.2 s never finishes that wait.

**Test.** `BlockLeases.OfADeadHolderCauseNoHandoverBesideRestarts`.

## An answered duplicate did not end the wait

In seed 860300, a write was applied just before a restart, so its client reported a wait of 1.8 s to the next daemon, and repeated the write. Only a change of the last write's index ended such a wait, and a duplicate changes none.
The leader handed over 0.7 s after it had answered. Now every verdict on a write ends the wait. The test is `PartialFault.ALeaderThatHasAnsweredADuplicateWriteAfterItsRestartsStays`.
