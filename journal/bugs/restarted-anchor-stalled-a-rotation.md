# A restarted anchor stalled a rotation

An independent tester suspected it from reading, and the test reproduced it. An anchor that restarted with the old secret during the second step was refused, and the rotation waited for its predecessor, while the old secret kept working.

**Cause.** A new anchor gets an address only after it has answered the root's probe there. From the second step on, the root probes with the new secret, which that anchor lacks.

**Fix.** Every known node accepts both secrets by then. So a rejected probe, together with a registration of another incarnation from that address, proves the replacement. The new anchor joins, and gets the new secret as it would have in the first step.

**Test.** `test_anchor_that_restarts_between_two_steps_joins_and_ends_the_rotation`.

## The same in the first step

Another tester stalled a rotation with a node that was down, and returned with the new secret. The root then probes with the previous secret, which that anchor rejects. Every known node accepts the secret of the probe in both steps, so a rejection now proves the replacement in both.
`test_anchor_that_returns_with_the_new_secret_joins_and_ends_the_rotation` shows it.
