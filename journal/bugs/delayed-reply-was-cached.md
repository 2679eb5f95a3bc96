# Outside the default mode, the writer's kernel gave old answers from its cache

Found by independent, model-run tests of the mount and of the documents.

| Symptom | Cause |
|---|---|
| A lapsed writer said for 9 s that its successor's file does not exist | The kernel counts a timeout from the reply's arrival, and the mount was paused just before the reply |
| `stat` returned the times from before a `write` | `fuse_change_attributes_common` marks attributes as valid before it stores them, and `stat` takes no lock |

No timeout is short enough for either. The writer's kernel now caches no attributes in any mode, so each call reaches the mount, which checks the deadline. The thread that pushed
modification times to the kernel is gone.

Each component of a path, and each `read`, now costs a local request. Seconds of the whole jobs with `--async`, as medians of three alternating runs on four CPUs of a busy machine with three local nodes:

| | `cxx` | `node` | `python` |
|---|---|---|---|
| tmpfs | 3.3 | 3.3 | 5.1 |
| Before | 4.2 | 4.6 | 8.1 |
| After | 5.6 | 8.4 | 12.2 |

Tests: `test_lapsed_writer_caches_no_reply_that_a_pause_has_delayed`, `test_stat_never_returns_the_time_before_a_write` and `test_kernel_answers_no_query_without_the_mount`.
