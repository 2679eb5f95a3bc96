# `ramvol run` exited with `no_quorum` although no call had failed

**Found by** an independent, model-run history check.

**Symptom.** A command held a file of a read-only volume open during an outage, made no call meanwhile, and succeeded. `ramvol run` exited with 6.

**Cause.** The exit code came from the last failed read of the volume. That included the reader's own confirmations for its open files, and prefetches.

**Fix.** The cause of such a read counts only once its errno has reached a caller, in a reply or a denial. The mount still prints it.

**Test.** `test_run_reports_an_outage_only_if_it_failed_a_call` in `tests/system/test_file_reader_reads.py`.
