# Huge pages by MADV_COLLAPSE, populated ahead of the allocator

**Problem.** A killed daemon is reaped, and its sockets close, only after the kernel has torn down its page
tables. With 4 GiB of small pages mapped that took 219-265 ms, which extrapolates to 13 s for 225 GB. A first
touch also faults in the event loop, once per 4 KiB. Yet an idle node must stay small, so that 800 fit on one
machine.

Figures are from a 32-core EPYC virtual machine (Linux 7.3) that was shared with other builds.

## Getting huge pages

hugetlbfs needs a reserved pool, and `MADV_HUGEPAGE` needs `shmem_enabled` to be changed from its default,
`never`. `MADV_COLLAPSE` needs neither. Per 2 MiB chunk, on memory that the hypervisor had backed:

| Step | Result |
|---|---|
| Collapse an empty chunk | Fails. Wrong guess: it needs at least one page. |
| Populate one page, then collapse | 190 µs. Chosen. |
| Collapse after all 512 pages were touched | 930 µs, on top of the faults |
| First access by the next daemon | 3.4 µs, and the whole chunk is mapped by one entry (`ShmemPmdMapped`) |

## Keeping ahead

The lookahead is the number of chunks allocated in about the last 100 ms, from 1 to 128. An idle node has two
chunks. Populated memory is never given back, because punching a hole would race with the allocator.

A loop that copies 4 GiB in pieces of 64 KiB, at a target of 2 GB/s (three or more runs each):

| Variant | Rate, GB/s | Pages that faulted in the loop | Kill to `waitpid` |
|---|---|---|---|
| No background thread | 0.9-1.3 | 100% | 219-265 ms |
| 1 thread | 0.8-0.9 | 54-61% | 35-68 ms |
| 4 threads, 4 chunks per call | 1.1-1.8 | 13-91% | 16-112 ms |
| **Up to 8 threads, 1 chunk per call** | 2.0 | 6-13% | 16-38 ms |

We expected one thread to reach 10 GB/s, and on recently freed memory four did reach 17.7 GB/s. But this
hypervisor takes free memory back, and the first touch of such a huge page costs 8 ms. With 1, 2 and 4 threads
that gave 0.26, 0.50 and 0.94 GB/s, so more threads help. They are started only while chunks are waiting.

Batches were meant to amortize the fixed cost of the call. But a batch then takes 30 ms, during which the loop
overtakes it and SIGKILL waits. A populator that has been overtaken hands those chunks to another thread, and
continues at the allocator's position. That thread also collapses what a killed daemon left on small pages. It
finds full chunks with `SEEK_HOLE`, so it needs no knowledge of the layout and takes no memory for sparse ones.

## Without huge pages

Small pages are populated ahead in the same way. When more than 1 GiB of them is mapped, all are unmapped,
which at worst doubles the faults of a working set that would have fitted. In the loop above, kill to `waitpid`
took 70-131 ms. The bound matters more once the segment is locked, which doubles the teardown of small pages:
532-608 ms for 4 GiB.

## What remains: a collapse can block the event loop

`MADV_COLLAPSE` holds the process's `mmap_lock` for reading. Any `mmap` or `munmap` of the event loop waits
for it: a large allocation, a new thread, or the rings of a new local client. In a loop that mapped and
unmapped 1 MiB on a machine with a load average of 100, the longest call took 16 and 99 ms while another thread
collapsed new chunks, and 0.1 and 0.2 ms while it slept (two runs).

With 800 daemons on the same machine, restarted daemons of another cluster did nothing for 6 to 12 s, which
[broke the 10 s of a takeover](history-checker.md#long-runs). To confirm the mechanism, we restarted a daemon
with 512 MiB every 6 s while 800 others started and filled 30,000 volumes, and sampled `/proc/PID/task/*/stack`.
Its event loop was blocked for up to 2.0 s, in `mmap` or `brk`. In each of those 86 samples the populator or the
collapser was in `madvise_collapse`, waiting in the machine-wide `lru_add_drain_all()`.

This is not fixed. The next steps are to collapse from a process with its own address space, and not to
collapse inherited chunks that are already huge.
