# More writers in containers went unnoticed, and a kill failed a complete job (partly open)

**Found by** independent, model-run testers, after [the first fix](container-killed-writer.md). The last row was found by a new test. The tests are in `tests/system/test_run_containers.py`.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A staged output was published although the container's end had killed a script that wrote through `cp`; 27 of 60 jobs, now 0 of 30 | `cp` was reaped before its event was read, and such a change counted only for the descendants that the supervisor sees | A helper thread then searches the job's containers for processes that have reaped a child | `test_script_whose_writer_was_unseen_and_that_ends_with_its_container_counts` |
| The command's exit killed a writer under `bwrap --die-with-parent`, and its file was published; now 0 of 30 jobs | The parent-death signal is pending when the supervisor looks, like one that the command has sent | SIGKILL of bwrap counts if a process below it has changed the output | `test_writer_that_the_exit_of_the_command_kills_prevents_the_seal` |
| An orphan that was adopted before its first change failed unnoticed | It looks like a child of the first process, which may have handled the failure | bwrap has only one child of its own. Under any other first process that is no shell, the signals that a background process ignores show it | `test_early_orphan_that_fails_before_its_container_ends_prevents_the_seal` |
| At the limit on descriptors a killed writer was missed, and the mounts had none left | `EMFILE` was taken for a process that had gone, also in a job with several steps | A quarter of the descriptors stays free, and a writer without one prevents the publication | `test_writer_beyond_the_descriptor_limit_prevents_the_seal`, and the test before it |
| `kill -9 $!; wait` at the end of a container's first process failed a staged job; 35 of 60 jobs, now 0 of 30 | `run` asked whether the container was ending only when it learnt of the kill | A perf event reports the start of that process's exit, which precedes the kernel's kills. One epoll instance keeps the order, also while `run` is paused | `test_paused_job_tells_a_kill_from_the_end_of_the_container` |
| `bwrap ... || true` could fail a complete job | bwrap exits before the first process of its namespace, which then is an orphan with the same exit code | That exit code does not count | `test_command_may_handle_the_failure_of_its_container` |

**Cost.** An idle script in a container can fail a job with a staged output beside another process's `cp`, as it does outside one. So can `kill -9` of a bwrap that the command does not wait for.
With a hard limit of 1,024 descriptors, a complete job with 1,100 concurrent writers in a container now fails, and names the limit. The searches take at most a tenth of a CPU.

**A wrong guess.** The ignored signals alone missed all 10 orphans under bwrap when the tester's script itself ran in the background, because every process then inherits them.

**The tester then found two false failures,** in 5 of 5 jobs each. A caller of `system()` also ignores those signals, and looked like an orphan; the processes below it must now ignore them too.
And a service in a second bwrap, which the command had stopped and awaited, counted as an unseen writer. Such a guess is now dropped if bwrap's own command is killed. A background loop that ends with its container still fails a staged job, since it cannot be told from the script of the first row.

## What stays open

- **An early orphan under a shell.** `writer &` and `(writer &)` leave the same state, since the kernel keeps no first parent. To count both would fail the documented `kill $pid; wait $pid || true` for each server that exits with 1.
- **Any other parent-death signal.** The kernel sends it as the parent's `SI_USER`, and `PR_GET_PDEATHSIG` shows it only to the process itself. To count each SIGKILL of a writer would bring back [a fixed bug](slow-exit-of-killed-server.md).
- **A writer that was reaped before its first event was read.** In an experiment on Linux 7.3, `FAN_REPORT_PIDFD` gave a pidfd for such a process. But that showed `NSpid: -1`, and `PIDFD_GET_PID_NAMESPACE` gave `ESRCH`.
  So a writer that a container's end has killed cannot be told from `sleep 60 >> file & kill -KILL $!`, which must succeed. The same holds for one that has only stored into a mapping, whose first event is its close.
- **A container that a daemon has started** is not searched, because nothing ties it to the job. Its mounts do not: the sandboxes of other jobs can have a copy of every mount.
