# A creation found its own volume during a rotation

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** During `cluster rotate-secret`, the creation of a name that nobody else used gave `already_exists`.

**Cause.** The rotation closes the client's connection, and the client repeats its request with the interim token. The root took a request for a retry only if it had the request key and the credential of the first attempt.

**Fix.** A retry needs the request key and the right to write the volume. That still keeps a token with patterns from getting another job's clone.

**Test.** `SecretRotation.DoesNotMakeACreationFindItsOwnVolumeExisting`.
