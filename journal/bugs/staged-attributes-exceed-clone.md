# A clone of a staged output with large attributes could not be written

**Found by** an independent tester of clients.

**Symptom.** A staged output of 256 MiB with 200 MiB of data and 32 MB of extended attributes is published and readable. A clone of the same size refuses its writer.

**Cause.** The limits of the tmpfs charge an attribute once, which is what the import stores. A writer reserves 2.25 times its metadata for checkpoints.

**Rejected.** A tmpfs counts 1 KiB of attributes like one file. To charge both 2.25 KiB would take 72 MiB of a 256 MiB output for its spare inodes alone, and to fail the import would discard a complete tree. Neither was built.

**Fix.** After the import, `run` grows such an output to what a writer is charged for its tree. A sealed volume reserves only what it stores, so that costs no lasting space.
The output's size then exceeds the requested one. If the root refuses the growth, as for a token with patterns, the output is published all the same, and a warning names the size that a clone needs.

**Test.** `test_clone_of_an_output_with_large_attributes_can_be_written`.
