# The root's remaining losses and wrong answers: attempts and proofs

These come from the project's own lists. Each row says what was tried, or why no fix exists.

## The loss of a voter and the new replica during a swap

The group is in the joint configuration of A, B, C and A, B, D. A and D are lost, so B and C remain, and the new half has no majority.

B and C do hold every acknowledged write between them, since each needed two of A, B and C. But that is provable only if the group never left the joint configuration. Suppose that A had committed the joint entry, and then the final one together with D. A and D could then acknowledge writes alone.
B and C have exactly the same logs in both histories, so no rule can resume the volume in the first without losing acknowledged writes in the second. An overlap of single changes has the same pair of histories. `volume salvage` copies the most advanced survivor, and marks the copy `possibly_incomplete`, which is true.

No other protocol avoids this. After the move, A and D must be able to acknowledge a write alone, or the volume would not survive the loss of B. Before it they must not, since they are only one of the three old voters. So some last message from B or C permits it.
While that message is in flight, B and C cannot know whether it has arrived. Here it is the acknowledgement of the joint entry, so the window is already as short as it can be.

The test is `test_volume_survives_two_losses_during_a_swap`. `VoterSwap.ElectsNoSurvivorThatMayLackAnAcknowledgedWrite` runs the second history, in which the survivors do lack an acknowledged write.

## Two roots after `recover-root`

| Case | Result |
|---|---|
| A wrong `--force` | No fix exists. The old root and its grantors see what they would see if the other nodes had died |
| New anchors replace every fenced grantor, and reach the old root | No node on that side has any memory of the recovery. The old root sees exactly what it sees after a reboot of those nodes. Only an operator's confirmation after each such reboot could tell the two apart, and names would be refused until then |
| A pause that the old leader's clock did not count | Only a round to the grantors for each answer, lookups included, can close it. Attempt: answers waited for a grant from after their confirmation, with one round in flight for all of them. The known case passed. But in the simulator, 50 jobs on 10 nodes then cost the leader 1,770 reports instead of at most 250, which failed `BusyLeader.GetsAboutOneReportForEachNewReplica`, and a burst on 40 nodes took 42.7 messages per job instead of 35.3. A fleet has 31 grantors, and that leader's one thread already limits the rate of jobs. The case needs a partition during which the clocks of the old leader and its quorum stand still for a whole recovery. Undone, and [later rebuilt and kept](uncounted-pause-of-the-old-root.md) |

The test of the replaced grantors is `test_only_one_root_serves_names`.

## A revoked token on a node that the root cannot reach

A node that hears nothing cannot tell a revocation from silence. It can only refuse all tokens after a timeout, and then the loss of the root would end every running job of a tenant, although volumes promise to work without the root.
A narrower rule could refuse tokens only for volumes without a majority. Such a node serves only sealed data and salvages anyway. But reads of a layer [are promised](../../docs/clones.md#layers) without a quorum and without the root,
and the node sees the same in both cases. So that rule would trade one promise for another, and protect only data that the token could read before its revocation.
Forwarding between replicas would help only where some other path exists, and a node with such a path already reaches the root through a proxy. So `token revoke` gives `unknown_outcome` and names the node. The test is `test_isolated_node_refuses_a_revoked_token`.

The interim token of a rotation is the documented purpose of leaving out `--revoke-tokens`.

## A late retry by a client of 0.3.0

Such a client sends no sequence, so the root could only refuse each of its retries whose volume it does not find, also after a plain redirect. A client of 0.4.0 has the [fix](retry-outlives-its-record.md).
