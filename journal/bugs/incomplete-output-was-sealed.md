# A job sealed or published incomplete output

**Symptom.** `ramvol run --seal -- bash -c 'tar -cf >(xz > out/app.tar.xz) ...'` killed `xz` 0.5 s after the shell's exit, sealed the partial archive and exited with 0.
A job that got SIGTERM did the same if its command exited with 0 on the signal.

**Cause.** Exit code 0 was the only condition. It says nothing of descendants, of other processes, or of why the command ended.

**Fix.** One class [decides](../../docs/design/job-completion.md), and is asked again before each step that cannot be undone.

## Options

These were weighed by reasoning. Only the chosen one was built.

| Option | Why not, or why |
|---|---|
| Fail after any descendant had to be signalled | An idle `sccache` server would cost every job its cache |
| Wait for all descendants | That server would hold each job for the whole timeout |
| Search `/proc/PID/fd` and `maps` of the descendants | It needs permission to trace them, misses descriptors in flight and processes outside the job, and races with `open` |
| Count only the mount's writable files | `cp -r` has none between two files, and a handler of SIGTERM none between two steps |
| **The mount's files and requests, and the descendants' scheduler states** | The first two cover every user and namespace. The states only extend the wait, so a wrong guess costs time and never a cache |

Stopping the descendants would close the race between the last check and SIGTERM too, but needs two more messages, and shells with job control see it.
So `run` handles no request during that pass. The pass needs a timeout: reading `/proc/PID/stat` takes a lock that `execve` holds while it closes files, which can wait for the mount.

## Other ways to a seal

Each has a test in `tests/system/test_run_completion.py`.

- A signal that arrives during the final flush, or is still unread in the signalfd.
- A descendant that is killed or fails while `run` waits for it, or that gets `ENOSPC` when no command is left to report it.
- A mapping without a descriptor, a stopped descendant, and one that computes before it opens its output.
- A killed supervisor or guard after the command's exit. The supervisor reported the exit code, and the guard then that no descendant was left.
- A process outside the job, such as a container that a daemon has started.

An orphan's failure in the first 0.5 s does not count, nor does exit code 143. Otherwise `server > out/log & ...; kill $!` and `2> >(grep ... > out/errors)` would fail at random.

**Cost.** A daemon that keeps a lock file open in a cache, as Gradle's does, now delays the job by 30 s and prevents the publication. The command must stop it.
A descendant that keeps computing delays the job by 30 s at no other cost.
