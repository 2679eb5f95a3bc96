# In a cache, `link` failed after a delayed `unlink`

**Found by** an independent tester of jobs, in 0.4.0.

**Symptom.** `link` gave `ENOENT` for a file that had a name.

**Cause.** The kernel decrements its link count after the reply to an `unlink`, so the mount had it discard all replies for that file, but only for 1 s. During an outage the reply waited longer for buffer space.
A `stat` then stored the new count of 1, the kernel lowered that to 0, and `vfs_link` refuses such an inode.

**Fix.** The replies are discarded until a request arrives whose sender holds the inode's lock, which proves that the `unlink` has ended. [No rule of that cache](../design/private-attributes.md) uses a clock any more.

**Cost.** Until then, each use of that file sends a query.

**Test.** `test_link_succeeds_after_a_delayed_unlink_of_another_name`.
