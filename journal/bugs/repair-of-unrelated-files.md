# After an unrelated kill, a repair caused `ENOSPC` or a stall

**Found by** two independent, model-run tests of the mount. Both came with the [repair of killed writes](killed-write-stayed-cached.md).

| Symptom | Cause | Fix |
|---|---|---|
| An empty volume briefly gave `ENOSPC` | The last release of a file started a repair for which no caller waited, and its probe kept the unlinked inode referenced | The repair of a closed inode is left to its next `open` |
| A read of a sparse file of 8 TiB waited for 3.5 to 4.9 s | `mincore` visited every page | Each GiB in which `cachestat` counts no page is skipped. That needs Linux 6.5 |

**Tests.** `test_unrelated_kill_keeps_no_space_of_a_closed_file` and `test_unrelated_kill_does_not_stall_a_sparse_file`.
