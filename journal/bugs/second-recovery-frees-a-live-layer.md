# A second recovery took deletions from the root before the previous one

**Found by** a model-run audit of the [paths that delete data](../../docs/operations.md#what-deletes-data).

**Symptom.** The root of epoch 1 ran on behind a partition, and deleted an unused cache version. Epoch 2 cloned that version. The partition healed
during the recovery to epoch 3, whose root then freed the clone's layer.

**Cause.** A node sent the records of every superseded root. A use protects a volume only in the epoch of that use.

**Fix.** A recovery's view names the highest epoch that it has found. A node sends no record or tombstone of an earlier one.

**Test.** `InheritedRecords.FreeNoLayerThatAnEarlierRootHasDeletedBehindAPartition`.
