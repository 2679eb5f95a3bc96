# A marker overtook stores that were unmapped before it

Found by an independent, model-run test of mounts without root on Linux 6.1 and 6.12. After a crash of the mount, the volume had an acknowledged marker, and lacked 8 to 17%
of the stores that were unmapped before it.

On those kernels `munmap` copies the dirty pages and only queues their write-backs, as background requests. The mount relied on its `max_background` of 65,535 to keep them ahead of later
requests. But `process_init_limits` lowers that to about 300 for each GiB of RAM without root, and the rest wait in another queue.

That queue keeps its order, and closing a directory is a background request. So once 128 background requests may have been unanswered while a file is mapped, changes wait until
a probe has closed the private directory (`mount/kernel_workarounds/write_back_barrier.cc`). That is at most one probe for each 128 reads, releases and write-backs, unless as many stay unanswered.

An independent, model-run test then stalled the first version for 12 s. The kernel had reclaimed the private directory, and a held `mkdir` had the lock that its lookup needs. Changes are now held
only once a thread keeps that directory open (`test_write_does_not_wait_after_the_kernel_has_reclaimed_its_entries`).

Test: `test_marker_follows_more_unmapped_pages_than_the_kernel_sends_at_once`, which can fail only in `make test-kernels`.
