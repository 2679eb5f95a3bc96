# Storing the first page of a write, in place of a probe

**Problem.** A probe [opened the file](../bugs/torn-write-on-writer.md) to load the first page of each unaligned write. That raised [inotify events](../bugs/probe-raises-inotify-events.md), and failed for a leased or
unreadable file and for a call that /proc does not show. [The protocol](../../docs/design/page-stores.md) now uses `FUSE_NOTIFY_STORE`.

| Option | Result |
|---|---|
| Store whenever the file has one open file that is not `O_RDWR`, as an experiment did | It assumes that the query of capabilities holds the inode's lock. That of overlayfs or `getxattr` does not, and threads share an open file. Without the check of other threads, `test_query_without_the_inode_lock_keeps_a_write_in_progress` fails |
| Store into mapped files too | An earlier attempt lost 28 of 1,177 stores. Without the cancellation, `test_loading_a_page_keeps_a_store_whose_fault_holds_its_lock` fails; with it, it passes on 6.1, 6.12, 7.3.0 and 7.3.11 |
| Store an evicted page of a mapped file | Rejected by reading. A read that has been answered can still be marking the page, and before Linux 6.16 a write-back of the evicted page can still be queued. The probe stays for that case |
| Store the last page after each write, and never read /proc | An overwrite inside an uncached page would be torn, which the docs exclude. So would an append to an evicted page |
| Join the two requests in the mount, and read /proc only when a first part arrives | The first part must be answered before it is saved. If no second follows, as at `RLIMIT_FSIZE` or after `EFAULT`, an unsaved write has returned. Not built |
| Answer the query with a false capability, so that only a holder of the lock sends `FUSE_REMOVEXATTR` | It proves the lock, for two more requests in each write. Not built |

So the mount still reads the caller's system call, for the offset. An append no longer depends on it. [Small files](../measurements/request-cost.md) later ceased to need it.

**Cost.** Microseconds for each of 2,500 appends of 10 KiB with `--async`, in three alternating runs on a machine with a load of 85 on 32 CPUs. These are too noisy for more than the direction.

| File | 0.3.0 | Page stores |
|---|---|---|
| `O_WRONLY` | 116, 176, 195 | 125, 92, 69 |
| `O_RDWR`, which now also has [the append guard](../bugs/version-gate-disabled-append-guard.md) on this kernel | 106, 120, 165 | 158, 159, 105 |

## Killed writes

Page stores do not help these: the bytes and the length of a withdrawn request exist only in the kernel's pages. Local ext4 on Linux 7.3.0 also keeps a part of a killed write:

| Of 100 killed calls | 64 KiB | 1 MiB |
|---|---|---|
| Overwrite of a file that was written page by page | 91 | 99 |
| Unaligned append | 88 | 95 |
| Aligned, in a file of one large folio | 0 | 0 |

A read beside an overwrite of 1 MiB mixed two writes in 91 and in 595 of 3,000 reads. The docs now describe both as the file system's semantics. The tests that expected a whole write now require that
all views agree, and that each byte is old or new.
