# A slow handler or a lock file cost a complete job its files

**Found in** the project's own docs and journal.

**Symptom.** A job failed if a server took over 0.5 s to handle the command's SIGTERM and then raised it again. A Gradle daemon with its home in a cache delayed the job by 30 s, and the cache was not published.

**Cause.** The first looked like a writer that another process had terminated. The daemon keeps lock files open for writing.

**Fix.** The supervisor [traces such a server](../design/evidence-of-completion.md#whose-signal-it-was). The open files of a cache no longer count once only detached servers with a listening socket are left, and nothing has changed for 2 s. Each server that has changed the cache must then exit through its handler.
Accepting any idle holder would have cut off a download that stalls for 2 s.

**Tests.** `test_server_may_end_late_by_its_handler_for_the_signal_of_the_command`, `test_lock_file_of_an_idle_server_costs_a_cache_neither_its_files_nor_the_timeout`, `test_server_that_dies_with_an_open_file_costs_the_cache`.

**Cost.** LeakSanitizer fails in a traced process.
