# A partitioned root gave away the names of its successor

**Superseded** by [the lease on names](../design/root-lease.md), which closes the open cases except `--force`.

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** Three of five root voters were behind a partition, and `recover-root` ran on the other five nodes. A job that reached the previous root got an empty volume under a name
that the new root had, and exited with 0. Its volume later became `NAME.<id>`.

**Cause.** The previous root still had its majority, and could not learn of the new epoch.

**Fix.** A recovery without `--force` needs most nodes. So a root answers `no_quorum` for unknown names, also in a creation, once most nodes have become silent together and are dead.

**Cost.** After a real loss of most nodes at once, new names need `node remove`. An independent, model-run test of the fix showed that this includes `volume salvage`, and the stop of drained nodes.
The fix stays, because that error names its remedy, and the empty volume gave none.

**Attempts.** The first version counted every suspect or dead node, and passed the tester's script in 6 of 6 runs. But dead nodes stay listed until they are removed,
so a cluster that replaces its nodes one by one at new addresses would have stopped creating volumes.

**Open.**

| Case | Why it stays |
|---|---|
| The previous root's leader restarts or changes | Only its memory says which nodes died together. Storing that changes a format |
| The previous root was itself recovered, and still lists the lost nodes | Not attempted. Its count would have to omit those nodes |
| The partition grows gradually | It looks like that replacement of nodes |
| The first 20 s, which a recovery can beat if a firewall refuses its connections | Counting suspect nodes would fail creations during a restart of most daemons |
| `--force` | No fix is possible: the previous root may hear most nodes |
| Known names and cache keys, which the new root may have changed | Not attempted. Refusing them would stop the jobs on the surviving volumes after a real loss |

**Tests.** `SilentNodeMajority.*` in `tests/sim/scenarios/recovered_root_test.cc`. The case with a restart and `IncompleteInventory.*` are expected to fail.
