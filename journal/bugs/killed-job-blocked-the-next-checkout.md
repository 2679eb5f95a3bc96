# A killed job of the GitHub recipe blocked the next checkout

An independent tester killed the recipe's job with SIGKILL. `git clean -ffdx`, which `actions/checkout` runs first, then failed on the dead mounts in every later job of that runner.

**Cause.** The recipe mounted inside the workspace, and only the next `ramvol run` on a directory removes its dead mount.

**Fix.** The recipe mounts under `$RUNNER_TEMP`.

**Test.** `test_killed_workflow_leaves_a_workspace_that_git_can_clean`, which also runs the next job. No real runner was used.
