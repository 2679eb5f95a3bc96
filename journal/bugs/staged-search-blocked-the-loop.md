# The search for a staged output's writers blocked the event loop

**Found by** an independent tester of clients.

**Symptom.** `run` hung for good if a background process mapped files of its cache. `unmount --publish` hung beside the paused mount of an unrelated job, and then lost its output.

**Cause.** The loop read `maps` and `map_files` of those processes, which takes their mmap lock. Its holder waited for a FUSE write. [An earlier audit](search-of-proc-deadlocked.md) had missed this caller.

**Fix.** A helper thread inspects processes and attaches the counters of `ENOSPC`. The loop waits for it for 100 ms, and then counts the directory as being written until the answer arrives. `unmount --publish` asks the kernel through the remount, and searches the whole machine only beside a removed file that is in use.

**Test.** `test_job_serves_its_mounts_while_it_inspects_a_blocked_descendant`, `test_publication_does_not_wait_for_a_blocked_process_of_another_job`.

**Cost.** Up to two threads at the end of each staged output, and one for each later search.
