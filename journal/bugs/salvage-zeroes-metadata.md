# A salvage replaced corrupt metadata by zeros, and exited with 0

**Found by** an independent, model-run test of the fix for [corrupt pages](corrupt-pages.md), by reading. One of the operator's tools reproduced it.

**Symptom.** With a flipped bit in the superblock's page or the journal, the salvage succeeded. The copy was empty, with old bytes in new files, or could not be mounted. `--json` listed no damage at all.

**Cause.** Every corrupt page became zeros. But a zero superblock means a new file system, and a zero frame header the journal's end.

**Fix.** The superblock is copied if its own checksum holds. Otherwise, or with a corrupt page in the current journal of the volume, the salvage fails with `lost`
and leaves no copy. An earlier tree would not match the files' data. `--json` has `zeroed_pages`.

**A regression.** An independent, model-run test of this fix found that it refused a clone for a layer's journal below the clone's own checkpoint. Such a layer's copy now gets an invalid
superblock, and the salvage fails only if the clone's tree then cannot be loaded.

**Tests.** Those of `test_salvage.py` with `corrupt` in their names.
