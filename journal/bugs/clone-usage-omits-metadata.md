# `used_bytes` of a clone omitted its inherited metadata

**Found by** an independent, model-run test of caches.

**Symptom.** After one change, a clone of 20,000 empty files reported almost no usage.

**Cause.** The writer's usage record counted inherited data pages only. Until its first checkpoint, a clone stores none of the inherited names and inodes.

**Fix.** Until then the record also counts the metadata beyond the clone's own journal, rounded down to 64 KiB and capped by what the layers store. The first checkpoint rewrites the record.

**Tests.** `tests/system/test_clone_usage.py`.
