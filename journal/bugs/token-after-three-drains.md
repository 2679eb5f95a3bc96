# A token failed after all three replicas have moved

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** After drains of a volume's three nodes, an earlier token gave `no_quorum` if those nodes were stopped, or the root had no majority. The volume was healthy.

**Cause.** A token had only the replicas' addresses at its creation. A node that has deleted its replica does not know the later ones.

**Fix.** The token format of feature level 3 also has up to eight addresses: the root's voters, and then its creator's seeds. Version 0.3.0 left this open, because it could not change the format.

**Limit.** Those nodes can be replaced too, and only the root knows where a volume has moved. Forwarding by former replicas was not built: it needs a new record, and does not help once their nodes are stopped.

**Test.** `test_token_works_after_its_three_nodes_were_drained_and_stopped`, which failed in 0.3.0.
