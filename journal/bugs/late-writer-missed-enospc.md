# A staged output was published after a late writer got `ENOSPC` (partly open)

**Found in** the project's own list of known issues.

**Symptom.** While a job waited for a writer outside it, another outside process opened a file, and its `fallocate` failed. The output was published.

**Cause.** A tmpfs counts no refusals, and only the processes that were known at the command's exit had a perf counter.

**Fix.** From that exit, each `open` already waited for the event loop. An outside process now gets its counter during that wait. That gate also stays until the tree is frozen, so it exempts the private mount through which the loop itself opens files.

**Cost.** Each outside process that opens a file at the end of a job holds the loop while a thread attaches its counter, for at most 100 ms. An `ENOSPC` of that process on another file system then also fails the job.

**Still open.** io_uring makes no system call that fails. A process that opened its file earlier and changed nothing raised no event, and to find it would take a search of all of `/proc` at the end of every job. A job with several steps has no gate.

**Tests.** `test_refused_allocation_of_a_late_outside_writer_prevents_the_publication`, and `test_refused_first_change_of_an_outside_writer_prevents_the_publication`, which is expected to fail.
