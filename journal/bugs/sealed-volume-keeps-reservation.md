# A volume that was sealed after the loss of a node kept its full reservation

**Found by** an independent, model-run test of caches.

**Symptom.** A version of 12 KiB stayed `degraded`, because no node had space for its full size.

**Cause.** The reservation shrank only once every replica had reported the seal, which the missing one never does.

**Fix.** Replicas that are gone, corrupt or on dead nodes do not count. If a dead node returns before it is replaced, it can hold more than
its reservation until it has applied the seal.

**Test.** `SealAfterTheLossOfANode.GivesBackTheReservation`.
