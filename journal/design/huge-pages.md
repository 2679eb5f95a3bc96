# Page tables: huge pages from another process, and teardown after the exit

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

## A collapse blocked the event loop

At first these threads were the daemon's own. `MADV_COLLAPSE` holds the process's `mmap_lock` for reading while
it waits in the machine-wide `lru_add_drain_all()`. Any `mmap`, `munmap` or `brk` of the event loop waits for it: a
large allocation, a new thread, or the rings of a new local client. A starting daemon makes dozens of those calls.
We knew of waits of 16 and 99 ms at a load average of 100, and wrongly took them for a small cost. With 800 daemons
on the same machine, restarted daemons of another cluster then did nothing for 6 to 12 s, which
[broke the 10 s of a takeover](history-checker.md#long-runs).

Now a forked process populates, through a read-only mapping of its own. The daemon sends it 8 bytes for each chunk
that the allocator reaches, and takes one fault for that chunk. Inherited chunks are collapsed 128 to a call, so a
restart with 225 GB drains the CPUs 840 times instead of 107,000.

To compare the two, a daemon of each kind with 512 MiB was restarted every 6 s for 45 s, at the same time, while 800
others started and filled 30,000 volumes. We sampled the stack of its event loop every 20 ms.

| Populator | Samples in uninterruptible sleep | Longest such sleep |
|---|---|---|
| Threads of the daemon | 115, each beside a thread in `madvise_collapse` | 1.7 s; 2.0 s in an earlier run |
| **A process** | 0 | |

The process costs 0.5 MiB per node. If it dies, the daemon carries on with small pages, since no promise depends on it.

## Teardown after the exit

Even huge pages cost a dying daemon 0.5 ms per GiB, so a restart of all three daemons with 20 GiB stalled for 54 ms,
against a target of 50. A profile was not needed: the time from the kill to `waitpid` grew with the mapped bytes,
and nothing else did. At 225 GB it would exceed 100 ms.

The kernel frees an address space when its last user exits. So the daemon starts a process with `CLONE_VM` that
only waits on the daemon's pidfd. The daemon's exit is then just the closing of its sockets, and the holder frees
the page tables while the next daemon already serves. Exclusion is unchanged: the anchor still waits until every
thread of the daemon is dead, and the holder runs four system calls, none of which touches the segment.

Five kills of all three daemons under 5,000 operations per second, at a load average of 50 to 70, one run each:

| Stored | Variant | Kill to `waitpid`, ms | Longest stall, ms |
|---|---|---|---|
| 8 GiB, huge pages | The daemon frees its page tables | 15-121 | 411 |
| | **The holder does** | 0.7-1.3 | 20 |
| 4 GiB, small pages | The daemon does, and unmaps all whenever 1 GiB is mapped | 73-150 | 189 |
| | **The holder does** | 1.0-6.6 | 89 |

The stalls include the populator's change. The holder also replaces the bound on mapped small pages, which kept the
exit short by making a large working set fault again and again. If the holder is killed too, as by `pkill -f ramvold`, a daemon
on small pages takes 100 ms per mapped GiB to exit. Its peers see a pause, which is safe.

Two alternatives were not built. A robust mutex would let the anchor start the next daemon early, but clients would wait
on the old sockets. `vfork` from a spare thread shares the address space too, but that thread would add 1 to the load average.
