# One confirmation for each path call, without counting calls

## Problem

The default mode took 38 to 54 times the tmpfs time. A tenth of the job `node` had 20,995 serial round trips at an emulated 1.5 ms, and 19,200 of them were `GETATTR`. A round trip cost 1.75 ms where plain TCP took 1.66 ms,
so only their number could change. [No rule that sees only requests](kernel-caches.md#no-lookup-can-skip-its-confirmation) can skip one, and the [counter of system calls](shared-confirmations.md) could be filtered.

## Options

| Option | Verdict |
|---|---|
| Confirm the last request of an `open`, which needs only the registers | A path that leaves the mount through `..` or a mount point, and `EISDIR`, end without another request |
| Equal registers, and an inode that is a child of the previous one | `openat(descriptor, "a", O_PATH)`, `dup2` and the same call again sends exactly that. So does a reused buffer |
| Predict the requests from the path and the tree, on the serving thread | Built earlier for readers. It [deadlocked](../bugs/search-of-proc-deadlocked.md) on the caller's mmap lock, and ended at each symbolic link and `..` |
| **Always confirm the start directory, and skip other inodes while registers, path and start directory are equal** | Chosen. It needs no prediction, because it only has to show that a request is not the first of its call. [The design](../../docs/design/path-calls.md) has its assumption |

It puts a read of the caller's memory on the default mode's common path, which the mount otherwise avoids. A helper thread does that read, and a request that it delays by 10 ms is confirmed instead.

The first version remembered a call at any request for its start directory. A test under network faults then found that `link` with the first path `MOUNT_POINT/` was remembered through its second path, so that an equal call had no confirmation.
Only the first request counts now.

## Result

A tenth of `node` at an emulated 1.5 ms, one traced run each.

| | Serial round trips | Seconds | CPU seconds: mount, servers |
|---|---|---|---|
| 0.3.0 | 20,874 | 39.5 | 6.3, 3.5 |
| 0.4.0 without this change | 20,995 | 40.5 | 6.7, 3.3 |
| With it | 8,516 | 19.0 | 6.5, 1.4 |
