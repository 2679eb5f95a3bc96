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
An attempt to reproduce that with a new clone failed, because such a root cannot reach the parent and refuses the clone. It remains possible, by reading, for a clone that drains move, and has no test.

The earlier test passed only because nobody deleted the parent after the recovery. With that deletion it failed, as did `HasMostReplicasOnNodesThatTheGrantorsHaveCounted`. Both pass now.
