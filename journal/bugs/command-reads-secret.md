# The command of `run --cache` can read the cluster secret (open)

**Found by** an independent, model-run check of the documentation, which said that the command does not get the secret.

**Symptom.** Without `--user`, `ramvol run --cache key:dir -- cat SECRET_FILE` prints it.

**Cause.** Caches need the secret, so the user of `run` can read it, and the command runs as that user.

**First attempt.** In an experiment with `unshare`, the command got a mount namespace with `/dev/null` bound over the secret. As root it still read the secret through
`/proc/PID/root` of any outer process, and after `umount`. Worse, its `umount` of a directory was invisible outside, so a job's later writes would go to
the disk while `run` saw a healthy mount and exited 0.

**Second attempt.** A wrapper put the command of a real job into a Landlock domain that could read everything but the secret. That stopped the direct read, `/proc/PID/root` and a hard link.
But the command appended a `cp` to a script of its user, and after that script's next run the next job read the copy. The domain also broke ordinary jobs: no `mount`, so no container or nested
`run`, and no read of a new file in any directory above the secret.

**Why `run` cannot fix it.** A process with the ids of the secret's reader can also change that user's programs, shell profile and scheduled jobs, which then run
outside any restriction. Only other ids, or a sandbox around the whole job, separate the two. That is `--user`. Refusing `--cache` without it would end every use without root.
A tenant's token has since removed the need for the secret, and the command can then read only that token.
The same argument holds for any way of passing a credential: whatever lets the user start `run` also lets the command start it.

**Tests.** In `tests/system/test_run_processes.py`, `test_command_of_another_user_cannot_read_the_secret` passes, and
`test_command_of_the_same_user_cannot_read_the_secret` is expected to fail.
