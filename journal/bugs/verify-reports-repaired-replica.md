# `volume verify` reported a replica that it had just repaired

**Found by.** An independent, model-run test of the operator's tools.

**Symptom.** After bit flips and partial writes, `volume verify` exited 1 and advised a drain, although it had repaired every page.

**Cause.** A partial write to a corrupt page stores a wrong checksum until the repair. The digest covers the checksums, and is taken
before the repairs.

**Fix.** If digests differ and pages were repaired, the client verifies again, and adds up the repairs.

**Test.** `MergedCorruptPage.*`.
