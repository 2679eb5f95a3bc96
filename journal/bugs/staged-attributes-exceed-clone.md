# A clone of a staged output with large attributes cannot be written (open)

**Found by** an independent tester of clients.

**Symptom.** A staged output of 256 MiB with 200 MiB of data and 32 MB of extended attributes is published and readable. A clone of the same size refuses its writer.

**Cause.** The limits of the tmpfs charge an attribute once, which is what the import stores. A writer reserves 2.25 times its metadata for checkpoints.

**Not fixed.** A tmpfs counts 1 KiB of attributes like one file. To charge both 2.25 KiB would take 72 MiB of a 256 MiB output for its spare inodes alone, and to fail the import would discard a complete tree. Neither was built.

**Test.** `test_clone_of_an_output_with_large_attributes_can_be_written`, which is expected to fail.
