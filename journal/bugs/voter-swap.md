# A swap of voters lost a volume with two live voters

**Found by.** The project's simulator, and an independent, model-run test of availability.

**Symptom.** During a drain, one voter and the new replica were lost. The volume was `lost`, although two of its three voters held
every write.

**Cause.** The leader entered the joint configuration while a remaining voter was dead, and with a learner up to 48 MiB behind.
The joint phase then needed the learner, for 4 s or more.

**Fix.** A ready voter leaves only while every member of the target is ready, and no learner is far behind (1 s and 1 MiB). The
replacement of a dead voter is unchanged, because a busy writer might never allow a short lag. A drain beside a dead voter now
waits until that one is replaced too, and blocks without a spare node. Two losses inside the joint phase stay fatal: they are two
of four anchors, and a joint entry may be committed, so it cannot be withdrawn.

**Test.** `VoterSwap.*`. In `ReplicaMove.SurvivesTheFailureOfEachParticipantAtEachStep`, the four cases that lose a remaining
voter before the joint entry now replace that voter too, as the root does.
