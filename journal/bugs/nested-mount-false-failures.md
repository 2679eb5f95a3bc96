# The check beneath a nested mount failed complete jobs (partly open)

**Found by** an independent, model-run tester, in 5 of 5 jobs each. Both were regressions of [an unreleased fix](change-beneath-nested-mount.md).

| Trigger | Cause | Fix |
|---|---|---|
| `chown -R` through a bind mount that lacks the nested mount | Any change of the covered directory's ctime counted | A new mtime counts, as beneath other mounts. A new ctime counts by the rule for an ancestor without inotify: the owner and mode are the same, and the parent's mtime has changed |
| `mount --make-unbindable` on the outer mount | `open_tree` refuses to copy such a mount | The command has ended by then, so `run` makes the mount private and repeats the call |

**Test.** `test_nested_output_is_published_if_no_entry_beneath_it_has_changed`.

**Rejected.** A copy that stays open from the start would keep the outer mount in use, and hide its unmount from `run`. An inotify watch would miss every rename in a job that gets no instance.

**Still open.** A `chown` to the same owner, beside a change of the parent's entries, looks like a rename and fails the job.

**Cost.** The check now misses an undone rename if the covered directory also gets another owner or mode, and a new entry if a process restores the exact mtime and leaves the parent unchanged. Each needs a namespace or bind mount without the nested mount.
