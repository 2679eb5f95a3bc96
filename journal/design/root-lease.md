# A lease on names, and a fence in the recovery

**Problem.** In 0.3.0 a partitioned root kept serving after `recover-root`, and a recovery could give a key back to a replaced version. Both had fixes that inferred the danger from
which nodes had died together, or were still silent ([names](../bugs/previous-root-gives-names-away.md), [keys](../bugs/recovery-undoes-acknowledged-change.md)). Those left six open cases and four tests that were expected to fail.

**Design.** [docs/design/root-recovery.md](../../docs/design/root-recovery.md). `may_have_successor`, `is_separated`, the skipping of inherited keys, the late restoration of keys, the scan of all volumes in a retry, and the credit for refused connections are deleted.

## Who grants the lease

| Option | Result |
|---|---|
| Most of all nodes | Not built. A new leader invites 32 nodes at a time, so at 800 nodes and a round trip of 50 ms it would need about 2.5 s for half of them (calculated). A recovery could not tell which replaced anchors had counted, since a list of 2,000 nodes does not fit into a node's record |
| A fixed set, changed only by `node remove` | Not built. A fleet that replaces its nodes at new addresses would lose its lease, as the first attempt of 0.3.0 did |
| Up to 31 nodes, changed by joint consensus | Chosen. It is every node of a small cluster. Losing a random 30% of a large one takes half of 31 with a probability of 1%, and the root's own majority with 16% (calculated) |

The lease needs half, and a recovery more than half. The other way round, a cluster in two zones would lose its names with one zone, and two halves could both recover.

The first version left replaced anchors out of the count, like removed ones. An independent, model-run test showed that wrong: on 11 nodes, one reboot of a fenced node gave the old root 5 of 10, and both roots created one name.
A replaced anchor now counts against the lease unless all others renew it, and against a recovery unless none is silent. Replaced root voters stay exempt in a recovery: otherwise 7 nodes with three new voters and one silent node would need `--force`, which checks nothing.

## Messages

The first version sent a request and a grant of their own after each heartbeat. The idle tests refused that: 4.0 messages per node and second instead of 2.0 on 7 nodes, and 2.9 on 66. Both now ride in the heartbeat and its answer.
That makes a grant a second older, so the lease grew from 5 to 6 s. A node that has just registered, or whose grant is 3 s old, is still asked at once.

## Failover

A lease of one leader would make each failover wait for handshakes with 16 nodes. So the lease belongs to the epoch, and its end reaches the voters with each answer.
The root group's own time could not carry it: that clock is a lower bound on elapsed time, and a lease needs an upper bound.

Measured in the simulator on 100 nodes, with the check of the lease switched off and on. Each figure is the median and the maximum of 9 seeds, in seconds, from the fault until a new client's lookup is answered.

| Fault | Round trip | Without the lease | With it |
|---|---|---|---|
| The leader loses power | 0.2 ms | 1.004, 1.260 | 0.987, 1.052 |
| | 50 ms | 1.433, 1.930 | 1.433, 1.930 |
| Its daemon restarts | 0.2 ms | 0.008, 0.008 | 0.008, 0.008 |
| | 50 ms | 0.700, 0.701 | 0.700, 0.701 |

A creation gave the same picture. The first row differs by the draws of its election timeouts. The simulator has no CPU costs, so it does not show the 16 handshakes that a restarted leader awaits.

## Keys

| Option | Result |
|---|---|
| Drop every key | Right, and simplest. But the first jobs after a recovery would all run cold, also when nothing was wrong |
| Keep a key once every node has reported | Wrong. A recovery follows the loss of at least two nodes, and usually three, which can have held the later version |
| Let a publication wait for the old version's nodes | An unavailable version could never be replaced |
| A flag in the set of grantors | Chosen. It costs one round to the grantors, and only while a version's nodes are silent |

A first draft raised the flag only for the version that a request replaced. That misses a version which an earlier, unacknowledged publication had replaced, so each version now stores its ended key until its replicas know of it.

**Cost.** A recovery takes 7.5 s longer. While more than half of the grantors are down, known names are refused too, which 0.3.0 served. A cluster of five that has lost three nodes keeps no key.
Before the finalization, the partial protection of 0.3.0 is gone.

**Tests.** `RootLease*`, `RootExclusion.*`, `RecoveryWithoutMostGrantors.*`, `LossOfAllVoters.Restores*`, `SecondRecovery.*`.
