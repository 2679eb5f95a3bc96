# A BPF filter lets a later call reuse a confirmation

**Found by** the project's journal, [from the source](../design/shared-confirmations.md). The test below first showed it.

**Symptom.** With a BPF program on `raw_syscalls:sys_exit` that returns 0 for one thread, that thread opened a directory on a reader after its removal was acknowledged.

**Cause.** The mount takes an unchanged count of that tracepoint as proof that two requests belong to one call. It notices a filter only if that hides its own thread too.
A confirmation is reused for 100 ms at most, and only by a mount that root has started.

**Fix.** `ConfirmationTracker` is removed, so each request is confirmed. That about doubles the time of a walk over a distant volume. `PERF_EVENT_IOC_QUERY_BPF` would miss a program
that is attached only between two requests.

**Test.** `test_next_call_is_confirmed_again_under_a_bpf_filter` in `tests/system/test_file_confirmations.py`.
