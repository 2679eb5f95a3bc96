# Metadata that is read on demand

## Problem

Every mount loaded the whole tree: 1.2 to 3.9 s and 360 to 415 MiB for a million files, also for a job that reads one of them.
[layering.md](layering.md#the-metadata) had rejected an indexed image, because "every use of the tree would become asynchronous". About 200 lines
of the mounts use the tree synchronously. [The design](../../docs/design/metadata-index.md) says what was built.

## Decisions

Only the chosen option of each table was built.

| Where the index goes | Why not |
|---|---|
| In place of the checkpoint, as format 4 | Release 0.3.0 could read no cache or output any more, and the index would need a feature level |
| In a new stream | A writer of 0.3.0 would neither count its pages nor remove a stale one |
| **Beside the journal, in the unused journal stream** | Chosen. The quota already keeps that space, and every writer discards that stream. It costs 24 bytes for each file |

| Chains of layers | Why not |
|---|---|
| An index at the bottom, and the journals of the layers above it | A mount would load all that earlier jobs have changed. This remains as the fallback for a layer without an index |
| An index of changes in each layer, as in an LSM tree | A lookup would read up to 17 layers |
| **One copy-on-write B+tree whose pointers name a layer** | Chosen. A publication rewrites whole leaves, see below |

| Keys | Why not |
|---|---|
| Inodes inside their entries, as in C-FFS | File handles, hard links and the replay of a journal need a second table by id, which each rename must update |
| A table of inodes and a table of entries | Two round trips for each component of a path |
| **By inode id, with a directory's entries after its inode, and a second item in the order of cookies, as in Btrfs** | Chosen. A directory of a million files is listed without sorting or holding it |

**The tree stayed synchronous.** An access records a miss and finds nothing, and the one place that runs queries tries again. A loaded node is never
dropped, so everything that the kernel holds is found without I/O, and no handler of a mount had to change. Evicting nodes would save at most
25 MB for a million files, and would make each of those uses asynchronous.

## The size of a node

A million empty files on a volume in memory; reads, bytes and CPU time of one run. "One file" includes the mount and the read-ahead. "Publish" follows the replacement of 1,000 files that are spread evenly.

| Node | Wide: one file | Walk | Publish | Deep: one file | Walk | Publish |
|---|---|---|---|---|---|---|
| 2 KiB | 15 reads, 27 KB | 1,694 reads | 3.3 MB, 0.12 s | 30 reads, 52 KB | 1,976 reads | 2.3 MB, 0.06 s |
| 4 KiB | 14, 33 KB | 747 | 5.0 MB, 0.14 s | 26, 68 KB | 887 | 2.6 MB, 0.05 s |
| 8 KiB | 12, 43 KB | 388 | 8.9 MB, 0.19 s | 23, 106 KB | 461 | 3.7 MB, 0.08 s |
| **16 KiB** | 12, 68 KB | 256 | 16.8 MB, 0.26 s | 20, 154 KB | 299 | 6.2 MB, 0.12 s |

The index has 24 to 31 MB with any of them. Every job reads, and few change thousands of scattered files, so the fewest round trips won.

## Results

A job on a cache of nearly empty files, on a quiet machine at an emulated 1.5 ms, with a local node. The median and range of three alternating runs, in seconds.

| Tree | Read one file: 0.3.0 | Now | MiB: 0.3.0; now | Publish: 0.3.0 | Now |
|---|---|---|---|---|---|
| 100, wide | 0.039 (0.038-0.040) | 0.042 (0.040-0.043) | 13.8; 15.2 | 0.020 (0.014-0.021) | 0.014 (0.014-0.019) |
| 100, deep | 0.043 (0.038-0.043) | 0.041 (0.040-0.043) | 13.8; 15.2 | 0.013 (0.012-0.013) | 0.020 (0.013-0.031) |
| 50,000, wide | 0.135 (0.120-0.139) | 0.041 (0.040-0.041) | 31.9; 15.4 | 0.025 (0.023-0.039) | 0.017 (0.016-0.031) |
| 50,000, deep | 0.111 (0.084-0.120) | 0.042 (0.040-0.043) | 34.5; 15.4 | 0.030 (0.025-0.031) | 0.017 (0.016-0.025) |
| The same, no local node | 0.144 (0.133-0.145) | 0.076 (0.076-0.078) | 34.5; 15.4 | 0.032 (0.031-0.047) | 0.028 (0.026-0.032) |

With a million files that benchmark was stopped after 170 s, before its first sample. The next figures are single runs on a loaded machine, on loopback.

| A million imported files | 0.3.0 | Now |
|---|---|---|
| Mount a clone and read one: wide; deep | 3.9 s, 362 MiB; 1.3 s, 415 MiB | 0.035 s, 15 MiB; 0.12 s, 15 MiB |
| `find` on the sealed volume: wide; deep | 16.1 s, 1,151 MiB; 13.1 s, 1,205 MiB | 8.9 s, 58 MiB; 11.9 s, 57 MiB |

The sealed deep tree took 0.10 s for one file in that run, and 0.026 to 0.029 s in four later ones. A `find` on a cache still took 395 MiB.

## What it costs

- A whole index takes 0.55 to 0.9 s of CPU time for a million files. The first version of a cache pays that, and each flattened one. In return a tree with data writes no checkpoint for its publication.
- Scattered changes in a large tree publish more slowly. With a million files on a loaded machine, 100 replaced files took 0.05 s, 1,000 took 0.18 to 0.33 s, and 10,000 took 0.86 s, when nearly every leaf is rewritten.
- A flattening and a checkpoint still load the whole tree.
- Mounts of 0.3.0 and live readers of a clone load longer journals, because a version with an index has a checkpoint less often.
- `volume seal` of a large tree takes about as long as one mount of 0.3.0 did, plus the index.

## Wrong guesses

- Items first held the depth of their pages relative to their own layer, as journal records do. But a new leaf copies the unchanged items of an older layer. They now hold a height, which a clone does not change.
- The layers' metadata counted as dead data. So a cache of a million empty files was flattened by its fourth job, which took 370 MiB.
- A test passed in only some runs, because ISA-L's output for the same nodes had 12 or 14 pages. With zeroed buffers it was the same in all of six runs. The cause inside the library was not found.
- The test that a listing loads the leaves of its names passed without that code, because the read-ahead covered them. It now uses small nodes.

## The tree in memory

A file's only range of pages is now stored inline, and a link target behind a pointer. By the sizes of the allocations that saves 80 of about 380 bytes for each file with data.
Storing each name once would save 16 more for a short name, and was not built.

## Packing small files: not built

A file of 100 bytes takes a page. Packing all files below 4 KiB would save this share of the pages of real trees:

| Tree | Files | Below 4 KiB | Saved |
|---|---|---|---|
| A ccache directory | 19,205 | 2% | 0.0% |
| Bazel | 6,758 | 64% | 1.5% |
| A Rust toolchain | 51,692 | 39% | 2.3% |
| Node.js and pnpm | 3,772 | 63% | 3.3% |
| `/usr/include` | 8,678 | 45% | 5.8% |
| Go | 14,186 | 74% | 10.6% |
| Python packages | 8,481 | 61% | 13.0% |
| CMake's modules, 18 MB in all | 3,144 | 89% | 52.5% |

Reading 20,000 files of about 100 bytes took 1.2 to 1.8 s on a loaded machine, and as many empty ones 0.55 to 0.9 s. That difference bounds the gain in time, and it includes the FUSE request for each
file, which packing would not remove. Against that, packed pages need a new record, so 0.3.0 would refuse every such volume, and a fleet's memory is in the large caches at the top of the table.
