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

## Failure domains against availability

A new volume needs three domains whenever three have a node that is up, even if the third is full and the
others are empty. Falling back silently would give up the protection exactly when nobody is looking. A
rebuild does fall back, since two replicas in one rack are better than a missing one. A domain whose only
node is restarting is waited for, up to 250 ms. Volumes that end up in fewer domains are spread again at
the lowest priority.

Replicas are not moved to level the nodes. Build volumes are short-lived, so new placements do that.
