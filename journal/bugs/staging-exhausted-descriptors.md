# A staged output ran out of descriptors

**Found by** an independent tester of clients.

**Symptom.** A job whose leftover processes had 1,100 threads terminated a writer after 0.5 s, and failed.

**Cause.** Each thread got a perf counter until `EMFILE`. The search of `/proc` then failed, which counted as no writer.

**Fix.** A mount raises its soft limit on descriptors, and the counters take at most half of them. A thread beyond that has no counter.

**Test.** `test_job_waits_for_a_writer_with_more_threads_than_descriptors`.

**Cost.** None.
