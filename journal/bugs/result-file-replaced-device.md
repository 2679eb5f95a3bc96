# `--result-file` replaced a device node

**Found by** an independent tester, as a new user.

**Symptom.** `--result-file /dev/null` as root replaced that node with a regular file, and `/dev/stdout` likewise lost its link.

**Cause.** The previous result was unlinked whatever its type.

**Fix.** A path that is not a regular file is refused before the job starts. Writing through it was rejected, because root would follow a link that an earlier job has left.

**Test.** `test_result_file_replaces_only_a_regular_file`.

**Cost.** None.
