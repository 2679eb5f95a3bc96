# `volume clone` said "is not sealed" after the seal had returned

**Found by** an independent, model-run test of caches.

**Symptom.** The volume's leader failed right after the seal, and a clone failed with `invalid_argument`.

**Cause.** The root waited 0.3 s for reports, and took the absence of a reported seal as proof. Followers learn of the commit only from the
next leader.

**Fix.** A clone, a publication and growth wait until a replica reports the seal, or until a leader and a majority in its term have reported
after the request (`Controller::run_with_known_seals`). Without either they fail with `no_quorum`.

**Test.** `UnreportedSeal.PermitsAClone`.
