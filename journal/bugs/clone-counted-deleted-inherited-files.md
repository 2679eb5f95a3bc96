# `used_bytes` of a clone counted deleted inherited files

**Found by** an independent tester. Version 0.4.0 has it too.

**Symptom.** After `rm` of an inherited file of 200 MiB, a sealed clone with 2 bytes reported 200 MiB, and a small clone of it was refused.

**Cause.** The usage record counts the inherited pages of an unlinked file as both inherited and reclaimable. The replica subtracted at most its own stored bytes, and added the inherited ones afterwards.

**Fix.** It adds first, and then subtracts. The record is unchanged, so existing volumes are corrected too.

**Test.** `test_used_bytes_of_a_clone_omit_deleted_inherited_files`.
