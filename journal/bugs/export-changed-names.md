# An export changed names that are not UTF-8

An independent tester found it from public bug reports. Two sparse files with long Latin-1 names were extracted as one, and a CESU-8 name came out as UTF-8, with exit code 0. BusyBox extracted each file with holes as `GNUSparseFile.0/NAME`, with the sparse map as its first bytes.

**Cause.** libarchive's pax writer converts names, shortens the name of a sparse file when the conversion fails, and knows only the sparse format that an unaware reader takes for a regular file.

**Fix.** The export [writes its own headers](../design/export-format.md). BusyBox now fails at a file with holes.

**Test.** `test_every_program_extracts_the_same_tree_or_fails`, with GNU tar, bsdtar, Python and BusyBox.
