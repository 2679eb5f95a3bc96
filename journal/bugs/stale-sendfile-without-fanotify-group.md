# `sendfile` is stale on a reader that gets no fanotify group

**Partly superseded** by [reader sessions](../design/reader-sessions.md). Readers no longer use fanotify.

**Found by** a model-run reading of the source. The test below first showed it.

**Symptom.** On a reader that root had mounted, `sendfile` returned 0 for an acknowledged byte.

**Cause.** Each reader takes one of `fs.fanotify.max_user_groups` (128). If `fanotify_init` fails, `ReadInterceptor::start` returns null, and the mount
silently [lags](stale-mapping-on-reader.md) like one without root.

**Fix.** The writer now waits for the readers of a file, with or without fanotify.

**Test.** `test_sendfile_is_current_without_a_free_fanotify_group` in `tests/system/test_file_reader_privileges.py`. The limit is
machine-wide, so a seccomp filter gives the error to that mount alone.
