# A version check disabled the guard against lost appends

**Found by** reading. The [guard](append-becomes-zeros.md) ran only if `uname` was above 7.3.0, the newest kernel on which the fault had been measured to be absent.

**Reproduced** on Linux 7.3.11 with a mount under `setarch --uname-2.6`, which stands for any kernel that reports less than it has. Release 0.3.0 saved zeros in place of an append.
The source of 7.2.12 has the same write-back, so that kernel lost appends under its true version.

**Fix.** `fuse/kernel_behavior.h` has all four checks. Each gives the safe answer unless the source shows the other. These are Debian's sources:

| Behaviour | 6.1.197 | 6.12.124 | 7.2.12 | 7.3.11 | Rule |
|---|---|---|---|---|---|
| A write-back zeroes beyond the size (`iomap_writeback_handle_eof`) | No | No | Yes | Yes | Changed: assumed everywhere, except on 6.1 and on 6.12.1 or later of that series |
| `munmap` only queues its write-backs (temporary pages) | Yes | Yes | No | No | Kept: assumed before 6.16 |
| A failed write clears the up-to-date flag of mapped pages, which a retrieval then omits | Yes | Yes | Yes | No | Kept: assumed before 7.3 |
| `fuseblk` gets `FUSE_SYNCFS` | No | No | Yes | Yes | Kept: used from 6.18 |

The last three rely on a change only from the version that brought it. A kernel that reports too low a version then only runs a needless guard, and the new test runs a mount in that state.
No source between 6.13 and 7.1 was available, so the versions 6.16 and 6.18 are still from the history of those changes.

**Options.**

| Option | Verdict |
|---|---|
| The guard on every kernel | It refuses an append that ends with a zero beside a write-back. That would be a new failure on Debian 12's kernels, whose source shows no need |
| A test of the kernel at each mount | It needs a file that is not on the volume, its handlers, and a child process that maps it. Not built |

**Cost.** The development machine's 7.3.0 does not zero, and now runs the guard: two notifications for each append into the last page of a file that is open for reading and writing.

**Tests.** `KernelBehavior` in `fuse_test`, and `test_append_survives_a_write_back_if_the_kernel_reports_an_earlier_version`, which fails with 0.3.0 on the guest kernel `latest`.
