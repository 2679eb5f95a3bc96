# A reader deadlocked with a process that called `readv` and `mmap`

**Found by** reading the code after [the same deadlock in the prediction of path walks](../design/read-leases.md#the-prediction-of-path-walks-is-withdrawn). The test below first showed it.

**Cause.** For a `readv` that the kernel may have split, the mount read the buffer lengths with `process_vm_readv`, on its event loop. That needs the lock of the caller's address space.
`mmap` of a file with direct I/O holds that lock while it waits for the file's locked pages, and those wait for a reply of the same loop. Only an abort of the connection ended it.

**Fix.** The mount reads no memory of the caller. The number of buffers is in a register, and shows whether the request can have been split. If so, the mount fetches 1 MiB.
The exact length was only an optimization: the offset of the call already tells its next request from the next call. A `readv` with many buffers that was not split now fetches up to 1 MiB in vain.

**Test.** `test_split_read_completes_while_its_process_waits_in_mmap` in `tests/system/test_file_reader_reads.py`. It queues the page read and the `readv` at a paused mount, and starts the `mmap` before it resumes that.

## Three failures in overloaded guests

`test_mapping_and_sizes_follow_every_acknowledged_change` failed three times in emulated guests on a host with a load of 60. In both cases of `ESTALE`, the writer's log says that its attachment had not been renewed for 9.5 s,
and at the same time a daemon of the next test made no progress for 30 s. So the guests had no CPU, and the refusal was right.

The third was an old size from `FIONREAD`, in the same minute. That is the documented result if a reader does not report within 1.75 s, which is the likely cause. The logs cannot prove it, so the assertion now prints how long the change took.
