# A late lookup restored an old size, and an append overwrote data

**Found by** an independent, model-run test of the mount: 9 of 152 files, with no fault. Release 0.2.0 has it too.

**Symptom.** Reads on the writer ended early for good, and the next append overwrote acknowledged bytes.

**Cause.** A thread was preempted after the reply to its `FUSE_LOOKUP` of a second hard link. Another appended to the file and removed the first link, so the kernel evicted the inode. The late reply created
it again with the old size. The mount [has every later reply discarded](../design/one-copy.md) for a modified file, so nothing corrected that size, nor the mode or the owner.

**Fix.** Such an eviction sends a `FUSE_FORGET` that leaves references. Before it answers for a modified file that is not open, the mount reads the queued ones. After one of that kind, a probe
replaces the attributes under the inode's lock, as after a [killed write](killed-write-stayed-cached.md).

**Test.** `test_append_survives_a_preempted_lookup_of_another_link`.
