# A reader's kernel got its true size back before the reader had a lease

Under load, `test_io_uring_read_is_current_while_its_thread_is_in_read` found the old end of a file after an acknowledged append.

**Cause.** After a pause, the session's lease had expired and the watchdog had raised the size. The next `read` was confirmed by any replica, and its update lowered the size to the true one.
If the mount was paused again before a poll had renewed the lease, the next append waited for no reader, and the watchdog raised the size only 0.1 s later.

**Fix.** The update of an open file first renews an expired lease.

**Evidence.** At a load of 60 on 24 CPUs, 12 of 12 runs at the lowest priority failed. In a later comparison, side by side, 2 of 12 failed without the fix and none of 12 with it. No test forces this order.
