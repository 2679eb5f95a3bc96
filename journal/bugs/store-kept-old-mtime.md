# Mapped stores kept an old modification time

Found by independent, model-run tests of the mount and with real tools: `make` kept a stale target.

| Case | Cause | Fix |
|---|---|---|
| A store after `touch` | After an explicit time, no write-back of a mapped file set the time, since it could carry earlier stores | A probe writes the dirty pages back before the time is set, and every write-back sets the time |
| A store during a `chmod` that waits for a majority | The kernel never discards the reply to `FUSE_SETATTR`, and cached its old time | That reply has no timeout if the inode has changed since, or is mapped |

The first version wrote the pages back with `syncfs`, which holds the superblock's lock. An independent, model-run test once found it waiting behind a truncation, while a new probe thread waited for that lock,
also after SIGKILL. The probe now uses `sync_file_range` on the one file. No test forces that deadlock; `test_touch_writes_back_no_other_file` shows only that `syncfs` is gone.

Tests: `test_store_after_touch_advances_the_modification_time` and `test_delayed_chmod_reply_does_not_restore_a_modification_time`.
