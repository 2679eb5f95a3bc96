# A server that the command had killed failed the job

A job started a process with 6 GiB of shared memory and its log on the volume, sent it SIGKILL and exited with 0. `run --seal` exited with 1.
The kernel frees a process's memory before it closes its files, so the log was still open 0.5 s after the command's exit, and the orphan's exit code 137 counted as a writer's failure.

| Option | Result |
|---|---|
| A longer grace period | Not built: it hides more failures of real writers, and the exit has no bound |
| Ignore every death by SIGTERM | Not built: `xz` dies that way when another process ends it, and its partial archive would be sealed |
| Ignore a death by a signal that was in `ShdPnd` at the command's exit | Chosen. A fatal signal is never dequeued from that set |

A handler that takes over 0.5 s and then raises SIGTERM again still failed the job, until [a later fix](idle-server-cost-the-cache.md).
