# `used_bytes` counted deleted files after a seal

**Found by** an independent, model-run tester. 0.4.0 had it too.

**Symptom.** After `rm` of a file of 20 MiB and `volume seal`, `used_bytes` rose from 8 KiB to 20 MiB, and a clone of 8 MiB was refused.

**Cause.** A new writer's first batch discards old journal streams, and had no usage record. The replicas take a record that is older than the last writer's batch for one that a writer of 0.1.0 has left outdated, and ignore its reclaimable bytes.

**Fix.** That batch writes the record too.

**Test.** `test_used_bytes_omit_a_deleted_file_after_a_writer_without_changes`.
