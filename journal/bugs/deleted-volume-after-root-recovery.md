# A deleted volume reappeared after a root recovery

**Found by** one failure of `test_recover_root_restores_volumes_from_node_reports`, which otherwise passed every run that day.

The test deletes each volume that would lose its majority, and killed three of five root voters 70 ms later. One such volume had all three replicas on those voters' nodes.
The recovered root listed it as `unavailable`, so the cluster never settled. No data was lost.

**Cause.** The root leader sends its entries at once only to the two followers that a quorum needs, and to the other two up to 275 ms later. Those two survived, with the volume's record and without its deletion.
The only other copies of the deletion were on the volume's own nodes.

**Rejected: reading the survivor's log.** A follower on standby does not have the entry. And an entry that it has may be uncommitted: taking it for a deletion could delete a volume that a later leader has kept.

**Fix.** After the commit, the root sends the deletion to its voters together with the commands for the replicas, and they store it as those nodes do. The command exists in release 0.4.0, so this needs no feature level.
A deletion that no surviving node has received still [reappears](../../docs/operations.md#what-is-recovered), because it is in no memory.

**Cost.** Up to five more commands for each deletion by a user, and none for a job's own volumes. A first version also made each voter report, which `BusyLeader.GetsAboutOneReportForEachNewReplica` refused with 290 reports instead of at most 250.

**Tests.** `RecoveryFromLaggingVoters.KeepsTheDeletionOfAVolumeWhoseNodesAreLost` fails without the fix. The system test is no longer a known issue.
