# A removed anchor served revoked tokens

An independent tester suspected it from reading, and the test reproduced it: after `node remove` and a confirmed `token revoke`, the token still read a sealed volume from the removed anchor.

**Cause.** A removed node has no session, so it gets no revocation, and the root does not wait for it. A sealed replica answers without its group.

**Fix.** A node that knows of its removal closes every connection of a token. It sends no denial, since a valid token must continue on the other replicas.

**Test.** `test_removed_anchor_serves_no_token`.

A node that never reaches the root again cannot learn of its removal. The manual says to stop it.
