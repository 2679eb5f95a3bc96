# A second recovery of the root undid a rename

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** A recovered root had renamed a returning volume to `NAME.<id>`. After another recovery it was `NAME` again, so jobs on either name got the wrong files.

**Cause.** Only the root's record had the new name.

**Fix.** The root stores the new label with the replicas, and a recovered root prefers the new name from any replica or previous record. At feature level 1
the labels are not updated, so there it takes a surviving root voter.

**Test.** `SecondRecovery.KeepsARename`.
