# `volume update --ttl` made the partial copy of a salvage readable

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** The salvage was then killed, and a read of its copy returned 295 MiB of zeros.

**Cause.** The copy's mark is its ttl, and any update could replace it.

**Fix.** The root answers `busy` unless the update comes from the salvage.

**Test.** `test_partial_copy_of_a_killed_salvage_is_never_readable`.
