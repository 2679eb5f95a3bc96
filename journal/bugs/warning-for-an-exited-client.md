# A client's exit caused a false warning

**Found by** a model-run loop of the system tests, in which random daemons were stopped for up to 150 ms.

**Symptom.** `test_log_has_one_line_for_a_state_change_and_none_for_requests` failed in 2 of 15 such runs. A daemon had logged "a local client gets no shared memory: cannot send a descriptor: Broken pipe".

**Cause.** A command needs only a majority, so it can exit after its proof to a slow node, and before that node's answer. Every other send treats `EPIPE` as an ordinary close.

**Fix.** So does the send of the rings' descriptor. The next read closes the connection.

**Test.** `test_client_that_closes_after_its_proof_causes_no_warning` forces that order.
