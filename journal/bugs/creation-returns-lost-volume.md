# A creation that spanned `recover-root` returned a lost volume

**Found by** a random run of the simulator.

**Symptom.** The creation succeeded, and the first attach gave `lost`.

**Cause.** The previous root had created only some replicas. The new root adopts every replica, and answered the retry by its request key.

**Fix.** Such a retry gets `lost`, or `unknown_outcome` while the volume is unavailable. The root does not delete the volume: the creation may have
been complete, with another client's writes.

**Test.** `LossOfAllVoters.FailsACreationWhoseVolumeIsLost`.
