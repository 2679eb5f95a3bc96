# An output with a generated name crashed the root, or outlived a read-only token

**Found by** independent, model-run testers, in a review of the design and with the operator's tools.

**Symptom.** With a pull request's token, `--output layer.ID:DIR:replace` aborted each root voter that became the leader. And a token without any write pattern published a permanent output under the name of its own cache clone.

**Cause.** The creator of a volume with a generated name has every right on that name, because no pattern can match it. The root accepted such a name as that of an output. A replacement frees a name by renaming a needed volume to `layer.ID`, which a layer is already called, so two volumes had one name.

**Fix.** A client supplies a generated name only as the random name of its clone or unpublished output, in exactly the expected form (`control/limits.h`). No output and no other new volume gets one, whatever the credential. The publication checks it again, because a root of 0.4.0 may have created the output. Nothing is stored, so this protects every feature level.

The search for the same mistake found two more cases:

- `delete_cache` did not validate its key. The key `volume:NAME` is the generation of a volume's name, so a token with the pattern `v*` could abort the outputs of others.
- A long name after `unpublished.` made the replicas' label exceed its 256 bytes, and a recovered root could not have read it.

**Cost.** Such names are reserved. Volumes that have one already stay usable.

**Tests.** `GeneratedName.*`. `RandomRootRequests.*` sends concurrent random requests from seven credentials, about the names and ids that the root has shown. Without the fix, one of its three seeds reached the failing check, and another left a volume under a reserved name.
The older `HostileTenant.*` had missed the bug, since it never sealed a volume and created no output.
