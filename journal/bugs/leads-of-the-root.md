# Leads on the operator's commands and caches

From independent, model-run tests of 0.2.0.

| Lead | Result |
|---|---|
| One corrupt page fails a salvage; `verify` exits 1 for repairable pages | [Fixed](corrupt-pages.md) |
| An anchor of 0.1.0 vanishes after finalizing | [Fixed](anchor-that-cannot-join-vanishes.md) |
| A second recovery undoes a rename | [Fixed](second-recovery-undoes-rename.md) |
| `recover-root` waits 17 s | [Fixed](recovered-root-reuses-a-name.md) |
| Keys `a,b,a`; a layer that is lost during a clone's creation | [Fixed](cache-fallback-skipped.md) |
| A timeout of `--finalize` says that nothing changed | By reading: it gives `unknown_outcome` once a node may be marked |
| `node remove` accepts a reconnecting node | By reading: it refuses until the node is `suspect` |
| `volume list` takes 10 to 17 s under root faults | Not reproduced with one fault: 1,000 volumes on five nodes took 0.06 s, 0.09 to 0.11 s with a killed leader, and 2.2 to 2.3 s with a paused one (three runs each). Each page of 200 volumes has its own timeout of 8.5 s, so a series of faults can add up |
| A sealed volume grows after a root failover | [Fixed](ttl-update-confirmed-too-early.md) |
| Exit code 0 without a publication | By reading: as [documented](../../docs/caches.md), with a warning |
| A second upgrade within 10 s of finalizing | Not reproduced in eight runs with anchors of 0.1.0: to 0.1.0 during and after finalizing, to 0.2.0, and to daemons that fail or crash |

## Leads in the changes of 0.5.0

| Lead | Result |
|---|---|
| A creation that returns with two replicas | [Fixed](creation-returned-with-two-replicas.md). A first reading found nothing, because it assumed that the root survives to send the third |
| A recovered root takes a sealed volume's smaller reservation from one replica, while another lags | By reading: that replica can exceed its reservation until it has replayed its log, as one that returns from the dead already can. An entry that does not fit waits, so this can only delay |
| A corrupt page in a dormant sealed volume | A repair ends the dormancy, on the leader and on each follower (`RootTest.ACorruptPageOfADormantSealedVolumeIsRepaired`) |
| `replace` of an output during a failover | By reading: one entry has the whole publication, and a retry finds its id or gives `unknown_outcome` |
| Writes wait once a copy log is full | Open, and not attempted. Applying entries to the copied pages would free the follower's log, but the leader must keep its own for the third voter |
