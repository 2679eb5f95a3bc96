# An undone rename of a link's parent took a job's writes

**Found by** an independent, model-run test of the mount.

**Symptom.** A job without root used `outer/link/job`, with a symbolic link to a directory outside `outer`. It renamed `outer`, wrote to a replacement, and restored it within 100 ms. `run` exited with 0, and the volume lacked the file.

**Cause.** [inotify](mount-left-unnoticed.md) watched each link and the ancestors of the resolved directory, but not those of the links.

**Fix.** It watches both.

**Test.** `test_job_fails_after_an_undone_rename_of_the_parent_of_a_link` failed 6 of 6 runs without the fix, and passed 40 of 40 with it.
