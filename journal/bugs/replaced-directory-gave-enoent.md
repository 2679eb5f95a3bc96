# On a reader, a path through a replaced directory gave ENOENT

**Found by** an independent, model-run test of the reader.

**Symptom.** The writer exchanged `current` for a new tree and removed the old one, in a loop. `stat` and `open` of `current` and `current/bin` sometimes gave `ENOENT`, although both always existed.

**Cause.** A path walk takes a round trip for each component. One that had reached the old tree continued there, after its removal.

**Fix.** Such a request fails with `ESTALE`, and the kernel repeats the walk (`KernelView::request_walk_retry`). Two conditions keep `ENOENT` where it is right:

- A name by which the kernel knew the directory, or a removed ancestor, must have existed ever since. A replaced name keeps its cookie, and one that is created again does not.
- Each thread gets one retry for each removed tree. A call relative to a removed working directory or descriptor returns to it, and then gets `ENOENT`.
  A first version counted for each directory. An independent, model-run test of it got `ESTALE` from a relative `open` that failed in two of them.
  Another such test found that a second version counted again once the parent of the old tree was removed.

Two runs of 6 s each with the first version, in which the writer never pauses:

| Writer | Version | Calls | `ENOENT` | `ESTALE` |
|---|---|---|---|---|
| Default | Before | 23,206 | 83 | 0 |
| Default | After | 25,612 | 2 | 1 |
| `--async` | Before | 38,066 | 735 | 0 |
| `--async` | After | 27,278 | 0 | 9 |

**Cost.** The kernel does not repeat `fstat` or `fchdir`, so where that [gave `ENOENT`](removed-directory-had-no-status.md) for a replaced directory, a thread's first one gives `ESTALE`.

**Tests.** `tests/system/test_file_replaced_directories.py`.

## Emptied directories and replaced links

The old tree can also still exist without the name, or have been reached through a symbolic link. A first attempt retried below each replaced directory. While two trees were exchanged in a loop, 97 of 402 calls for a missing name then gave `ESTALE`, because the repeated walk was failed too.

`WalkTracker` now follows each thread. It requests a retry below a replaced directory that has changed, or after a link that has lost its name, and never within a repeated walk. A thread in another PID namespace gets none.

**Tests.** `test_walk_in_a_replaced_and_emptied_directory_succeeds`, `test_walk_through_a_replaced_link_succeeds` and `test_missing_name_gives_enoent_while_two_trees_are_exchanged`.

A replaced link that kept a name, as after `RENAME_EXCHANGE`, [caused no retry](reviewed-tests-of-0.5.0.md). The tracker now keeps the name by which the thread has found each link, and retries if that name has changed.

## ext4 does the same

The kernel's walk is not atomic on any file system. One process replaced `current` and removed the old tree in a loop, and another called `stat` on `current/file` for 5 s (local ext4, Linux 7.3.0, one run each).

| Replaced | Further `/.` in the path | Calls | `ENOENT` |
|---|---|---|---|
| A symbolic link | 0 | 1,576,251 | 16 |
| A symbolic link | 1,000 | 273,931 | 45 |
| A directory | 0 or 1,000 | 2,914,500 | 0 |
| A directory, reached through `/proc/self/cwd` | 0 | 1,944,657 | 0 |
| A directory, reached through `/proc/self/cwd` | 1,000 | 407,725 | 24 |

A walk under RCU starts again if a directory has moved, so a directory needs two replacements there, as on a reader. The link in /proc ends that mode, and so does any FUSE request. The docs promise a retry only on a reader.

## Open

If the repeated walk meets another replacement, the call gives `ESTALE` or `ENOENT`, because the kernel repeats an `open` only once (`test_exchanged_directory_always_exists`).
No fix was built. The repeated walk would need one version of the tree, but the kernel's cached names are shared by all threads, and the writer waits for their update.

The writer's own mount has the second race too: 10 of 17,574 calls for `current/bin`. That is the race of ext4 in a slower walk. No reply can close it: the kernel fails a lookup in a directory that it has removed without a request.
The only request before that is the same `FUSE_GETATTR` as that of `fstat`, which is never repeated, and [must succeed](removed-directory-had-no-status.md).

**Unexplained.** On emulated Linux 6.1, `test_removal_of_the_parent_causes_no_second_retry` failed in 2 of 2 runs: the first `fstat` of the removed directory gave `ENOENT`, not `ESTALE`. It passes on 6.12 and 7.3.
