# A killed writer never exited (partly open)

**Found by** an independent, model-run test of the mount, in 1 of 940 kills under a load made for it. It came with the fix of direct reads into mappings.

**Cause.** A notification waits uninterruptibly for a page that an unanswered read has locked. Its thread keeps `/dev/fuse` open, so SIGKILL did not end the connection.

**Fix.** Before its first such notification, a writer starts a shell that aborts the connection through fusectl when a pipe closes (`fuse/abort_watchdog.cc`).

An independent, model-run test deadlocked the first version with `/bin/sh` in the volume itself. A helper thread now starts it (`test_extension_returns_if_the_shell_is_in_the_volume`).

That shell does nothing if it is killed too, as with the whole cgroup. It is also absent until it has started, at the process limit, without `/bin/sh`, and without root unless fusectl is mounted.

## Without the watchdog

[A second fix](../design/mount-attempts.md#a-killed-writer-that-never-exits-and-readahead-that-fills-a-memory-limit) was first dropped for its cost, and is now kept for all writers.

- A notifying thread has only a clone of the device, so the kernel ends the requests that the mount has read (`notifier_thread.cc`). It gets the clone for each task, because a copy in an idle thread [kept a crashed mount alive](crashed-mount-never-exits.md).
- A writer does not use `FUSE_ASYNC_READ`, so a queued read ends with its caller. That also bounds the pages that `POSIX_FADV_WILLNEED` locks.
- A killed caller of such a read would then wait for a whole outage. So the mount fails its read, as it does a query.

**Tests.** The two cases of `test_writer_exits_if_killed_while_a_notification_awaits_a_page` that kill the watchdog fail without it, and so does `test_readahead_locks_a_bounded_number_of_pages[writer]`. `test_caller_that_is_killed_in_a_page_read_exits_during_an_outage` covers the last point.

**Cost.** The first attempt measured 12 to 81% more time for `sha1sum`. These are the seconds for a file of 512 MiB on a new `--async` mount, in three alternating runs on four CPUs, with a load of about 120 on 32 CPUs:

| | Before | After |
|---|---|---|
| `read` | 0.97, 0.92, 0.73 | 0.98, 0.94, 0.78 |
| One load from each mapped page | 1.05, 0.98, 0.93 | 0.74, 0.85, 0.88 |
| `sha1sum` | 2.56, 2.59, 2.92 | 2.47, 2.31, 3.19 |
| `POSIX_FADV_WILLNEED` for 512 scattered ranges, then their reads | 0.12, 0.34, 0.30 | 0.13, 0.18, 0.18 |

The differences are within the noise of that machine. The mount still prefetches a file that is read in order, so only the copy into the page cache no longer overlaps the caller's work. On a real network, each scattered range takes a round trip of its own.

**Still open.** Without its watchdog, a killed writer stays while the caller of a queued read lives (`test_writer_exits_without_its_watchdog_while_its_callers_live`). By the kernel's source it also stays behind a queued write-back, which has no caller.
A sealed mount keeps `FUSE_ASYNC_READ`, and its preloading still depends on the watchdog.
Only the release of the last descriptor of the device or an abort ends a queued request. The blocked thread holds such a descriptor, and after SIGKILL no code is left to abort.
