# `used_bytes` omitted the files of a writer of 0.1.0

**Found by.** An independent, model-run test of the operator's tools.

**Symptom.** A file of 30 MiB that a mount of 0.1.0 had written counted as nothing, and raised no alert.

**Cause.** Replicas subtract the unlinked bytes that a writer records in the first page. 0.1.0 keeps no such record, so an earlier
writer's stayed in force.

**Fix.** The record names its writer's term, and a replica ignores its unlinked bytes once a later writer has written. Older
programs ignore the added 16 bytes. Not covered: a record of 0.2.0, and a daemon that restarts after two further attachments
without a write. The next change by a current mount corrects both.

**Test.** `test_used_bytes_count_the_files_of_a_released_writer`.
