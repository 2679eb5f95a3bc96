# An output was staged under `memory.high`

**Found by** an independent tester of clients.

**Symptom.** A job under `memory.high=100M` wrote 120 MiB to a staged output, and had not ended after 150 s.

**Cause.** Only `memory.max` counted as a limit. The kernel throttles a cgroup above `memory.high` until it has reclaimed the excess, which it cannot do in a tmpfs.

**Fix.** Staging treats both limits alike.

**Test.** `test_output_is_not_staged_under_memory_high`, in a guest.

**Cost.** Such a job uses FUSE.
