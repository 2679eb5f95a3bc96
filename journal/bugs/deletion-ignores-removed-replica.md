# A deletion succeeded while a removed node still served the volume

**Found by** an independent, model-run test of the clients' histories.

**Symptom.** Two replicas and the writer were cut off, and the operator removed one of those nodes. `volume delete` exited with 0, and the writer's `fsync` still succeeded.

**Cause.** The answer took a replica on a removed node for destroyed.

**Fix.** Such a voter counts as lacking the deletion, and stays on record until the others have it. Two removed voters still make the volume `lost`, and then do not count.

The same test suspected that a learner was ignored too, although the group may have promoted it. The simulator confirmed that, and learners now count.

**Tests.** `Deletion.DoesNotSucceedWhileARemovedAndASilentNodeAcknowledgeWrites` and `CountsALearnerWhosePromotionWasNotReported`.
