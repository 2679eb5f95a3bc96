# A step back of the leader's clock crashed all three daemons

**Found by.** An independent, model-run test of the core.

**Symptom.** After a step of 20 ms, every replica aborted at each start with `stamp decreases`.

**Cause.** The leader stamped an entry from its clock without looking at the previous stamp, and the apply checked the order.

**Fix.** The leader raises its group time to the previous stamp. The apply takes the later of the two stamps, which also covers an
older leader and a log that already holds such an entry.

**Test.** `ClockStep.BackwardOnTheLeaderKeepsTheVolumeReadable`.
