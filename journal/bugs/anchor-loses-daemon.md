# An anchor could be left without a working daemon

**Found by** independent, model-run tests of the core and of the operator's tools.

**A second upgrade discarded the good binary.** Each upgrade made the running binary the target of a rollback, even one that was still on probation. After
`cluster upgrade` had been run twice with a binary that crashes after 6 s, every node crashed in a loop. The anchor now keeps the last confirmed binary until
a later one has served for 10 s. A running anchor is never replaced, so those of earlier releases depend on the root to delay the second upgrade.

**A stalled reader of the log stopped the node.** The anchor logs a daemon's exit before it restarts it, and that write blocked on a full pipe. The daemon's own
lines did too. Both now write without waiting, drop what does not fit, and log the number of dropped lines later. `O_NONBLOCK` on stderr itself was rejected, because
other processes share the flag. A logging thread was rejected, because both processes fork.

**Cost.** A slow reader can lose lines. A log file on a disk that hangs still blocks, and so does an anchor of an earlier release.

**Tests.** `tests/system/test_anchor_recovery.py`.
