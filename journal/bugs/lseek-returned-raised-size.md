# `lseek` on a reader could return a raised size (open for a starved caller)

**Found by** `test_history_under_faults_violates_no_promise`, once, at a load of 130 on 32 CPUs. As a partition ended, a leased reader's `pread` just before the result of `lseek(SEEK_END)` got no bytes. The history does not record that offset, so the cause is inferred.

`lseek` reads the kernel's size after the reply to its request. An expiry adds 8 TiB to that size, so it must not come between the two. Reading the code showed four ways in which it could.

| Cause | Fix |
|---|---|
| The end of an update replied without checking for a due expiry. After a stall of the mount, the raise then followed at once. [The new rules](../design/reader-rules.md) had introduced that | It checks |
| The same after a stall between that check and the reply | The 200 ms also count from the last such reply |
| After a partition the read lease returns later than the session's, so an update scheduled the next expiry only 100 ms ahead | An update needs only the session's lease |
| A leased reader answered until the last moment of its lease | In the last 500 ms, the request waits for a poll |

**Test.** `test_lseek_is_not_answered_just_before_its_size_is_raised` shows the last. No test forces the other three.

**A fault of that fix.** The next history had three mapped reads of 11.9 s. `lseek` holds the inode's lock while it waits for that poll, so the next one sent its request only after the first timeout. A failed `lseek` now counts as a timeout of its file: `test_lseek_behind_another_ends_within_10_s_of_an_outage`.

**Cost.** In an outage, `lseek` on a leased reader succeeds for 0.8 s instead of 1.3 s.

**Open.** A thread that gets no CPU for about 0.7 s after that reply can still return the raised size. The mount cannot fail the call any more, and it must raise the size before the writer stops waiting, or `sendfile` would end early.
