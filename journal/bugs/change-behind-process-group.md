# A change through `timeout` did not count for its script

**Found by** an independent, model-run test of jobs.

**Symptom.** An orphaned script ran `timeout 60 writer`. Both failed while the command still ran, and `run` published the partial file with exit code 0. `unmount --publish` likewise did not wait for such a script.

**Cause.** An early failure counts only for a process that has changed the output. A change counted for the writer's ancestors only within its process group, and `timeout` starts a new one.

**Fix.** In `run`, a change counts for every ancestor, since `setsid --wait`, `su` and `sudo` also start sessions. In a job with several steps it counts for the ancestors in the writer's session.
There, every such process must exit before the publication, and a runner such as sshd or a container's shim outlives the step that it has started in a new session.

**Cost.** A few more reads of `/proc` in each 100 ms with a change, which were not measured. A detached server that starts its writers in new sessions now counts as a writer.

**Tests.** `test_change_counts_for_an_ancestor_in_another_process_group`, and a case of `test_publish_is_refused_while_a_writer_sleeps_between_two_files`.
