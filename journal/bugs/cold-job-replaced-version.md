# A job that started cold replaced an intact version

**Symptom.** Two replicas of a key's version were paused for 12 s. A job that started meanwhile skipped it, got an empty cache, and published that. The old version was then deleted.

**Fix.** A version is skipped in two places, so two refuse the publication.

- The root skips one that it knows to be unavailable, and already stores that in the clone's record. It now refuses that clone unless the key's version is lost or too deep, or the key is gone. This also covers the clients of 0.3.0.
- The client skips one that it fails to mount. It does not publish unless the cause was permanent. Its second request used to drop the earlier keys too, so the root forgot that it had skipped the first one. Now only the failed key is dropped.

To wait for the version instead would turn an outage of recomputable data into an outage of jobs. To store why a version was skipped would let the last of two jobs win after a loss, not the first, which is not worth a new field.

**Cost.** A version that stayed unavailable without becoming lost kept its jobs cold, until `cache delete`. Since 0.5.0 a cold job may replace it once most nodes of the version, or of one of its layers, are dead, which takes 20 s of silence.
Those nodes may still return, but a cache can be recomputed (`SkippedVersion.IsReplacedOnceMostOfItsNodesAreDead`).

**Tests.** `SkippedVersion.IsReplacedOnlyIfItIsLost` in the simulator, and `test_version_with_an_unreadable_layer_before_its_checkpoint_is_skipped`.
