# A local cache exceeded its job's memory limit

**Found by** an independent tester of clients.

**Symptom.** A job under `memory.max=100M` wrote 120 MiB to its cache, and passed. If the cluster gave it no clone, the OOM killer ended `run`.

**Cause.** The local directory kept all its pages on the heap.

**Fix.** They are in an unnamed file. If the cache's size exceeds a quarter of the limit, that file is beneath the directory, where the kernel can evict it. It stays in memory otherwise, because a runner's disk may be small.

**Test.** `test_local_cache_that_could_exceed_a_memory_limit_is_a_file_beneath_its_directory`.

**Cost.** One system call for each page of a local cache. A full disk fails such a job. A nested cache, or one on a file system without `O_TMPFILE`, is still in memory.

**A regression of that fix.** An independent tester showed that the file failed jobs which had passed on the heap: `ulimit -f` ended `run` with `SIGXFSZ`, also for a memfd, and a small or outer FUSE file system gave `EIO`.
The pages are now on the heap again unless a file can hold the whole size. `test_local_cache_is_in_memory_if_no_file_can_hold_it` failed in both cases before that. A disk that others fill during the job still fails it.
