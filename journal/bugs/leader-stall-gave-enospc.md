# A dead reader caused ENOSPC after a short stall of the leader

**Partly superseded** by [reader sessions](../design/reader-sessions.md). A hold round replaces the ages of reports, which fixes the open case.

**Found by** a model-run repetition of the reader's tests, with random pauses of the daemons of up to 0.15 s.

**Symptom.** `test_dead_reader_causes_no_enospc` failed 4 of 4 times.

**Cause.** A call that needs an orphan's space gives `ENOSPC` once that file's readers have reported after the call began. The writer derives that time from the age of their reports.
The leader measures it without its own stalls, so a dead reader's last report appeared to be later than the call.

**Fix.** The writer trusts an age only if it has not grown since the previous list, which shows a new report. Otherwise it adds the duration of a lease (`OrphanReaders::handle_list`).
By the code, a true `ENOSPC` can therefore come up to 1.75 s later if round trips are slow.

**Test.** `test_dead_reader_causes_no_enospc_after_a_stall_of_the_leader` in `tests/system/test_file_unlinked_inodes.py`.

**Open.** An independent, model-run test of this fix found that the age also falls when the lease of one of two dead readers ends, so those still cause `ENOSPC`.
No fix was tried (`test_two_dead_readers_cause_no_enospc_after_a_stall_of_the_leader`, expected to fail).
