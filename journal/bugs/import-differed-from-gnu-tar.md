# An import gave another tree than GNU tar

An independent tester found that an import ignored the owners and times of a global pax header, took a regular file's size from the field of sparse files, and refused `git archive` of an empty tree.

**Cause.** The first two are libarchive's reading. Its source showed more: a long name overrides a later pax path, a damaged number is 0, a directory with a name that is not ASCII can become a file, a multi-volume part is a whole file, and a sparse map need not match its data. For the third, the import looked for the end marker at the global header.

**Fix.** `parse_member_headers` reads the blocks that libarchive has consumed. The import takes the size, the pax paths, the owners and the times from it, refuses ambiguous headers, and checks that each member ends where GNU tar expects.
A stdin that is open only for writing, which could make the import wait without end, is now refused too.
The first version of that check crashed on a sparse map that covers the whole file, which random inputs to the fuzz target found: `archive_entry_sparse_reset` frees such a map, but keeps its pointer.

**Tests.** The four tests of `TarSource` from `AppliesTheLastGlobalHeaderUnlessAMemberOverridesIt` on, and `test_import_refuses_a_standard_input_that_it_cannot_read`.
