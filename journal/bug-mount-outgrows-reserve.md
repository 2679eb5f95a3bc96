# A mount that outgrew its memory reserve was killed (open without root)

**Found by** the project's own [journal](memory-cgroups.md), which named a fix that it had not built.

**Symptom.** In a cgroup of 96 MiB, a job kept a mapped file dirty and created 9,000 long symbolic links. The OOM killer ended the job, on Linux 7.3 with cgroup v1.

**Cause.** The mount's metadata outgrew its reserve while dirty pages, which only the mount can save, filled the rest of the cgroup.

**Fix.** A writable mount lowers the `max_bytes` of its backing device to an eighth of the memory limit, so the kernel throttles the job before its dirty pages fill the cgroup.

That needs root and a writable `/sys`, which most containers lack. There the reserve was not refilled while any file was open for reading and writing, so a long job used it up before its first
dirty page. Now it is refilled whenever the cgroup's `memory.stat` shows few dirty pages and room for the whole reserve. Without the second condition, the refill itself caused an OOM kill in 2 of 3 runs.

**What remains.** Without that privilege, the mount can still outgrow its reserve while the cgroup stays full of dirty pages. [The journal](memory-cgroups.md#options) rejects the unprivileged options. Metadata that by itself exceeds the limit
is still fatal.

**Cost.** Under a memory limit, a job waits for the write-back of its mapped stores sooner. That was not timed.

**Test.** `tests/system/test_guest_mount_growth.py`, in a guest. With a read-only `/sys` and cgroup v1 it failed in 2 of 2 runs without the refill, and passed in 5 of 5 with it. Its case `read-only-sysfs-burst` is expected to fail: in one run each, it failed with v2 and passed with v1.

On Linux 6.1, where the `root` cases have no `max_bytes` to lower, the other three cases passed 5 of 9 runs on a host with a load of 100 to 250 on 32 CPUs. In the four failures the attachment lapsed or a write timed out,
and nothing was killed. A sampled run had at most 5 MiB of dirty pages, so this is not the fault above. Whether the overloaded host explains it is open.
