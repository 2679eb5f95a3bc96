# A reader reported an old end of file after it had lost contact

**Found by** two independent testers. Each case made `sendfile` return 0 before an acknowledged append.

| Case | Cause | Fix | Test |
|---|---|---|---|
| After a partition of 2 s, the size fell back | The probe of an update from before the partition continued after the expiry, and got the recorded size | A probe gets `ESTALE` for an expired size. An update needs a lease that covers its own tree | `test_size_never_falls_back_after_a_partition` |
| After a pause | A waiting page read was answered at once, which cancelled the raise of the size | No page is filled until the size is raised. The 200 ms before the raise count from the due time of the expiry | `test_resumed_reader_completes_no_read_before_it_corrects_the_size` |
| During a pause, beside a waiting fault | The watchdog raised a size only after it had dropped all pages | Only a partial last page prevents the raise | `test_watchdog_raises_the_size_beside_a_waiting_fault` |
| After SIGKILL of the mount | The connection ended with the mount, so nothing could raise the size | The watchdog has a clone of `/dev/fuse` | `test_killed_reader_reports_no_old_end_of_file` |

The first test does not force its order, and failed in 1 of 3 runs without the fix. The tester's load failed in its first partition, and now passes 24. The other tests fail in every run without the fix.

After a kill the watchdog now drops pages by notifications, so it no longer needs to open the file: `test_mapping_of_an_unreadable_file_ends_with_its_mount`.

**Cost.** A fault in the first 200 ms of an expiry waits for the raise. The calls on a killed mount wait while its watchdog is frozen.
