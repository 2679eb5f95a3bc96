# The test of a brief cover raced with the kernel's mount lock

**Found by** a loop of the system tests at a load average of about 120 on 32 CPUs.

**Symptom.** In 1 of 25 runs of `test_job_fails_after_a_brief_cover_in_a_large_mount_table`, `run` missed a cover of 0.5 s and exited with 0.

**Probable cause.** A read of 4,096 mounts takes one machine-wide lock hundreds of times. Beside two other processes that built such tables, a read took up to 117 ms, with 10 ms each on a CPU and in a run queue.
A stall of 0.5 s was not measured. A cover that leaves before the read is a [known issue](mount-left-unnoticed.md) with a test of its own.

**Fix.** The test's cover still lasts 0.5 s, but stays while the watcher thread is runnable or waits in the kernel, until that has used 0.5 s of CPU time. So the test no longer bounds those waits.

**Test.** It passed 150 of 150 runs. With a sleep of 3 s after each read, like the one that it guards against, it failed 6 of 6.
