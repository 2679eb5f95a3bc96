# A failure in bwrap was ignored after its outer process had ended, and awaited children counted as orphans (partly open)

**Found by** an independent, model-run tester, in 5 of 5 jobs each. All were regressions of [an unreleased fix](container-writers-unnoticed.md). The tests are in `tests/system/test_run_containers.py`.

## A partial output was published

**Symptom.** A signal ended only the outer process of a bwrap without `--die-with-parent`. The container's command then failed, and the job published its output.

**Cause.** The supervisor discarded each exit code of bwrap's first process, because the outer process normally reports it.

**Fix.** A subreaper gets no event for an adoption, so the evidence comes from two places. If bwrap's command is a writer, a pidfd of the outer process joins the epoll instance that orders the exits, and an earlier exit makes the command an orphan.
And the supervisor's snapshot at the exit of the job's command records each container whose command still runs with nothing to wait for it. That exit code counts, with the signal state of the container's command.

**Test.** `test_failure_in_bwrap_counts_after_a_signal_has_ended_its_outer_process`.

**Cost.** One more pidfd for each bwrap whose command writes. Before Linux 6.15, a failure that precedes the exit of the job's command is still missed, like that of any orphan in a container.

## A complete job failed

**Symptom.** A container's first process waited for a writer that failed, and the job tolerated that. `run` took the writer for an orphan.

| Trigger | Cause | Result |
|---|---|---|
| An entry script runs a program, and then executes bwrap without `--unshare-pid` | bwrap's command has the id 2 only if bwrap has created the namespace | Fixed: that rule now needs a parent that is bwrap or the supervisor |
| The first process is no shell, and the writer ignores SIGINT and SIGQUIT, or has a thread in `system()` | Those ignored signals are the only evidence of a background process that was adopted before its first change | Open. Without that rule, such an orphan's partial output would be published again, which is worse. No other fix was built |

**Test.** `test_first_process_may_handle_the_failure_of_its_child`.
