# A staged output passed the limit on metadata

**Found by** an independent tester of limits.

**Symptom.** A staged output with 36,000 extended attributes of 16,000 bytes was published, and thousands of its files gave `EIO`.

**Cause.** The importer skipped its whole check of the quota, because the limits of the tmpfs guarantee the size. They do not bound the metadata to 256 MiB, and readers refuse twice that.

**Fix.** The importer always checks that limit, and the job fails with `no_space`. The error cannot come from the job's call: a tmpfs counts a file like 1 KiB of attributes, so a safe limit would allow only 262,144 files.

**Test.** `test_tree_beyond_the_limit_on_metadata_is_not_published`.

**Cost.** None.
