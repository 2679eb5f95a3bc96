# The format of an export

**Problem.** An export must extract to the same tree, or fail, in GNU tar, bsdtar, BusyBox and Python. With libarchive's pax writer it [changed names](../bugs/export-changed-names.md), and a [killed one was accepted](../bugs/killed-export-was-valid.md).

| Option | Result |
|---|---|
| Rewrite more of libarchive's headers | The export already replaced their attributes and times. Names and holes were all that remained |
| libarchive's writer of GNU tar's format | It keeps names, but has no holes |
| Names in pax records | bsdtar converts them unless they are marked as binary, and GNU tar warns of that mark. BusyBox skips a pax header above 4 KiB, and the name with it |
| Holes as zeros | BusyBox would extract them, but a file of 1 TiB with one page would be a stream of 1 TiB, and no import would fit |
| **Own headers: pax for times and attributes, GNU's `L`, `K` and `S` for the rest** | Chosen. All four keep the bytes of names. BusyBox fails on `S`. The time no longer depends on the size of holes |

A reader that knows only POSIX does not understand `L` and `K`, which a path above 100 bytes needs.

## A killed export

No handler runs after SIGKILL, so every point at which the stream can end must be one that tar rejects. GNU tar silently drops a partial block, and accepts an end before any header, also one that follows an extended header.
It rejects only an end within the data of a member or of an extended header.

| Option | Result |
|---|---|
| End each buffer within data | A signal also ends a `write` that waits for a full pipe, at any page |
| A second process that outlives the first, and appends an invalid header | A kill of the process group or the cgroup ends both |
| **Write multiples of 4 KiB, and pad the pax header until no header starts at one** | Chosen. Pipes and files take whole pages. A socket gets one page for each call |

The first padding was a comment of half a block at the end of the records. Python then accepted the stream, since it takes an incomplete record for the end of the archive. Each padding record is now one whole block, and they come first.
