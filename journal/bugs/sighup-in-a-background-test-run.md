# A job of a cache history got SIGHUP

**Found by** `test_cache_history_violates_no_promise`, once, in a run of the tests that a shell had started in the background.

**Cause.** Not the product. The job's command ended with code 129 in the second in which that shell exited. That orphaned the run's process group while the test had paused one of its members, and the kernel then sends SIGHUP to the whole group.

**Fix.** None is needed for `make`, which stays the parent of its tests. Start a run that outlives its shell with `setsid`.
