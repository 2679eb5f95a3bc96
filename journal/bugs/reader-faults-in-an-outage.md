# A reader's page faults failed early, or waited too long, in an outage

`test_history.py --full-size` found both in one run of 3.8 million operations. Neither gives wrong data. Independent testers later showed both with shorter faults, and the second failed a history test. [The design](../design/reader-rules.md) has the options.

## `SIGBUS` after 0.2 to 0.7 s

**Cause.** When its lease expires, a reader drops its pages. If the kernel has just locked one of them for a read, the notification blocks, and `PageReader::fail_blocking_reads()` fails that read after 100 ms.
It relies on the kernel's retry. But that retry can lock the page before the notification does, and is then failed too. A log showed a failed read of 8,192 bytes, and 101 ms later one of 4,096 at the same offset.

The code is that of 0.3.0. Under a read lease, `open` keeps succeeding during an outage and drops the file's pages, so reads still arrive at the moment of the expiry.

| Load, with pauses of 1.9 s | Failed calls |
|---|---|
| 4 processes that sleep between their calls, with a lease | 2 in 168 pauses |
| The same without a lease, and with a mount of 0.3.0 | 0 in 24 each, which is too few to clear them |
| 6 processes, with a lease (the test) | 4 and 13 in 30 pauses |

An independent tester needed only two pauses of 0.4 s, beside a writer: the notice of a write starts the same drop.

**Fix.** The blocked thread is left to wait, and another one drops the other ranges. The threads have only a clone of `/dev/fuse`, so a SIGKILL still ends the mount.

**Tests.** `test_expiry_fails_no_read_that_blocks_it` forces the order, and fails without the fix. `test_killed_reader_exits_while_a_read_blocks_its_expiry` guards the new thread. The tester's load passed 129 pauses.

## A fault that waits for up to 24 s

**Cause.** A read can wait for the commit of a write, then for the lease, and the kernel then repeats it. Each wait has its own 8 s. A trace showed two of them in a row, in both combinations.

**Wrong guesses.** The kernel's retry alone does not double the wait: a single fault ended after 8.0 s in all 28 variants, because the retry then fails at once. The reader must lose its leader first, and the other nodes within about 1.5 s, while the file is being written.
The first reproductions ran the faults in threads of the test. A waiting fault blocked the test's own thread, which prolonged the outage and gave false errors, so the tests use processes.

A `pread` had the same fault. It waits for the update of its file, the updates run one at a time, and each waited 8 s for a poll of its own.

**Fix.** Each page read and each call that waits for an update has one deadline. After a timeout, the file's next requests fail at once.

**Tests.** Without the fix, `test_fault_that_waits_for_a_commit_ends_within_10_s_of_an_outage` takes 16 s, and `test_reads_behind_other_updates_end_within_10_s_of_an_outage` 24 s. With it, the longest `pread` of the tester's load took 8.02 s.
`test_faults_beside_an_expiry_survive_a_short_outage` and `test_faults_beside_a_write_end_within_10_s_of_an_outage` are the original loads.

**Cost.** A fault can fail early in an outage of over 8 s, together with an older one on the same file.
