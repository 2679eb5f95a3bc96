# Three faults in the leader's tables of readers

An independent review of the code suspected each. A test now shows each of them without its fix. None was shown on the real programs.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| After a warm restart, a holder could cache a file for which no successor would wait | The leader took every record in its log for applied | It keeps the index of an uncommitted record | `PageLeases.CoverNoFileWhoseRecordIsUncommittedAfterARestart` |
| A reader's lease outlasted the leader's | The leader ignored an overtaken poll and answered it as live. The later poll of a lagging reader renews nothing | An overtaken poll renews the lease | `SessionTableTest.GrantsTheLeaseOfAnOvertakenPoll` |
| Beside 12 blocked volumes, an `open` on a healthy one failed after 8 s | Polls needed space in the budget of waiting writes | The tables have a budget of their own | `Backlog.OfOtherVolumesEndsNoReaderSession` |

**Cost.** A node's heap can hold up to 256 MiB more.

An end of file that was answered 1.38 s after a revocation is no fault: the pages expire after 1.3 s, and the sizes 0.2 s later. The manual had named only the first.

The planted bug `acknowledge_notice_before_registration` had been made coarser without a recorded reason. It has its original form again, which `FileLeases.RegisterAFileThatWasOpenedUnderThemBeforeItsNextChange` catches.
