# Signals missed a job's processes, and dead mounts stayed

**Found by** independent, model-run tests of caches and of files volumes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Ctrl-C did not end `run -- timeout 60 COMMAND` | A terminal's signal was never forwarded, but `timeout` leaves the foreground process group | It goes to the command's group if the command leads one | `test_interrupt_from_the_terminal_reaches_the_command` |
| A grandchild got SIGKILL without SIGTERM, so its cache was published unsaved | Only the supervisor's own children were signalled | The first SIGTERM goes to the whole tree. A process that a handler starts later is spared until it is orphaned | `test_grandchild_gets_sigterm_and_may_run_its_handler` |
| A dead mount on `.` stayed | `.` named the directory beneath the mount | A relative directory is opened from `/` | `test_retry_removes_the_dead_mount_on_the_working_directory` |
| Root's `ramvol unmount` left a user's dead mount, and hid its `unknown_outcome` | On a mount without `allow_other`, the kernel answers another user's `statfs` itself | A child process with the owner's ids asks | `test_root_removes_the_dead_mount_of_a_user` |

The tests are in `tests/system/test_run_processes.py` and `test_run_isolation.py`.
