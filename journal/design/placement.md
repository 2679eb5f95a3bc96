# Placement: cells that are assigned late

**Problem.** Cells of about 33 nodes bound each node's peers, and the share of node pairs whose loss takes a
majority. Each cell must span the failure domains. But nodes join one at a time, often rack by rack.

| Option | Verdict |
|---|---|
| Fill one cell after another as nodes join | Rejected on paper: with racks of 40 nodes, most cells would lie in one or two domains. |
| Compute the cells from the sorted node list, and store nothing | Rejected on paper: one new node shifts most others, and their peers accumulate. |
| **Store each node's cell, and assign at the first placement after a change** | Chosen. A node keeps its cell unless that cell, or its domain's share of it, is too large. |

Within a cell the least reserved nodes of distinct domains are taken. The cell is the emptier of two random
ones, so a creation looks at 66 nodes, whatever the size of the fleet.

`tests/unit/root/placement_test.cc` checks these figures with nodes that join rack by rack:

| Set-up | Result |
|---|---|
| 1,000 nodes in 8 domains | 30 cells of 32 to 35 nodes, each with all 8 domains |
| 800 nodes; one is replaced | No other node changes its cell |
| 800 nodes, 30,000 volumes, 85% full | Every node is within 1.5 points of 85%, and has at most 34 peers |
| One of those nodes dies | Its replicas go to at least 30 nodes, all in its cell |

## Cells against random placement

Random placement needed no code of its own: it is one cell as large as the fleet, in which the least reserved
nodes are taken and ties are broken at random. `cluster init --cell-size` selects it. A creation then looks at
every node. [scale-0.2.md](../measurements/scale-0.2.md#cells-against-random-placement) has the simulated comparison.

| Simulated, with chunks of 512 KiB | Cells of 33 | Cells of 66 | Random, 800 nodes |
|---|---|---|---|
| Rebuild of 225 GB at 1 GB/s | 9.6 s | 6.1-6.6 s | 3.6 s, the time of one volume |
| The same with the present chunks of 128 KiB | 11.0 s | | 7.0 s, likewise |
| Connections to other nodes | 32 | 59 | 139 |
| Pairs of 800 nodes that share a volume | 3.9% | 7.6%, calculated | 24% |

Both lose the same number of volumes for each second of exposure: cells only group the losses. Random placement
shortens the exposure from 31 s to 27 s, because 20 s of it is detection, and so loses an eighth fewer volumes, in
five times as many incidents. We keep cells. Each incident needs an operator, whatever its size; a node
exchanges heartbeats with a quarter of the peers, so they share packets; and a rebuild loads one cell only. On links
of 1 Gbit/s a cell's rebuild would take over a minute, and larger cells are the better choice.

## Spreading a rebuild

225 GB over 32 survivors at 1 GB/s should take 7 s, or 8.1 s in whole volumes. The simulator took twice that. Each
row is three seeds of one cell, with chunks of 512 KiB and 10 writes/s on each volume.

| Version | Busiest source | Rebuild |
|---|---|---|
| The follower is always the source | 14.1-16.1 GB | 14.6-16.4 s |
| The target takes each 32 chunks from the survivor that was faster | 8.9 GB | 10.8-11.0 s |
| The root also prefers the target with the fewest copies to the emptiest (`5838f88`) | 8.6-9.0 GB | 10.2-10.4 s |
| Also switch after every refusal (`82c65d8`, reverted) | 8.7-9.2 GB | 10.3-10.5 s, against 10.3-10.6 s |
| Batches of 128 chunks instead (not committed) | 9.2-9.6 GB | 10.5-10.6 s, likewise |
| **Switch only for a quarter less time, and retry the other source a quarter as often** (`9b5f3ac`) | 8.7-8.9 GB | 9.5-9.7 s |

The second version was a regression that the cell's figure hid: with random placement the rebuild took 6.9 s,
although a lone copy from one source takes 3.1 s. After a chunk from the leader, the follower refuses until it has applied as much, which
can take a heartbeat interval. In a busy cell other copies use that time. The last version costs a lone copy 6%.

We did not build the choice of the source in the root. It needs a new field in the configuration, and cannot
follow the load. What remains above 8.1 s is that a copy has one chunk in flight, so links idle a sixth of the time.

The chunk size trades that against the writes that wait behind chunks, whose p99 is 0.6 to 0.8 ms without a rebuild:

| Chunk | Rebuild | p99 of the affected volumes |
|---|---|---|
| 512 KiB | 9.5-9.7 s | 6.2-6.4 ms |
| 256 KiB | 9.7-10.1 s | 3.3 ms |
| **128 KiB** | 10.3-10.5 s; 10.6-10.7 s at `57fdbb8` | 1.7-1.8 ms |

So at exactly 1 GB/s no size meets both 10 s and twice the p99. With 128 KiB, batches of 128 chunks did not help
either (10.5-10.9 s; a lone copy 5.9 s instead of 6.3 s). [Two smaller chunks in flight](../measurements/copy-speed.md) later met both.

## Failure domains against availability

A new volume needs three domains whenever three have a node that is up, even if the third is full and the
others are empty. Falling back silently would give up the protection exactly when nobody is looking. A
rebuild does fall back, since two replicas in one rack are better than a missing one. A domain whose only
node is restarting is waited for, up to 250 ms. Volumes that end up in fewer domains are spread again at
the lowest priority.

Replicas are not moved to level the nodes. Build volumes are short-lived, so new placements do that.
