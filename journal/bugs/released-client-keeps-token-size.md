# A client of 0.1.0 keeps the size that its token has

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** After `volume update --size`, `ramvol read` of 0.1.0 with an earlier token exits with 0 at the old end.

**Cause.** That release takes the size from the token, and asks nobody.

**Open: no fix is possible in the daemons.** The client sends neither that size nor the token's age, and its reads equal those of `read --length`. A daemon could only refuse
every token of that release for a grown volume, also the new ones. Clients of 0.2.0 and later get the current size.

**Test.** `test_read_with_a_token_from_before_a_resize_is_complete_or_fails` is expected to fail.
