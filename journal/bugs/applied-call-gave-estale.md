# A call failed with `ESTALE` although its change was applied

**Found by** an independent, model-run history check.

**Symptom.** After a pause of the mount, a `write` under `O_DSYNC` or an `open(O_CREAT | O_EXCL)` failed with `ESTALE`, which promises
that nothing was changed. The volume had the change.

**Cause.** Each of these calls is two requests: `WRITE` and `FSYNC`, or `CREATE` and the `GETATTR` of the permission check. The attachment lapsed
between them, and the second one's error became that of the call. Reading the code showed a third case: a change waited for the last batch,
which can be a later one that only deletes orphans or continues a checkpoint.

**Fix.**

- No mode defers a `WRITE` under `O_SYNC`, `O_DSYNC` or `RWF_DSYNC`, so a write of several requests returns the length that was applied. The next
  `FSYNC` of that thread succeeds if nothing is unsaved, and otherwise fails with `EIO`.
- The creator's `GETATTR` does not fail. To know that this request belongs to the `open`, the mount lets the kernel cache no attributes until it has arrived.
  That costs one request for each created file outside the default mode, which already had it. Together with the other changes since 0.2.0, creating and closing
  a file with `--async` takes 79 µs instead of 53 µs (medians of three alternating runs, on a busy machine).
- A change waits for its own batch.

**Test.** `tests/system/test_file_lapsed_calls.py` pauses the mount between the sending of the changes and their acknowledgement. It failed in all four modes.
