# A client with the current secret returned to an ended interim token

**Found by** an independent tester. After a rotation, one anchor restarted with the previous secret, and a mount with the current one failed for good.

**Cause.** That node refused the current secret. The client then took the interim token of the past rotation, which was revoked, and a revocation is final.

**Fix.** The client stores with an interim token the secret that it replaces, and uses it for no other.

**Test.** `ClientCredential.UsesAnInterimTokenOnlyInPlaceOfTheSecretThatItReplaces`.
