# `used_bytes` counted deleted files after a seal

**Found by** an independent, model-run tester. 0.4.0 had it too.

**Symptom.** After `rm` of a file of 20 MiB and `volume seal`, `used_bytes` rose from 8 KiB to 20 MiB, and a clone of 8 MiB was refused.

**Cause.** A new writer's first batch discards old journal streams, and had no usage record. The replicas take a record that is older than the last writer's batch for one that a writer of 0.1.0 has left outdated, and ignore its reclaimable bytes.

**Fix.** That batch writes the record too.

**Test.** `test_used_bytes_omit_a_deleted_file_after_a_writer_without_changes`.

## A file that was unlinked while it was open

Another independent tester found that such a file stayed in `used_bytes` after `run --seal`. The record is written beside transactions, and the last close is none. The seal now writes it too.
A volume that is not sealed keeps that figure until its next writer or its seal. `test_used_bytes_of_a_sealed_volume_omit_a_file_that_was_unlinked_while_open` shows it.
