# `volume verify` blamed the replicas of a replaced volume

**Found by** an independent tester.

**Symptom.** If an output replaced a volume while it was verified, the command exited with 8, and said that replicas did not answer.

**Cause.** A replica's answer that it no longer exists counted as silence.

**Fix.** That answer starts another attempt. It fails with `not_found` if the volume is gone, and the command then verifies the volume that has the name.

**Test.** `Verification.OfAVolumeThatIsDeletedMeanwhileBlamesNoReplica`.
