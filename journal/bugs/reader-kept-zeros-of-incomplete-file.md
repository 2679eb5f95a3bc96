# A reader kept the cached zeros of a file that became incomplete

A reader had mapped a hole of a file. The writer's stores to that hole then did not fit, so the file became incomplete, and `pread` on the
reader gave `EIO`. Its mapping and `sendfile` still returned zeros.

The first guess was that the reader drops no pages for a change of attributes alone. But it compares the inode's version, which the marker does change.
The cause was on the writer: the `ReaderBarrier` waited only for changes with an operation on the file's stream or with a new size, and the marker has neither.
It now counts as a change of the contents. `test_mapping_on_a_reader_has_no_zeros_in_place_of_dropped_stores` failed in three modes before.
