# A segment above the memory limit

**Problem.** An anchor only warned about a segment above its cgroup's limit. Segments fill over hours, and then the OOM killer
ended anchors, with their replicas. Nodes with equal settings fill together, so a group could lose its majority.

**Decision.** The anchor refuses such a segment, and likewise one above the RAM. `--allow-overcommit` is for local clusters, whose
segments stay sparse. The default size follows the same limit, or else the default itself would be refused in a container.

The daemon adds 1,000 to the `oom_score_adj` that it inherits, which needs no privilege and no new anchor. That ranks it above its
anchor whatever their sizes. A fixed 1,000 was rejected: under the packaged unit, at -900, it would make a job's leak restart the
daemon before any other process, which frees almost nothing.

Anchors that share a limit are [summed](../bugs/anchors-share-memory-limit.md). A container on cgroup v2 cannot see the limits above its own root.
