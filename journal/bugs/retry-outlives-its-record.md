# A late retry created a deleted volume again

**Found by** reading. Deleted records stayed for 30 s or 4,096 deletions, which is 2 s at 2,000 jobs per second, and an overloaded leader extends a call by over 60 s.

**Symptom.** In the simulator, with a limit of 4 records: the answer to a creation was lost, the volume and four others were deleted, and the retry created the volume again. A clone did the same.
The retry of a publication that had succeeded gave `not_found`. Deletions of volumes and keys were right, because they need no record.

**Fix.** No retention covers every retry, so the root knows what it has forgotten: it stores the highest id whose record it has erased. A retry carries the leader's sequence from before its first unanswered attempt,
and gets `unknown_outcome` unless that is higher. The state is one number.

Two choices keep that answer rare. The limit erases the lowest id instead of the earliest deletion, so the end of 4,096 old jobs refuses nothing. And an unpublished cache clone keeps no record, since its retry may create another.

**Options.**

| Option | Why not |
|---|---|
| Keep records for 70 s | That is 140,000 records (14 MB) at 2,000 jobs per second, which every new leader loads. Queue notices can extend a call further |
| Stop retrying after 30 s | The count, not the time, erases records under load |

**Limit.** A client of 0.3.0 sends no sequence, and a root leader of 0.3.0 stores none.

**Tests.** `LateRetry.*`.
