# Open: a node that restarts with 0.2.0 refuses new tokens

**Found by.** An independent, model-run test of the operator's tools.

**Symptom.** In an upgraded cluster, one anchor restarted with its old `--daemon`. While that node led a volume, every attach with a new token gave `no_quorum`, and `status` was healthy.
The error names the refused handshake.

**Cause.** Such a token [verifies that its peer is a node](bug-token-holder-poses-as-node.md), which an older daemon cannot prove.

**Fix.** None was built. A fallback would let an impostor claim to be an older node. The root could move leaderships off such a node, which is a new mechanism.
The upgrade steps now say to change each anchor's `--daemon` first.

**Test.** `test_token_works_after_a_node_has_restarted_with_an_older_daemon`, which is expected to fail.
