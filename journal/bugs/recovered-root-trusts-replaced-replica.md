# A replaced replica made a recovered root delete a live volume

**Found by** independent, model-run tests of the operator's tools and of caches, and a model-run design review.

**Symptom.** After `cluster recover-root`, a volume got a removed ttl back, or was shown as `lost` while it served. Either way it was deleted.

**Cause.** The first report of a volume defined its ttl and its configuration, also if it came from a replica that had been replaced long ago.

**Fix.** An inherited ttl is the longest that any replica or record reports, until an update in the new epoch. A volume whose leader has not
reported in the new epoch is `lost` only once at most one node has yet to report, since a later configuration needs two. The root does not
end the ttl of such a volume unless an operator has set it again.

**Cost.** A volume with a ttl that is lost together with the root must be deleted by hand. It is `unavailable` until the silent nodes are removed or replaced.

**Tests.** `RecoveredRoot.TakesNoTtlFromAReplacedReplica`, `RecoveredRoot.DoesNotTakeAVolumeForLostByAReplacedReplica`. The random simulator now
sets and removes ttls across recoveries, and replays the operator's requests after their calls have ended.
