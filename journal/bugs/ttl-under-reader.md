# A new ttl deleted a volume under a reader

**Found by.** An independent, model-run test of the operator's tools.

**Symptom.** After `volume update --ttl`, the volume was deleted while a reader of 0.1.0 kept reading. A current reader was
exposed until its first renewal.

**Cause.** Only renewals held a ttl, and 0.1.0 sends none if the volume had no ttl at its attach.

**Fix.** A replica remembers a read that no renewal has followed, for 9.5 s. Followers report that in a flag of their responses,
and the leader then appends the renewal itself. An idle reader of 0.1.0 renews only if its route has a ttl. So the root gives clients of earlier
releases the maximum ttl in place of none, and tokens have it too (`control/reader_ttl.h`).

**Cost.** Such a reader renews every 3 s, like a current one. The lookups of 0.2.0 look the same, so its `volume update --size` is [refused](released-update-prints-false-ttl.md).
The route of a creation has the exact ttl: 0.1.0 attaches only writers with it, except in its benchmark.

**What remains.** A reader that has its route from an earlier daemon or token. It sends nothing, and closes its connections after 5 minutes. From then on every server's state
equals that after its unmount, so no fix is possible. A refusal is none either: earlier daemons kept no record of readers or tokens, so it would deny a ttl to every volume from before the upgrade, for good.

**Tests.** `ParameterUpdate.*Ttl*`, `test_released_reader_holds_a_later_ttl`. `test_reader_from_before_the_upgrade_holds_a_later_ttl` is expected to fail.
