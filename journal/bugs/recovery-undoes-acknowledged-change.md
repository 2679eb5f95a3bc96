# `recover-root` undid an acknowledged publication or deletion

**Superseded** in its treatment of keys by [the lease on names](../design/root-lease.md), which closes the open case.

**Found by** a random run of the simulator.

**Symptom.** After the recovery, a job restored a version that had been replaced. Deleted keys and volumes returned in the same way.

**Cause.** The root answered at its own commit. If the surviving voters lagged, and the commands to the replicas were lost with the leader, no node knew of the change.
A later version whose nodes reported after the first 20 s did not take the key either.

**Fix.** The answer waits until at most one voter of each affected volume lacks the change (`controller/replicated_answers.cc`). Every majority of the old version
then knows of its end. A later publication, or a late tombstone, now moves or ends an inherited key at any time.

A publication does not await suspect nodes, or an unavailable version could never be replaced. So while silent nodes may hide a later version, jobs skip inherited keys with a warning.

**Cost.** One more round trip between the root and the nodes. If two of them have just failed, the answer waits until they are suspect. Caches are cold after a recovery that leaves nodes silent.

**Open: no fix is possible while keys survive a recovery.** If the old version's nodes were silent at the change, and every node that knew of it is lost, no memory has it.
The key then names the old version again. `LossOfAllVoters.DISABLED_RestoresNoVersionWhoseSuccessorIsLost` is expected to fail.

**Tests.** `LossOfAllVoters.KeepsAnAcknowledged*`, `MovesAKeyToALaterVersionWhoseNodesReturn` and `RestoresNoVersionWhoseSuccessorHasOnlySilentNodes`.
