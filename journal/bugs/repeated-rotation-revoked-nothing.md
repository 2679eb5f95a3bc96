# A repeated rotation revoked no token

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** `cluster rotate-secret --revoke-tokens`, with the file of an earlier rotation, printed "All tokens are revoked". Every token since that rotation stayed valid.

**Cause.** The root takes a rotation to its present secret for a repetition. It must, because the command polls by repeating its request, and an operator repeats an interrupted command.

**Fix.** The command lists the valid tokens before and after, and fails if one of them remains. The root cannot decide that: a token can be created rightly between the rotation's end and the command's last poll.

**Cost.** Two listings of the tokens.

**Test.** `test_revocation_with_the_secret_of_an_earlier_rotation_fails`.
