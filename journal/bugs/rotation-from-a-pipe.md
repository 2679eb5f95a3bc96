# A rotation to a secret from a pipe succeeded and reported a refusal

**Found by** an independent tester. `rotate-secret --new-secret-file <(COMMAND)` exited with `permission_denied`, so an operator could have discarded the only copy of the cluster's secret.

**Cause.** The client read the path again once the old secret was refused. The pipe was empty by then.

**Fix.** The client gets the key that the command has loaded.

**Test.** `test_a_rotation_takes_its_secret_from_a_pipe`.
