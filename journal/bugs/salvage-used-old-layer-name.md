# A salvage looked up a layer by its old name

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** A layer was deleted, or its ttl ended, while the salvage copied an earlier one. The salvage then failed with `not_found`. If a new volume had taken the name, it shared an unavailable layer, and the copy later became `lost`.

**Cause.** The command inspected each layer by the name that it had at the start, and did not compare the id of the answer.

**Fix.** Both lookups of a layer compare the id. After a mismatch or `not_found`, they ask the root for that id's current name, and repeat. The lookups still use names, because a token's patterns apply to those, and the root inspects a volume only by name.

**Test.** `test_salvage_follows_a_layer_that_is_deleted_meanwhile`. The finder's script also checked the reuse of the name.
