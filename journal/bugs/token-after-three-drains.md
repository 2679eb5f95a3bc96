# Open: a token fails after all three replicas have moved

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** After drains of a volume's three nodes, an earlier token gave `no_quorum` if those nodes were stopped, or the root had no majority. The volume was healthy.

**Cause.** A token has only the replicas' addresses at its creation. A node that has deleted its replica does not know the later ones.

**Fix.** None was built. More addresses would change the token's format, and can be replaced too. Forwarding by former replicas needs a new record. The manual now states the limit.

**Test.** `test_token_works_after_its_three_nodes_were_drained_and_stopped`, which is expected to fail.
