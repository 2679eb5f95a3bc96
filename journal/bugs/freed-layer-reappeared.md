# A freed layer reappeared as `lost` after a root recovery

**Found by** an independent tester. Release 0.4.0 has the bug too.

**Symptom.** A parent was deleted while one of its nodes was silent, and was later freed with its clone. After `recover-root`, it was listed as a lost `layer.<id>`.

**Cause.** Other nodes store a tombstone for a layer whose deletion a silent node has missed. The root only ever replaced tombstones, and a recovered root took this one for the record of an existing layer.

**Fix.** The root withdraws such a tombstone once the node has caught up. One from an earlier leader can remain, so a recovered root also erases a deleted layer of which no replica is known, once every node has reported or is gone.
Until then that record must stay, because a silent node may have a replica that would otherwise get its name back.

**Tests.** `FreedLayer.*`. They passed without the fix at first, because a surviving voter keeps the record of a deletion for 30 s.
