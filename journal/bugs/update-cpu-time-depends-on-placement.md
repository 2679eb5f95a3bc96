# The CPU time of a reader's update depended on the scheduler

**Found by** a model-run repetition of the reader's tests on a loaded machine.

**Symptom.** `test_planning_an_update_takes_linear_time` measured 2.9 to 3.6 s of user time in 4 of 30 runs. Its limit is 2.5 s.

**Cause.** The test. The update is about 525,000 messages between two threads of the mount, which the scheduler usually keeps on one CPU.
With those threads forced onto different CPUs, the same messages took 3.5 to 4.7 s in three runs. On one CPU they took 1.1 to 1.6 s in 15 runs.

**Fix.** The test starts its reader on one CPU. The workload and the three limits are unchanged. It passed 20 of 20 runs at a load average of over 100.
