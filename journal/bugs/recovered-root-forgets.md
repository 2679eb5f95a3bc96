# A recovered root forgot cache keys, deletions and removals

**Superseded** in its treatment of keys by [the lease on names](../design/root-lease.md). Tombstones now also cover a deleted volume that remains as a layer.

**Found by** independent, model-run tests of the docs' promises and of the operator's tools.

**Symptom.** After `cluster recover-root`, caches started empty although their versions had survived, deleted volumes returned, and removed anchors
joined again. The new root also refused a node whose name its superseded predecessor had registered first.

**Cause.** Only the previous root's records had these facts, and its surviving voters deleted their replicas unread.

**Fix.** Such a voter sends those records before its inventory (`controller/recovery/previous_records.cc`). They may be outdated. So deletions and removals
count as facts, a volume counts like one more replica's report, and a key is dropped if its version turns out to be deleted. A volume that
only such a record has is erased again, without a deletion. Replicas also store their creation's request key, so a retry across a recovery gets
its first answer. The replicas of a cache's version also store its key, so keys survive the loss of every voter.

**A regression.** An independent, model-run test of this fix found that it freed a live layer. The previous root had run on behind a partition, ended
an unused key, and deleted its version. Once names are served, previous records are now ignored for any volume that has served in the new epoch, or
that a clone or key refers to.

**Without a surviving voter.** The root copies what a silent node has missed to its eight successors outside the root group (`controller/recovery/tombstone_sender.h`), which keep it in their
node records. That follows the node's suspicion by up to 0.5 s. To cover the time before, each node also keeps the ids of its last 32 deleted volumes. Both reach the next root as previous records.

**Limits.** A change that reached only lost nodes is in no memory, so no fix is possible. That takes all five voters, and either the eight successors, or a loss within 3.5 s of the
silence of all three of the volume's nodes. A node stores about 1,500 deletions or 65 removals. The root then keeps the data of the returning replica.
A root leader of 0.1.0 keeps no record of a deleted volume, and so repeats its creation; that ends with its upgrade.

**Tests.** `InheritedRecords.*`, `RecoveredRoot.KeepsTheLatestVersionOfEachKey`, `RecoveredRoot.RestoresNoDeletedKey`.
