# The new threads of a job starved beside other mounts

**Found by** the main job at full size. On a machine that had lost half of its CPU time, two jobs lost their clone before it was mounted: "it was not renewed for 9.5 s". A daemon there logged a local client without a handshake.

**Cause.** The serving threads have the nice value -20, and a thread that they start has 0, so that no command inherits the priority. It must run once to raise its own, with an 87th of the weight of each other mount.
The event loop waits for several such threads during a mount, and the second thread, which would have renewed meanwhile, had not yet run either.

**Fix.** Those threads inherit the priority (`InheritedPriority`). Without `CAP_SYS_NICE` the kernel refuses that, so a user who has only `ulimit -e 40` keeps the old behavior.

**Measurement.** A job with a cache and an output shared one CPU with 40 spinning processes, all with the nice value -20. Before, both attachments lapsed, and the job had not ended after 50 s. Now it takes 5.0 s. Each is one run.
100 real jobs on one CPU did not show the fault, and took about the same time with the fix: 239 jobs before, and 227 after.

**Test.** `ThreadPriority.IsInheritedOnlyWithinTheScope` covers the mechanism. The spinning processes would disturb other tests, so none has that load.
