# A deleted volume reappeared after a root recovery

**Found by** one failure of `test_recover_root_restores_volumes_from_node_reports`, which otherwise passed every run that day.

The test deletes each volume that would lose its majority, and killed three of five root voters 70 ms later. One such volume had all three replicas on those voters' nodes.
The recovered root listed it as `unavailable`, so the cluster never settled. No data was lost.

**Cause.** The root leader sends its entries at once only to the two followers that a quorum needs, and to the other two up to 275 ms later. Those two survived, with the volume's record and without its deletion.
The only other copies of the deletion were on the volume's own nodes.

**Rejected: reading the survivor's log.** A follower on standby does not have the entry. And an entry that it has may be uncommitted: taking it for a deletion could delete a volume that a later leader has kept.

**A first fix** sent the voters the command that deletes a replica, which they stored as a tombstone. An independent tester then found that a deleted parent and a replaced volume still reappeared, because that command cannot express them.

**Fix.** Once such a change has committed, the root leader sends a heartbeat to every follower, with the entries and the commit index. That leaves before the replicas' reports, which the answer awaits. No message is new, so this needs no feature level.
A deletion that no surviving node has received still [reappears](../../docs/operations.md#what-is-recovered), because it is in no memory.

**Cost.** Up to four more appends and their answers for each deletion by a user and each replacement. A job's deletions of its own volumes cause none.

**Tests.** `RecoveryFromStandbyVoters.*` fail without the fix. The system test is no longer a known issue.

**Cost.** An earlier version of this fix sent the deletion to the voters as a command. Its test, which dropped every Raft message to the surviving voters, fails with the present one, and was replaced. A voter that no Raft message reaches does not learn of the deletion.
