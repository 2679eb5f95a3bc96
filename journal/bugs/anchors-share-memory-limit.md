# Several anchors could exceed one memory limit together

**Found by** the project's own [journal](../design/memory-limit.md), which listed it as a gap.

**Symptom.** Three anchors in one cgroup each accepted a segment of half its limit. As they filled, the OOM killer could end a majority of a group.

**Cause.** Each anchor compared only its own segment with the lowest limit.

**Fix.** An anchor creates its segment, and then finds the segments of the other anchors in `/proc`, which works for every release. It refuses to start if
the sum reaches the RAM, or the limit of any cgroup that they share. Anchors that start together may all refuse at first, so each retries for 2 s.
A neighbour with `--allow-overcommit`, as in a local cluster, counts with the memory that it has taken.

Anchors of another user are not counted, because any job could otherwise keep a node from starting. Those in another PID namespace cannot be seen.

**Cost.** A machine whose segments exceed its RAM now needs `allow_overcommit`. A start reads the name of every process.

**Tests.** `tests/system/test_anchor_memory.py`, and `SharedLimits.CountOnlyTheAnchorsAtOrBelowTheirCgroup`.
