# Every user of a machine could read a job's volume

**Symptom.** Root mounts with `allow_other`, and a new root directory had the mode 0755. With `--user`, `run` also created the parents of a mount point as root, so the job could not use `~/.cache`.

**Fix.** The first writer stores the mode 0700. A clone inherits its root directory, so its first writer removes the group's and others' bits; else a key from 0.3.0 would stay open for good.
That change does not count as one of the job, so an unchanged cache still adds no version.

**Readers.** A reader on another machine often has another uid, and could no longer enter the volume. To store 0755 and show 0700 would have left the readers of 0.3.0 open.
So a reader shows a private root directory as owned by the user for whom it is mounted. The first version changed only the attributes in replies. A reader without root also checks search permission itself,
and three existing tests showed that it still refused.

**The parents.** `mkdir` and then `chown` would let the owner of the parent exchange the new directory for one of root's in between. So a short-lived thread creates it with the user's file system ids and root's capabilities.

**Tests.** `tests/system/test_run_users.py`.
