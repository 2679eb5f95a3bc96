# Poisoned pages: replace the page, then restart

**Problem.** After an uncorrectable memory error the kernel poisons the page. For a memfd it keeps that page in
the file (`shmem_error_remove_page` does nothing), so that nobody reads zeros by mistake. Every later fault on it
raises SIGBUS. The segment outlives the daemon, and each new daemon scrubs, so one page of 65 million made the node
crash in a loop. `MADV_HWPOISON` in a QEMU guest shows it.

| Option | Verdict |
|---|---|
| Punch a hole in the handler, and resume | Rejected after reading `merge_page`. It verifies a piece, copies around it and then computes the page's new checksum. Zeros that appear in between would get a valid checksum. |
| `siglongjmp` out of the access | Every load from the segment would have to be a point of unwinding, inside transactions too. |
| Scan for poisoned pages at each start | O(bytes), and `pread` of 265 GB does not fit into a restart. |
| Let the anchor replace the page | Released anchors are never upgraded. |
| **Punch a hole in the handler, and end the daemon** | Chosen. It turns the error into two faults that are handled and simulated already: a crash at any store, and a page that changed between two daemons. The format does not change. |

Zeros fail every check that matters. The CRC32C of zeros is not zero, an index node stores its count with the
complement, and page 0 has no owner. So a data page is repaired from a peer, and a log, index or header page drops its
replica. A free page needs nothing. If the handler is killed before the hole is punched, the next access repeats it.

The daemon ends by SIGKILL, because the anchor counts any other exit as a failure of the binary: it would back off,
and roll back an upgrade.

## The fixed regions

The header, the undo log, the node record, the slots, the descriptors and the free ring have no checksums, and zeros
are valid in all of them. A header of zeros is the worst case: the next daemon would format the segment under the
old incarnation, and an empty node would vote as its predecessor. So the handler never replaces these pages. It kills
the anchor, which is a loss that P1 allows for, and the service manager starts a new incarnation.

The descriptors could be rebuilt by walking every replica, and the ring from the descriptors. That is a second recovery
path for 6 bytes of each 4,096, or 0.15% of the errors, so it was not written.

## Two paths that raise no signal

- `sendmsg` reads payloads straight from the segment, and reports a poisoned page as `EFAULT`. The connection would
  close and the same page would be sent again, until the scrub reached it; an entry that is not applied is never
  scrubbed. So after `EFAULT` the connection loads the payload itself, which raises the signal.
- If the kernel cannot split the huge page, the hole does not free the poisoned page. The handler reads the page
  back, and kills the anchor if that fails. No test reaches this branch: it needs a pinned huge page.
