# A running job published the files of a deleted cache again

**Found by** an independent, model-run test of caches.

**Symptom.** An operator deleted a key that held leaked credentials. A job that had restored it earlier then succeeded, and its clone, with those files, became the key's version.

**Cause.** A publication compared nothing: the last publisher won.

**Fix.** A clone's record lists its first key and its restored key. A deletion is stored with a sequence while an earlier clone lists its key, and refuses that clone's publication (`controller/state/key_deletions.h`).
A job that started cold is refused too: it ran the same script as the job whose result was deleted, and the refusal costs one cache upload.

A second way had the same effect. `cache delete` looks the key up, and then deletes only that publication, so that a retry spares a later one. A job that published between the two steps made the deletion succeed without any effect.
The key's record now has the clone id of its first publisher since it was last absent, and the deletion compares that with the sequence at its lookup.

The first version of this fix stored nothing for an absent key. Random seed 231 then found a key that was evicted between the two steps: the retry succeeded, and a running job published. Every deletion is now stored.

Seed 1008627 found a third way. The key was evicted between the two steps, and a later job published it again. The deletion spared that version, rightly, but then stored nothing, so a job that had restored the evicted version published its files under another key.
Such a deletion is now stored with the sequence of its lookup. And a key counts as a later one only while no earlier job has published it.

**Options.**

| Option | Why not |
|---|---|
| Refuse a clone whose parent version was deleted | It misses a job whose version was replaced before the deletion, and a job that started cold |
| Mark each running clone at the deletion | One deletion would rewrite up to 200,000 records. It also gives no generation, which a compare-and-swap of a key needs |
| Keep the last 4,096 deletions, and refuse all older jobs | A bulk deletion would end the publications of unrelated jobs |

**Cost.** A running job's record has up to two keys more. A job that spans `recover-root` publishes nothing.

**Tests.** `CacheDeletion.*`, `RecoveredRoot.RefusesThePublicationOfAJobWhoseKeyWasDeleted`, and the cache model of the random runs.
