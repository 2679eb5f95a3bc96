# A recovered root freed the parent of a clone on nodes that had just joined

A recovered root takes its inventory for complete once as many nodes have reported as the previous root had announced. Nodes learned that count with the answer to their next heartbeat. A clone could be placed on three new
nodes before that. If the root's voters were then lost and the three were silent, a deletion or an eviction freed the parent, and the clone was `lost`.

| Option | Result |
|---|---|
| Never free a volume of an earlier epoch | Caches could never be evicted after a recovery. Not built |
| Answer the creation of a clone only after the count is stored | A rebuild or a drain can move a clone to new nodes too. Not built |
| Place nothing on a node until the count is stored | A root without most grantors could not rebuild onto a new node. Not built |
| Place at most one replica of a volume on such nodes | Chosen |

The count travels in the set of grantors, because that is the one record whose storage the root confirms, and which a recovery must read from a majority. Half of the grantors are not enough in a small cluster, where they can
all be root voters, so every connected grantor must have it too. What remains needs a root whose voters are half of the grantors and are cut off from all others; waiting for those would block new nodes for as long as any grantor is down.
An attempt to reproduce that with a new clone failed, because such a root cannot reach the parent and refuses the clone. It does happen to a clone that drains move, as `UnreportedCloneOfTenNodes.*` shows.

The earlier test passed only because nobody deleted the parent after the recovery. With that deletion it failed, as did `HasMostReplicasOnNodesThatTheGrantorsHaveCounted`. Both pass now.

## A count that only the lost voters had

`UnreportedCloneOfTenNodes.*` lost a clone without `--force`. Five voters of ten grantors were cut off, added three nodes, moved a clone there, and were lost. No node that answered the recovery had heard of the three.

| Option | Result |
|---|---|
| Count a new node only once half of the grantors that are no voters have stored the count | The partitioned root drops those grantors once they are dead, so it would have to wait for dead nodes too. In a small cluster, one dead node would then keep clones from being rebuilt onto new nodes. That risks a loss more often than it prevents one. Not built |
| A new field in the view or in the recovery's record | Not needed: `restores_keys` already says that the recovery has read the latest set of grantors |
| **Without `restores_keys`, free no layer of an earlier epoch until `node remove --unknown`** | Chosen. No node has the missing fact, so only the operator can assert it |

The root passes that doubt on through the flag `has_missed_key_change` of its own set, so a second recovery keeps it, and drops the cache keys too.

**Cost.** After the recovery of a cluster of up to ten nodes, deleted or evictable layers from before it keep their space until that command. The same holds for a cluster that 0.3.0 has recovered. `status` does not show this state.
Two scenarios that expected such a layer to be freed now give the command first.
