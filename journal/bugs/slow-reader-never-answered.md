# A reader on a slow link never answered

**Found by** an independent, model-run test of the mount.

**Symptom.** Behind a link of 20 or 50 Mbit/s, one `stat` had no result after 30 s while an `--async` writer renamed 20,000 files a second.

**Cause.** A call needs the journal up to its end. A reader that is two checkpoints behind starts its load again, and every read succeeds, so no timeout applied.

**Fix.** The waiting calls fail with `EIO` when a load starts for at least the fourth time and the first began 6 s ago. The mount prints the cause, and the next call tries
again. No right answer is possible while the metadata changes faster than the link carries it, since every mount holds the whole tree.

**Still open.** The four loads have no bound on their time. In an independent, model-run test behind a link of 150 kB/s, one `stat` took 40 to 92 s. No fix was attempted: a long load must count only in part, or
[an outage would fail the call](outage-counted-as-reloads.md). `CheckpointTest.DISABLED_FailsTheCallOfAReaderOnASlowLinkInTime` shows it: with a checkpoint of 1 MiB, `EIO` takes 21 s.

**Test.** `CheckpointTest.FailsTheCallOfAReaderThatNeverCatchesUp`.
