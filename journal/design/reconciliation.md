# Reconciliation: what counts as proof

**Problem.** The root's picture of a group is always late. Its commands can be lost in a failover, or arrive
from a deposed leader. Yet it deletes replicas and declares volumes lost, and neither can be taken back.

## Deleting a replica

| Option | Verdict |
|---|---|
| Delete what the root does not know | Rejected. A recovered or misconfigured root would erase the fleet. |
| Drop a deleted volume's record, and take any id below the counter without a record as deleted | Safe within one root epoch, and saves a write. But the reservation would end before the node has freed the memory, and a recovered root needs another rule anyway. |
| **Keep each replica in its record until its node proves that it is absent** | Chosen. One rule covers deleted volumes, aborted creations, replaced voters and abandoned learners. |

A replica is deleted once its volume is marked deleted, or once the group has committed a configuration
without it *under the intent that dropped it, or a later one*. Absence from a configuration is not enough:
an earlier intent may still be on its way and add the replica. A node proves absence with its command
watermark, which the deletion advances past the creation.

Volume ids, intent ids and command sequences come from one counter with the root epoch in its upper bits, so
a recovered root outranks its predecessor in all three.

## Which anchor holds an address

A registration cannot prove that an earlier incarnation is gone: the old anchor's registration may be read
after the new one's, and would then have a live node declared gone and its volumes lost. So the root probes
the address. An answer from another incarnation, to a probe sent after the first was known, orders the two.
The same probe invites nodes that have lost track of the root, including a new anchor whose seeds are dead.

## Lost

Counting destroyed voters in the recorded configuration is wrong during a membership change, because the
group may be one step further than its last report. In that case the root waits until all survivors are
connected and have had 4 s to elect a leader. `lost` is computed and never stored; its evidence is.

## Mistakes

| Mistake | Found by | Correction |
|---|---|---|
| A leader counted only if its term was the highest that any replica had reported. A candidate that raised its term and then died would have left the volume `unavailable` for good. | Reading the code | Only terms with a known leader count |
| A volume that lost its quorum during a rebuild kept one of its target's copy slots. A few of them stopped all rebuilds of a small cluster. | Reading; a scenario fails without the fix | A group without a leader for 4 s frees its slots |
| A node that failed to create a replica was chosen again at once, in a loop | Reading | It gets nothing for 1 s |
| A corrupt replica was never replaced if every other node already had one: any volume on 3 nodes, and the root group on 5 | Random simulation | See below |

A node holds one replica of a volume, so the successor of a corrupt replica needs another node. If there is
none, and all other voters are current, the group now first drops the corrupt one and then adds a new one on
its node. The corrupt pages are freed before the copy instead of after it. No safety is lost: that replica
neither votes nor can be salvaged, and two of two voters is the same quorum as two of three with one
corrupt.

## Creating a cluster

Letting the lowest address decide serializes two `cluster init` commands with the same seeds, but not two
whose seeds only overlap. Claiming all seeds in parallel can leave each command with half of them. So a
command claims up to 128 seeds and its voters in address order, and adopts any plan that it meets. Claims
are never released. The price: if most of a plan's voters are restarted between its claims and its
publication, the other anchors, which hold no data yet, must be restarted too.
