# The end of a container killed a writer, and its output was published

**Found by** an independent, model-run tester, who ran the documented `tar -cf >(xz > out/a.tar.xz)` inside the documented bwrap recipe.

**Symptom.** The truncated archive was published or sealed with exit code 0, in 12 of 12 runs. `unshare --pid --fork` did the same.

**Cause.** The kernel kills all processes of a PID namespace when its first one exits, and reaps them there. The supervisor only learns of orphans.

**Fix.** `ContainerWriters` keeps a pidfd of each writer in an inner namespace. The job fails if SIGKILL ends one while the first process is exiting.

| Option | Result |
|---|---|
| Count every SIGKILL of a writer in a container | Rejected by reasoning: a test runner that kills its servers, whose logs are in the output, would fail only in a container |
| Order the exits by their pidfds | Impossible: the pidfd of the first process always becomes readable last |
| Check whether the first process still has its memory when the writer's exit is seen | Chosen. It releases that before it kills the others |

**Cost.** One descriptor for each running writer in a container. A `kill -9` in a container's last milliseconds can fail a complete staged job, in 35 of 60 of a tester's runs. That needs the container's first process as the writer's parent. Under bwrap or another init, the order of the exits of the writer and its parent decides.

**Still open.** A process that has changed nothing is not watched. A staged output learns of a writer only from an event, which can arrive after the writer is reaped. Before Linux 6.15 a reaped process has no exit status. Neither is a writer watched if `run` has no descriptor left, or no `/proc` of its own PID namespace. Caches are exempt, because the daemons of build tools usually end like this.

**The first version** also removed `--die-with-parent` from the recipe, so that bwrap waits for the compressor. A second tester showed that bwrap's first process then hid that writer's failure in 17 of 18 runs, and that an idle daemon failed the job after 30 s. The option is back, and such a failure now counts.
That tester also found two writers that were not watched, in 10 of 10 runs each: one that `nsenter` had started, and in a job with several steps a container's first process. Both are now.
Its next round found an orphan that failed before the command's exit, in 20 of 20 runs. That now counts if its parent exits after its first change. The tester's own orphan lost its parent earlier, and **is still missed**: it looks like a child of the first process, whose failure a shell there may have handled. It also found two false refusals of steps. bwrap's first process counted as a killed writer if it had made a mount point, so its kill now counts only with an open file.
And a tool with threads looked killed about once in 4,000 runs, because `exit_group` leaves SIGKILL pending in its other threads. Only the signals of the whole process are read now. `ProcessStatusText.ShowsNoKillDuringTheExitOfAnotherThread` has that state.

The false failure, the descriptor limit and most early orphans were [fixed later](container-writers-unnoticed.md).

**Test.** `tests/system/test_run_containers.py`.
