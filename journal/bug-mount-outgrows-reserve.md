# A mount that outgrew its memory reserve was killed (open without root)

**Found by** the project's own [journal](memory-cgroups.md), which named a fix that it had not built.

**Symptom.** In a cgroup of 96 MiB, a job kept a mapped file dirty and created 9,000 long symbolic links. The OOM killer ended the job, on Linux 7.3 with cgroup v1.

**Cause.** The mount's metadata outgrew its reserve while dirty pages, which only the mount can save, filled the rest of the cgroup.

**Fix.** A writable mount lowers the `max_bytes` of its backing device to an eighth of the memory limit, so the kernel throttles the job before its dirty pages fill the cgroup.

**What remains.** That needs root and a writable `/sys`, which most containers lack. [The journal](memory-cgroups.md#options) rejects the unprivileged options. Metadata that by itself exceeds the limit
is still fatal.

**Cost.** Under a memory limit, a job waits for the write-back of its mapped stores sooner. That was not timed.

**Test.** `tests/system/test_guest_mount_growth.py`, in a guest. With a read-only `/sys` it failed in its one run with cgroup v1, and passed with v2. As root it passed with both.
