# A crashed mount never exited

**Found by** `test_crashed_reader_exits_during_updates`, which failed in 2 of 8 runs on a busy machine. No release had the bug.

**Symptom.** After SIGABRT the process stayed in its core dump, and every user of the mount hung until `umount --force`.

**Cause.** The threads that send notifications had copies of `/dev/fuse` in their own descriptor tables, which the crash handler does not close. A core dump waits for every thread
before it closes any table, and a probe's thread waited for a reply.

**Fix.** Those threads open nothing on the mount, so they share the main table.

**Test.** `test_idle_helper_threads_hold_no_copy_of_the_device`. The first test then passed 135 crashes in a row.
