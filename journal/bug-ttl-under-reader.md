# A new ttl deleted a volume under a reader

**Found by.** An independent, model-run test of the operator's tools.

**Symptom.** After `volume update --ttl`, the volume was deleted while a reader of 0.1.0 kept reading. A current reader was
exposed until its first renewal.

**Cause.** Only renewals held a ttl, and 0.1.0 sends none if the volume had no ttl at its attach.

**Fix.** A replica remembers a read that no renewal has followed, for 9.5 s. Followers report that in a flag of their responses,
and the leader then appends the renewal itself. An idle reader of 0.1.0 sends nothing, so no server can tell it from one that has
ended.

**Test.** `ParameterUpdate.*Ttl*`.
