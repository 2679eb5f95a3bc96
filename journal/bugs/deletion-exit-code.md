# `volume delete` of several names hid an `unknown_outcome`

**Found by** an independent, model-run test of the operator commands, before any release.

**Symptom.** The command exited with 6, "never applied", if `no_quorum` followed an earlier name's `unknown_outcome`.

**Cause.** `delete_each` returned the later error, which replaced the exit code.

**Fix.** It prints that error, and keeps exit code 8.

**Test.** `test_unknown_outcome_of_a_deletion_outranks_a_later_refusal`.
