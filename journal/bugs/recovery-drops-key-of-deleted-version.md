# `recover-root` dropped a key whose version was given to `volume delete`

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** The key worked until the recovery. Afterwards jobs started empty, without a warning.

**Cause.** The replicas stored one flag for "deleted", and the new root took it for the key's end.

**Fix.** `is_deleted` has a second bit for a deletion while the key exists. Release 0.2.0 merges the field with OR and compares it with 0, so it reads both.

**Tests.** `RecoveredRoot.KeepsTheKeyOfADeletedVersion`, `RecoveredRoot.RestoresNoKeyThatWasDeletedAfterItsVersion`.
