# A cache version with an unreadable older layer was not skipped

**Found by** an independent, model-run test of caches.

**Symptom.** The nodes of a version's oldest layer were paused. The job started, and then failed with `EIO` instead of starting without that version.

**Cause.** The mount asked every layer for its superblock, but waited only for those up to the nearest checkpoint.

**Fix.** It waits for all of them, and fails if one does not answer. `run` then skips the version.

**Cost.** A clone without a checkpoint of its own no longer mounts while any of its layers is unreachable, and the slowest layer delays the mount.

**Test.** `test_version_with_an_unreadable_layer_before_its_checkpoint_is_skipped` in `tests/system/test_run_cache_fallback.py`.
