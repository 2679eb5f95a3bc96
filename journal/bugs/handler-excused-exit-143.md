# A handler for SIGTERM excused any later exit with 143

**Found by** an independent, model-run test of jobs.

**Symptom.** `run` exited with 0 and published a partial output in these cases:

- A background script had an `EXIT` trap and a pipeline, whose writer got SIGTERM 2 s after the command's exit.
- A background client had a handler, wrote a part, and exited with 143 after 3 s without any signal, as one that relays a remote exit code does.
- `timeout --preserve-status` ended its writer within 0.5 s of the command's exit.

**Cause.** An orphan with a handler was presumed to have got the command's signal, until `ptrace` showed another one. But a handler is no evidence of a signal, and the tracer could not see every other cause.
A relayed exit code involves no local signal. SIGCHLD is not queued, so for a pipeline it showed only the first child's status. The excuse also passed to the children of a stopped process, for any later SIGTERM.

**Fix.** The excuse and the tracing are removed. A signal counts as the command's only if it was pending at the exit, or the orphan ends within 50 ms. An orphan that has a handler and has not changed the output gets 0.5 s.

| Option | Verdict |
|---|---|
| Deny the excuse only to an orphan that has changed the output | A script that fails before its final `cp` would still be excused for 30 s |
| Trace the orphan's whole tree, including new processes | It sees the pipeline, but not a relayed exit code. It would break setuid programs and LeakSanitizer in that tree |
| No time for a handler | `server & ...; kill $!` would fail or succeed by a race of microseconds |
| 2 s for a handler | It would excuse wrappers that the tracer caught after 0.5 s |
| **0.5 s, without tracing** | Chosen |

**Cost.** A job with an output or a seal fails if it kills a server without `wait`, and the server's handler ends with 143 or raises the signal after those times. The message asks for the `wait`.
For a cache or a plain volume, the rule is again that of 0.4.0: exit code 143 does not count, and a late death by the signal counts beside a late write.
The tracer also saw a foreign signal in the first 0.5 s. That is now missed for an orphan that has a handler, ends in that time, and has not changed the output.

**A related report.** `timeout 60 server & kill $!` failed a complete job if the server took 1 s to end with 143. It still does, because that cannot be told from a relayed failure, unless the signal is still pending at the exit: 1 of 3 such jobs failed. None of 21 failed with `wait`, exit code 0, or a shutdown of 0.1 s.
It could also fail with a prompt server, because `timeout` ignores SIGTERM once it has forwarded it, and so had no handler. Ignoring SIGTERM now counts like a handler.

**Tests.** `test_handler_for_sigterm_does_not_excuse_a_later_failure` and `test_server_that_has_changed_nothing_may_end_promptly_after_the_command`.
Three tests required the excuse. Two now wait for their server, one of which also remains as an expected failure. The third, of a signal that was forwarded late to a writer, is removed.
