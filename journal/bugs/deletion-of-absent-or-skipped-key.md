# Two deletions of a key did not stop running jobs

**Found by** an independent, model-run check of histories, and by a tester's reading of the code.

**Symptom.** A job that had started before `cache delete` published the key afterwards, in two cases.

1. The key was absent at the command's lookup, and another job published it before the deletion arrived. The failed lookup had given no sequence, so the root took every version for a later one, spared it, and stored a deletion that preceded all jobs.
2. The job had failed to mount its first key's version, and requested a second clone without that key. That clone watched its fallback key in place of the one that it would publish.

**Fix.** The lookup of an absent key returns the sequence too. A deletion without a sequence, as from a client of 0.4.0, spares nothing. And a request for a clone names the key to publish by itself, apart from the keys to restore.

**Cost.** The retry of a deletion by a client of 0.4.0 can delete a version that a later job has just published. The second case stays open for those clients, because the root never learns their key in time.

**Tests.** `CacheDeletion.OfAnAbsentKeyDeletesAVersionThatIsPublishedAfterItsLookup`, `CacheDeletion.WithoutASequenceSparesNothing`, `CacheDeletion.EndsThePublicationOfAJobThatHasSkippedItsFirstKey`.
