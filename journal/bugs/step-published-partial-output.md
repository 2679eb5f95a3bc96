# A step published the file of a hidden or sleeping writer (partly open)

**Found by** an independent tester who read public reports, and in the project's own docs.

**Symptom.** The mount of a staged output could not see its writer in `/proc`, because it had another PID namespace or lacked `CAP_SYS_PTRACE`. `unmount --publish` then waited instead of answering `busy`. When the step was cancelled, the partial file was published. An output was also published while its writer slept between two files, or after its writer was killed.

**Cause.** An unreadable or absent entry counted as no writer. The remount, which sees every writer, came after the last check of the requester.

**Fix.** The remount is now the condition for accepting the request, and is undone if the requester has gone. Each process that has changed an output must have exited. Processes that are older than the mount are exempt, because a step cannot end `dockerd`.
At each close of a writable file, the mount looks for SIGKILL among the closer's pending signals. A tmpfs reports the close later, so there the exit status of a pidfd serves too, which needs Linux 6.15.
A step may have meant that kill, so the directory stays mounted and a second request publishes it.

**Tests.** `test_publish_is_refused_for_a_writer_in_an_outer_pid_namespace`, `test_publish_is_refused_while_a_writer_sleeps_between_two_files`, `test_publish_is_refused_once_after_a_writer_was_killed`.

**Cost.** A step must stop a daemon that it has started, if that has written the output. On FUSE, each close of a writable file of such an output reads `/proc` once.

**What stays open.** A writer that exits with an error, or of another signal. A pidfd would give its status, but not whether its step has seen it, and every build has such processes: each failed probe of `configure` is one.

## A killed writer whose close was not reported

A later tester published a staged output after SIGKILL had ended `tool` in `tool > out/file`, in 10 of 10 runs, and in about a tenth of the runs beside other writers. Only a close made the mount look for a kill. fanotify reports only a file's last close, which was the shell's, and the pidfds of exited writers were erased unread.

The mount now reads the exit status of each writer when it erases its pidfd, and before a publication. So a kill counts without an open file too, on FUSE as well: a script that is killed between two files has not finished either. That needs Linux 6.15.
`test_publish_is_refused_after_a_killed_writer_whose_close_is_not_the_last` shows it.
