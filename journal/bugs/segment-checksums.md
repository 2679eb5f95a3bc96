# A changed byte in the undo log or a shared table could give a wrong page

Found by `segment_fuzzer`, which was then [exempted from it](review-and-fuzzing.md#known-and-not-fixed). It changed the offset of an undo record,
the rollback put a valid index entry into the wrong position, and a page read as zeros. The header, the node record, the slots and the
allocator's tables had no checksum either, and equal changes of an index node's count and its complement went unnoticed.

## Fix

A new layout would protect nobody until `--finalize`, and would end rollbacks. So all checks are in bytes that earlier releases ignore.

| Structure | Check |
|---|---|
| Undo log | Its length and CRC32C, in one word. The word is stored before and after `undo_bytes`, so that one copy matches after any store. Two copies that alternate would accept the previous length, which one flipped bit can give |
| Header, node record, slots | A sum of the words' CRC32C, updated in each transaction from a copy on the heap. Summing the segment's own words again would adopt an error |
| Index node | A checksum of its count, and an id from its slot, height and first key |
| Page descriptors, free ring | None: the layout has no room, and a scan would make a restart depend on the stored bytes. A wrong entry fails the allocator's checks, or frees a page early. Data pages and log records have checksums, which left only an index node whose page became another valid node. The node's id detects that |

An older daemon changes all of these without the checksums, and a false alarm would stop every node of a cluster that was rolled back and upgraded
again. Comparing generations leaves a window between the old daemon's rollback and its first commit. Instead the undo log now always starts with
a record that sets the checksum to 0. Every release applies it when it recovers; this one keeps it. A daemon that finds 0 computes new checksums
and starts a new epoch, and checks only the index nodes that were created in it.

A daemon that finds an error refuses the segment, and leaves it in place. Ending the anchor would heal the node sooner, but would turn a
false alarm into a loss.

## Cost

None that five alternating runs of `ramvol bench` on three local nodes could show. Medians before and after, with the range before: 4 KiB writes 28,800 and
29,400/s (26,800 to 34,900); the same at depth 64, 153,000 and 159,000/s (126,000 to 215,000); 1 MiB writes 1,460 and 1,470/s (1,280 to 1,760).

Tests: `SegmentCorruption.*`, `test_segment_corruption.py`, the image `checksums.tar.xz`, and `segment_fuzzer`, which has no exemption any more.
