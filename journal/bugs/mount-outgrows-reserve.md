# A mount that outgrew its memory reserve was killed (open without root)

**Found by** the project's own [journal](../design/memory-cgroups.md), which named a fix that it had not built.

**Symptom.** In a cgroup of 96 MiB, a job kept a mapped file dirty and created 9,000 long symbolic links. The OOM killer ended the job, on Linux 7.3 with cgroup v1.

**Cause.** The mount's metadata outgrew its reserve while dirty pages, which only the mount can save, filled the rest of the cgroup.

**Fix.** A writable mount lowers the `max_bytes` of its backing device to an eighth of the memory limit, so the kernel throttles the job before its dirty pages fill the cgroup.

That needs root and a writable `/sys`, which most containers lack. There the reserve was not refilled while any file was open for reading and writing, so a long job used it up before its first
dirty page. Now it is refilled whenever the cgroup's `memory.stat` shows few dirty pages.

A refill could itself cause an OOM kill. Its check for room omitted kernel memory, and was skipped while no file was open for reading and writing. Every refill now stops where an eighth of the limit would no longer
be available. `test_refill_of_the_reserve_stays_within_the_limit[O_RDONLY]` was killed in `madvise` without that. A first version counted dirty pages as available, and `read-only-sysfs` was killed on Linux 6.1.

**What remains.** Without that privilege, the mount can still outgrow its reserve while the cgroup stays full of dirty pages. [The journal](../design/memory-cgroups.md#options) rejects the unprivileged options. Metadata that by itself exceeds the limit
is still fatal.

**Cost.** Under a memory limit, a job waits for the write-back of its mapped stores sooner. That was not timed.

**Test.** `tests/system/test_guest_mount_growth.py`, in a guest. With a read-only `/sys` and cgroup v1 it failed in 2 of 2 runs without the refill, and passed in 5 of 5 with it. Its case `read-only-sysfs-burst` is expected to fail: in one run each, it failed with v2 and passed with v1.

Before the last fix, the other three cases passed 9 of 9 runs on Linux 6.1, but only 10 of 19 on a host with a load of 60 to 250 on 32 CPUs.

- Eight failures were lapses or timeouts. In the two that were sampled, the cgroup was not seen full, and in one of them the daemons outside it had stalled too. None occurred in the six runs with a raised priority of QEMU.
- One run of `root-burst` was OOM-killed with no dirty page: 77 MiB of heap, 9 MiB of rings and 10 MiB of kernel memory filled the limit. A refill no longer grows the heap that far.

With that fix, those cases passed 6 of 6 runs on Linux 6.1, and 3 of 3 each on 6.12 and on 7.3 with cgroup v2.
An independent, model-run test of the mount then found that reclaimable dentries kept a mount from taking any reserve. Kernel memory now counts only up to an eighth of the limit. `CgroupFiles.KernelMemoryCountsUpToAnEighthOfTheLimit` fails without that change.
Another such test found that a refill then got the mount killed if its job held 44 MiB of pipe buffers. With cgroup v2, all kernel memory except `slab_reclaimable` now counts in full
(`CgroupFiles.UnreclaimableKernelMemoryCountsInFullWithVersion2`). Version 1 has no such figure, so that case stays open there.
A refill also overlooks socket buffers (`sock`): with 44 MiB of them the mount was killed in 2 of 2 runs. No fix was attempted, and no test covers it.
