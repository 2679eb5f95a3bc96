# The private mount lost what the writer keeps

**Found by** its author, who listed the cases as known issues. A cache of 0.3.0 was served by the writer, so they were regressions.

[The first private mount](../design/private-mount.md) repaired the kernel's pages with notifications alone, and gave write-only descriptors `FOPEN_DIRECT_IO`.

| Case | Cause | Test that failed, in `test_private_page_cache.py` |
|---|---|---|
| A direct read into a mapping was lost beside a killed append | The repair dropped the last page | `test_direct_read_into_a_mapping_survives[kill_append]` |
| The same beside `utimens` | The only notification that writes pages back also drops them | `[set_times]` |
| The same beside a write through a write-only descriptor | The kernel drops the pages of a direct write before it sends the request | `[write_only]` |
| An extension exposed stores beyond the old end | Without a probe, the mount could not tell them from the stores of a thread that had seen the new size | `test_extension_exposes_no_store_beyond_the_previous_end[100-True]` |
| The event loop could deadlock | It compared an append with the caller's buffer, through `process_vm_readv`, which needs a lock that a faulting thread can hold | None; found by reading, and the code is gone |

**Fix.** `PrivateMount` derives from `WriterMount`, and adds only the caching of attributes and listings. That removes 1,300 lines.

## What could not be kept

| Gain | Why it had to go |
|---|---|
| Direct writes, at least for a file that nobody else has open | The flag is fixed at `open`. A later `O_RDWR` open cannot be delayed, since the same process may hold both. Refusing its mapping would break programs, and a second kernel inode would split locks and appends |
| `FUSE_HANDLE_KILLPRIV_V2`, with which only the first write asks for capabilities | That query is the only request that precedes a truncation while pages can still be inspected, and the only sign that a write-back preceded an append's copy |
| No `FLUSH` for a new write-only file | A killed write is again in the page cache, and must be repaired before `wait` returns |

## The cost

FUSE requests of whole jobs without their clean-up, one run each:

| | `cxx` | `node` | `python` | `pnpm` |
|---|---|---|---|---|
| Before | 34,400 | 51,900 | 48,200 | 129,700 |
| As a writer | 46,400 | 61,200 | 55,000 | 148,400 |

`tar -x` of 10,000 files (200 MB) as root, on loopback and four reserved CPUs of a loaded VM, in three alternating runs: 1.83-2.04 s before, and 3.59-3.69 s as a writer.
The private mount then stopped storing the first page of an unaligned write, which only readers need: 2.98-3.30 s. In a second series that gained only 4 to 5%.
