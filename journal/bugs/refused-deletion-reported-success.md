# A read-only token's `volume delete` exited with 0

**Found by** an independent, model-run tester, once.

**Symptom.** The command reported a deletion, although its token could only read the volume. Another client had deleted that volume at the same moment.

**Cause.** A client looks up the name, and then deletes the id. The root accepts the deletion of a deleted id from any token of the tenant, because a retry must succeed after the name has gone. The request deleted nothing, and showed only what a lookup would have shown.

**Fix.** The request also carries the name, and the root checks the token's patterns against that. Generated names are exempt, because the right to such a volume ends with it.

**Test.** `Tokens.AreRefusedADeletionThatAnotherClientHasJustMade`.
