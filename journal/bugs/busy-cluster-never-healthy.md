# A cluster that creates volumes was never healthy

**Found by** the simulated fleet, whose scenario `lose-node` waited in vain for a status without a degraded volume. Version 0.4.0 has it too.

**Symptom.** While six loops created about 200 volumes per second on six real nodes, 3 of 511 calls of `ramvol status` said `ok`. At that rate the alert on degraded volumes would fire for good, and an operator who waits for a healthy cluster would wait for ever.

**Cause.** While the root leader is busy, nodes defer the report that a new volume has elected its leader. Until then the root counted that volume as degraded.

**Fix.** The status counts a volume as healthy for its first 4 s, if this root leader has created it, all its replicas are reachable and complete, and it has never been reported as healthy. Then all 334 statuses were `ok`.
The root's own decisions are unchanged, and so is `volume list`, which asks the nodes.

A first version covered only the time until the leader's first report, and 150 of 507 statuses still had a problem. That report can show a follower as not yet current, and its correction is deferred too.

**Cost.** A new volume that elects no leader is first reported after 4 s, as `unavailable`.

**Tests.** `BusyLeader.CountsNoNewVolumeAsDegraded` and `BusyLeader.ReportsANewVolumeThatElectsNoLeader`. `BusyLeader.LearnsOfAVolumesLeaderWithinAHeartbeat` now also requires the leader's report itself, because the count of healthy volumes no longer shows it.
