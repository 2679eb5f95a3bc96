# `volume verify` skipped the layers of a clone

**Found by** an independent, model-run tester.

**Symptom.** One data page of an imported volume was corrupt on every replica. `volume verify` printed that the replicas were identical, and an export failed.

**Cause.** It compared only the clone's own pages. All files of an import are in its layer.

**Fix.** It verifies and repairs each layer too. A token that may not verify a layer gets a warning that names it.

**Cost.** Verifying many clones of one parent reads that parent once for each.

**Test.** `test_verify_repairs_and_reports_the_pages_of_a_layer`.
