# A retried deletion of a cache key was acknowledged before any replica had it

**Found by** an independent, model-run test of the recovery fixes, by reading. The simulator reproduced it.

**Symptom.** The root leader failed during `cache delete`, and the retry succeeded at once. After the loss of the root, `recover-root` restored the key. A retried publication
likewise did not wait for the version that it had replaced.

**Cause.** The answer [waits for the replicas](recovery-undoes-acknowledged-change.md) of the version that the key names. After the first attempt, no record names that version.

**Fix.** A retry waits for every version whose key has ended. A test of this fix found that the second of two concurrent deletions was taken for a retry. It now gives `not_found`.

**Cost.** After a failover, such a retry can wait for the inventories of all nodes. A retried deletion gives `unknown_outcome` if two silent nodes may have missed the end of any version.

**Tests.** `LossOfAllVoters.*RetriedAfterAFailover`, `Deletion.OfAKeyThatAnotherClientHasJustDeletedIsNoRetry`.
