# The root group's records, and the cost of a root failover

**Problem.** The controller needs 1,000 nodes and 40,000 volumes in memory, must survive the loss of its
node, and shares its event loop with about 120 replicas whose clients should not notice it. The root group
is an ordinary volume, so it offers only atomic batches of page writes.

Figures are from a 32-core EPYC virtual machine that other builds kept at a load of 40 to 87.

## Format

| Option | Verdict |
|---|---|
| A journal with checkpoints, as in the file system | Not built. Small writes, but a checkpoint is 8 MB of work at once, and a second recovery path. |
| One fixed slot for each record | Not built. A record grows with each replica that waits for deletion, so slots of 1 KiB or more would take 40 MB. |
| **Variable records packed into pages, by best fit** | Chosen. 1,000 nodes and 40,000 volumes take 7.9 MB. A change [rewrites only its record](root-overload.md). There is no compaction. |

## Memory runs ahead of the log

Applying changes only after their commit would make each placement wait for the previous one's
reservation. Instead the controller changes its memory at once, and holds back every command and answer
until the changes before it have committed. Batches commit in order, so the stored state is always a past
state of the controller. On any failure the controller is destroyed and loaded again; nothing is undone.
An answer also needs a confirmation of the leadership, and a commit that was proposed after the request
counts as one.

On 800 real nodes with 265 GiB segments, three runs each, through the client library:

| Operation | Rate | p50 | p99 |
|---|---|---|---|
| Create, one at a time | 322-496/s | 1.7-2.7 ms | 6.6-13.2 ms |
| Create, 1,000 in flight, up to 30,000 volumes | 5,400-6,200/s | 154-183 ms | 232-258 ms |
| Delete, 1,000 in flight | 10,000-16,900/s | 47-88 ms | 91-254 ms |

## Loading

We guessed 30 ms for loading 40,000 records, and first did it in one call. On 800 nodes the first creation
after a kill of the root leader's daemon then took 0.7-1.2 s, so we measured the load by itself (CPU time,
three runs):

| Version | Total | Longest block of the event loop |
|---|---|---|
| One call | 189-391 ms | 189-391 ms |
| 16 pages in each pass of the loop | 122-163 ms | 1.6-2.6 ms |

The totals differ mostly by noise. One call would have stalled that node's volumes on every root failover
and in every upgrade. Destroying the controller still blocks for about 70 ms. That happens only when a
daemon loses the root leadership and lives on, and we left it.

## Reports

Leaders, terms and liveness are not stored. Each node sends its whole inventory when it registers, and then
only changes, which it finds by comparing its replicas every 200 ms. A notification from the data plane
would save that scan, which is about a tenth of an idle node's CPU time in the simulator's profile. We kept
the scan because it cannot miss a change. Commands are reported at once, and a replica that is between two
states is compared every 5 ms, so a creation waits for no tick.

[A later design](root-failover.md) lets the leader pull the inventories. Before it, after a root failover each node waited a random time of up to 1 ms for each node in the cluster. Simulated,
with the root leader's anchor killed (`RAMVOL_SIM_NODE_COUNT=N sim_test --gtest_filter='RootScale*'`; the
simulator charges no time for computation):

| Nodes; volumes | Idle messages per node and second | First creation | All nodes have reported | Most registrations in 100 ms |
|---|---|---|---|---|
| 66; 2,376 | 2.0 | 0.01-0.03 s | 0.1 s | 34-39 |
| 1,000; 36,000 | 2.0 | 0.03-0.06 s | 1.0-2.0 s | 111-116 |
