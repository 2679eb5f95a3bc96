# An outage counted toward a reader's limit on reloads

**Found by.** The project's simulator, in seeds 19729 and 70551.

**Symptom.** Just after an outage of 5 s, a call on a reader failed with `EIO`, and blamed the writer's rate of changes.

**Cause.** The [limit of 6 s](slow-reader-never-answered.md) included the outage, so three short loads around it exceeded it.

**Fix.** Each load counts for at most 2 s. Seed 70551 still reaches the limit, 1.7 s later: its writer makes a checkpoint every 100 ms, and its reader needs 300 ms for a read of 1 MiB.

**Test.** `CheckpointTest.FailsNoCallOfAReaderThatAnOutageHasDelayed`.
