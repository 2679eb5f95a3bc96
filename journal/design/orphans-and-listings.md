# Unlinked files and listings under change

## Unlinked files

The writer deleted an orphan 30 s after its unlink. A program that ran from a reader and was replaced on
the writer then got `SIGBUS` at its next page fault, with 99% of the volume free.

| Option | Why not |
|---|---|
| Readers register their open files with the volume | A log entry for each `open`, or a lease per reader. Read tokens cannot write |
| A reader copies its open orphans within the grace period | Needs a memory bound on each reader, and fails for a reader that is paused or cut off for 30 s |
| Keep every orphan until its space is needed | A cache that many jobs reuse ends up with 500,000 orphans in 2 GB, which every mount loads: about 0.5 s |
| The same, and keep the newest N | `rm -rf node_modules` evicts the running program |
| **The same, and after 30 s keep the largest 50,000** | Chosen |

Only the last was built. A volume reserves its whole size, so the orphans take no memory from other volumes.
`used_bytes` then no longer fell after an unlink. So the writer now stores the size of the closed orphans beside the superblock, in the batch of the change
that alters it. A timer would also notice a `close`, but its batch could fail a mount that has nothing to save. Space is taken from the oldest orphan first,
because a reader that has just opened a file is the most likely to need it.

A seal would keep the orphans for good. `run --seal` first deleted those past the 30 s, which could end a reader's running program although no space was needed. Readers now
renew on every volume, so the writer's renewals tell it whether there are any, and it deletes those orphans only if not. `volume seal` has no
mount, and deletes none.

`statfs` subtracted each orphan from the usage, which no longer scales. The tree now keeps the sums.

## Listings

A new name got the highest cookie and a listing ascended, so a loop that renamed each name it saw never ended.

| Option | Why not |
|---|---|
| Remember the highest cookie at `opendir` | Readers and caching writers ask the kernel to skip `OPENDIR` |
| Cookies from a hash of the name, as in ext4 | Collisions, and a second index |
| **Descend** | Chosen: no state, and the format is unchanged. tmpfs lists in this order too |

A successor may reuse the cookies of the newest names that were removed. A listing still ends, because it
returns each cookie below its position at most once.
