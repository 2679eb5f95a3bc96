# `cluster upgrade --finalize` reported success while an older daemon led the root

An independent tester ran the command before or during the upgrade of the daemons. It printed `feature_level=3` and exited with 0, so a script took the cluster for finalized.

**Cause.** A root of 0.4.0 already has its own highest level, and answers that nothing remains to do. The command did not compare that level with its own.

**Fix.** The command fails with `invalid_argument` below its own highest level, as it does when a new root finds an old node. It has no cost.

**Test.** `test_finalization_is_refused_while_one_node_is_old`.
