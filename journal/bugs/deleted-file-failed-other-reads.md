# `sendfile` of a deleted file gave `SIGBUS` in other files

**Found by** two independent, model-run tests: of the mount, and a history check.

**Symptom.** On a reader of a healthy volume, one process called `sendfile` on a file whose space had been reused. Processes that mapped other files died of `SIGBUS`.

**Cause.** To fail that call the reader dropped the file's pages, and during a drop it failed the page reads of all files.

**Fix.** That call is now [denied](false-end-of-file-on-reader.md), with no drop. The remaining drops, after an outage and at the end of the mount, fail only the reads of their own files.

**Test.** `test_sendfile_of_a_deleted_file_fails_no_other_file` in `tests/system/test_file_reader_reads.py`.
