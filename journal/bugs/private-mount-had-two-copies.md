# The two copies of a file in the private mount of 0.4.0

**Found by** independent testers of jobs and of readers, in 0.4.0, without any fault.

**Cause.** That mount sent the writes of a write-only descriptor past the kernel's pages, and then reconciled the pages by notifications and timeouts.

| Symptom | Mechanism |
|---|---|
| In a warm cache, a successful `pwrite` or hole was undone, and the old bytes were published | The change waited for a layer, while a write-back of its page passed it |
| A job read zeros after a hole beside a store, and the stored bytes were published | The notification zeroed the page after its write-back |
| A read beside an append returned zeros | The size was raised before the bytes were there |
| An extension beside a reader stalled for 1 s each time | A deadlock that a timeout ended |
| An append overwrote the previous one after an eviction, and `open` gave `ESTALE` | [A late lookup](late-lookup-restored-old-size.md), and the guard against it |
| The mount could deadlock beside `mmap` | It read the caller's memory on the event loop |

**Fix.** The private mount [uses the shared writer's path](private-mount-lost-direct-reads.md) for all file data, which that entry measures. The testers' programs pass since then.

A tester also found that a cache which mapped stores had filled kept failing its jobs, because only a refused request of a thread counted. The file system now records each refusal where it decides it, also for a write-back:
`test_job_after_one_whose_stores_have_filled_the_cache_starts_empty`.

**Test.** `test_racing_calls_leave_the_view_equal_to_the_published_tree` runs four processes with random writes, stores, holes, truncations and changes of names in every kind of directory, with and without root.
Each reads back the bytes that only it writes, and the job's last view must equal the published tree. Both of its cases for a cache fail with 0.4.0. `test_private_page_cache.py` has the forced orders.
