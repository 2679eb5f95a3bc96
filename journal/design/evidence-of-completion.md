# The evidence that an output is complete

**Problem.** `run` published an output unless it had seen a reason not to. A process that slept with no file open, one that failed within 0.5 s of the command, and one that failed while `run` was paused all gave no such reason.
An output and a seal cannot be repaired, so they now need evidence. A cache keeps the old rule, because its servers are meant to stay, and its tools check what they read. [The design](../../docs/design/job-completion.md) has the rules.

## Which processes belong to the job

| Option | Verdict |
|---|---|
| Wait for every descendant | `ssh-agent` would fail each job after 30 s |
| Wait for those that have changed the output | It misses a download that has not opened its file yet, and the producer of a pipe |
| Give the command its own session or cgroup | The first breaks terminals, and the second needs privileges |
| **Wait for those in the command's session, and for detached ones that have changed the output** | Chosen |
| Also exempt a detached writer that listens on a socket | It would spare sccache and Gradle an upgrade step. But a server that finishes a request after its reply looks the same, so it is no evidence |

An orphan that fails while the command still runs counts only if it has changed the output. Test suites leave such orphans routinely, and the command has gone on to succeed.

These are single runs with sccache 0.11.0, Gradle 9.3.1 and OpenSSH 9.2, on a loaded machine. The times are from the command's exit to that of `run`.

| The job | Staged output | FUSE output | Cache |
|---|---|---|---|
| Leaves `ssh-agent` | Published, 0.8 s | Published, 0.6 s | Published, 0.6 s |
| Copies the result of sccache | Published, 0.9 s | Published, 0.6 s | Published, 0.6 s |
| Copies the result of Gradle | Published, 1.0 s | Published, 1.2 s | Published, 1.0 s |
| Lets either write the directory | Fails after 30 s, and names the server | The same | Published, 0.6 and 1.0 s |
| The same, and stops the server | Published, 0.1 and 0.4 s | Published, 0.1 s | Published, 0.1 s |
| Keeps Gradle's home there | | | Published, 3.0 s. Before: lost after 30.5 s |

## Who has changed the output

A FUSE request names a thread that is waiting, so its session is exact. A read of `/proc/PID/stat` on the mount's thread could deadlock with an `execve`, so the mount reads only `status`, and the supervisor reads `stat`.

fanotify reports a change later, when a `cp` may have exited. None of these was built:

| Option | Why not |
|---|---|
| Permission events for the whole job | Each `open` would wait for `run`, which is what staging avoids |
| The process connector, or perf's records of forks | The first needs the initial namespaces, and sends every fork of the machine to every job. The second costs each fork one event per CPU |
| Count such a change for every detached process | `ssh-agent` beside one `cp` would fail the job |

So such a change counts for a detached process only if it has reaped a child, which its count of children's page faults shows, and does not listen on a socket. The cost is that an idle, detached shell loop can fail a job with a staged output.

## Whose signal it was

`server & ...; kill $!` must succeed, and `xz` that another process terminates must not. Both handle SIGTERM and raise it again.

| Option | Verdict |
|---|---|
| Ignore every end by SIGTERM, or by exit code 143 | It publishes the partial archive |
| A seccomp notification for `kill` | It [breaks setuid programs and nested jobs](seccomp-syncfs.md) |
| A perf event on `signal_generate` | It needs root, and would be open during every job |
| **Trace the orphans that have a handler, from the command's exit** | Chosen at first, and [later removed](../bugs/handler-excused-exit-143.md). It needs no privilege, and a job that waits for its processes pays nothing |

It does not show the sender of a signal before that exit. The usual foreign one is the OOM killer's, which `/proc/vmstat` counts. No test covers that branch, because it needs an OOM kill on the machine.

The first version failed 8 of 16 series of 25 jobs that killed a server and exited at once, on a loaded machine. The supervisor had looked while a handler had restored the default action but not yet raised the signal, or had missed a process that was being adopted.
The first state leaves no trace, so a death within 50 ms of the process's own time counts as the command's doing. The search for descendants now repeats.

The supervisor now also describes each descendant before it sends SIGTERM. With 41 of them on an emulated CPU, that pass exceeded the 0.5 s for which `run` handled no request, and a cache was lost. `run` now waits for up to 5 s.

A wrong guess: after a pause of the supervisor, a signal at first counted only for a process that had changed the output. The test's writer had only inherited its descriptor, and was published. Every such signal now counts.

## What an independent tester found in the first version

Each has a case in `test_run_descendants.py`.

| Fault | Change |
|---|---|
| `timeout --preserve-status` exited with 143 for its child, and was excused because it has a handler | The tracer also reads SIGCHLD. A child that ends of the signal after 0.5 s removes the excuse |
| The SIGHUP at the end of a terminal's session cut off a writer unnoticed | SIGHUP counts for a process that has changed the output |
| On a staged output, a write through an inherited descriptor named no writer | fanotify reports writes from the start. That costs an event for each `write`, which was not measured |
| A `grep` that had exited with 1, and that the command had not reaped, failed the job | It counts like any failure before the command's exit |
| A double-forked daemon was suspected, because its session has no leader | Only its own children count |
| The 1,025th harmless failure failed the job | The supervisor sends all records, in several messages |

The orphaned `sleep` of a killed subshell still fails a job after 30 s. It cannot be told from one that precedes a write.

## A writer that was reaped during its record

An independent tester's orphan failed after its `cp` had written a staged output, and 27 of 2,620 such jobs published it. A writer counted as unknown only if `getsid` failed, but it could be reaped between that call and the read of its ancestors.
Now a writer is unknown whenever that walk meets a process that is gone. The tester's load then published 0 of 1,281. `WriterHistoryRecord.CountsAWriterThatIsReapedMeanwhileForAnyParent` reaps a writer at that point.
