# A late lookup restored an old size, and an append overwrote data

**Found by** an independent, model-run test of the mount: 9 of 152 files, with no fault. Release 0.2.0 has it too.

**Symptom.** Reads on the writer ended early for good, and the next append overwrote acknowledged bytes.

**Cause.** A thread was preempted after the reply to its `FUSE_LOOKUP` of a second hard link. Another appended to the file and removed the first link, so the kernel evicted the inode. The late reply created
it again with the old size. The mount [has every later reply discarded](../design/one-copy.md) for a modified file, so nothing corrected that size, nor the mode or the owner.

**Fix.** Such an eviction sends a `FUSE_FORGET` that leaves references. Before it answers for a modified file that is not open, the mount reads the queued ones. After one of that kind, a probe
replaces the attributes under the inode's lock, as after a [killed write](killed-write-stayed-cached.md).

**Test.** `test_append_survives_a_preempted_lookup_of_another_link`.

## The same loss in a private mount

The private mount first had a guard of its own: after such a `FUSE_FORGET`, the next `open` got `ESTALE`, so that the kernel looked the file up again. The code shows that this was not enough by itself, because `AttributeValidity`
has the kernel discard the replies for a modified file, also that one. The size was corrected only if a status query came between the `FUSE_FORGET` and the `open`, whose reply was exempt from the discarding.
The exemption was lost when `PrivateMount` became a `WriterMount`, and the test then failed in 12 of 12 runs.

Restoring it would have left three gaps: no status query before the `open`, a second `open` during the first one's retry, and an `open` of `/proc/self/fd/N`, which has no lookup.
So the `ESTALE` guard is deleted, and the private mount uses the writer's probe. The test then passed in 12 of 12 runs.

Linux 6.1 and 6.12 also apply the late reply's timeout. A `stat` then sent no request, and returned the old size for up to 60 s, or until an `open`. An invalidation at the `FUSE_FORGET` comes too early, since the kernel has no inode yet.
So the mount repeats it every millisecond until it succeeds, which leaves a window of that length. `test_stat_has_the_new_size_after_a_preempted_lookup_of_another_link` needs a preemption, and without this failed in 1 of 4 runs in guests.

## Closing that window

A test now holds the reply for as long as it needs: `getdents` copies the first name into a mapping of a paused mount, before the kernel applies any entry. On 6.1.197 it showed two faults in its first run.

- The window was 1 ms only if the mount ran. The `stat` got size 3 and two links in place of 10 and one.
- Directories were not covered at all, and their timeout is unlimited. After a `chmod` and a reclaim of the inode, `stat` kept the old mode.

6.12.124 passed both tests. Its source has `evict_ctr`, the guard of Linux 6.13, so the statement above about 6.12 does not hold for that release.

| Option | Verdict |
|---|---|
| No attribute timeout in a reply to a lookup or a listing, on kernels without the guard | **Chosen.** Only a query then starts a timeout, and its sender holds the inode. It replaces the repeated invalidation. It costs one request at the first use of each inode, on those kernels only; the time was not measured |
| Keep the timeout for the lookup of a file with one link | `open_by_handle_at` is a second way to that inode, and a listing has many inodes, so most of the cost would remain |
| Hold a descriptor of each changed inode until every earlier reply is applied | The mount cannot see when a reply is applied |

**Tests.** `test_late_listing_does_not_restore_the_size_of_a_file` and `test_late_listing_does_not_restore_the_mode_of_a_directory`.
