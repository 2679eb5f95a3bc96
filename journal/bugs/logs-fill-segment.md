# Logs took the pages that writes need

**Found by.** An independent, model-run test of the core.

**Symptom.** On filled segments of 128 MiB, writes failed after the loss of one follower. Volumes without a majority blocked
healthy ones and the root group.

**Cause.** Retained entries were released below 1,024 free pages, but a write of 512 KiB needs 1,280. And a leader admitted up to
128 MiB of uncommitted writes, which can never be released once their followers are gone.

**Fix.** Logs keep no applied entry while the largest batch would not fit (1,920 pages). A node admits writes only up to half of
the memory that logs may still take, so nearly full small nodes have fewer writes in flight. Many separate losses of
majorities could still use up that memory, which has [its own fix](leader-kept-uncommitted-entries.md).

The simulator showed that a returning follower can also fill with a part of each of several uncommitted logs. Each commits only with the no-op
at its end, so all those groups stopped. Below 32 MiB of free pages, a node now stores such logs one after the other (`raft/backlog_gate.h`).

**Test.** `LogSpace.*` and `PartialLogs.*`.
