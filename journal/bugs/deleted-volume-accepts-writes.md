# A volume acknowledged writes after its deletion had succeeded

**Found by** an independent, model-run test of the clients' histories.

**Symptom.** Two of its nodes were cut off from the root. `volume delete` exited with 0, and 30 s later a token still attached and wrote. Without a fault, one write of 566 overtook the deletion.

**Cause.** The root answered at its own commit.

**Fix.** It answers once at most one voter lacks the deletion (`controller/replicated_answers.cc`). If two are silent, the answer is `unknown_outcome`, and the deletion takes effect at their return.

**A test of this fix** found two more. A node that refused connections did not count, although a firewall can cause that. And `volume delete A B` stopped at A's `unknown_outcome`.
Both are fixed (`test_deletions_that_two_refusing_nodes_have_missed_are_all_stored`).

**Test.** `Deletion.DoesNotSucceedWhileAMajorityAcknowledgesWrites`.
