# A flush through nbdkit succeeded after a refused write

**Found by** an independent tester, in a recorded history. Version 0.4.0 has it too.

**Symptom.** After the revocation of its token, an export refused a read and a write, but its flushes succeeded for up to 0.6 s. Every completed write was saved.

**Cause.** The plugin repeats the error of a failed read for 250 ms, so that queued requests do not each wait for a timeout. The write therefore never reached the attachment, which learned of the revocation only at its next renewal.

**Fix.** The plugin does not repeat a refusal, which takes no timeout. The built-in export repeats errors only for reads.

**Test.** `test_flush_through_nbdkit_fails_after_a_write_with_a_revoked_token`.
