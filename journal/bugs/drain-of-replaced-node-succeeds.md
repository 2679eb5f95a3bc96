# `node drain` succeeded after its anchor had been replaced

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** The anchor died during the drain, and its successor had not joined. The command exited with 0, although no replica had moved.

**Cause.** It found the node by name, and recognized a replacement only by the state `up`. The successor was `suspect`, and had no replicas.

**Fix.** It also compares the incarnation, and gives `unknown_outcome`.

**Test.** `test_drain_fails_if_an_anchor_that_cannot_join_replaces_its_node`.
