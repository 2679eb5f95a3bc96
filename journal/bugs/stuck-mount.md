# A stuck mount or job never ended

**Found by** a model-run check of the project's own journal.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A mount whose serving thread never ran again held its volume for good | The second thread renewed without limit | It stops once the serving thread has not run its loop for 30 s. A retry gets the volume within 42 s | `test_mount_whose_serving_thread_is_stuck_loses_its_volume` |
| A mount that crashed did not exit | A core dump waits for all threads, and a helper thread waited for a reply of the crashed one | The handler of such a signal closes `/dev/fuse` first | `test_crashed_reader_exits_during_updates` |
| `run` waited without bound for a descendant of another user | It unmounted only after the last exit | 10 s after SIGKILL it saves the changes, exits with 1, and leaves a dead mount | `test_run_ends_although_it_cannot_signal_a_descendant` |

The tests are in `tests/system/test_run_processes.py`.

**Cost.** A serving thread that is blocked for more than 30 s, as in a full memory cgroup, can lose its attachment. A job whose descendant cannot be
signalled now fails, instead of ending when that does. The handler does not run for a fault in a background thread, which blocks all signals, or for a stack overflow.
