# An overloaded root leader took its backlog for silence

**Found by** [the main job at full size](../measurements/main-job-0.5.md), where a new leader suspected up to 206 healthy nodes, and by [a simulation](../design/job-requests.md#what-stands-in-the-way), in which a root with a thirtieth of a core stopped serving.
An independent tester's script showed a third symptom: after a stall of 3 s on the jobs' machines, their return made the root change its leader in every run.

**Cause.** Each side took the other's delay for a failure, and answered with handshakes, which cost the leader as much as 27 envelopes each.

- The leader's timeouts ran while the answers waited in its own sockets. It suspected those nodes, invited them again, and closed the invitations on which they had already started a session.
  Its bound of 32 invitations did not hold, because a slot was free again after 0.5 s. It made 64 handshakes per second, and went on after the load had ended.
- A gateway that had heard nothing for 2 s probed the leader on a new connection, and after 6 s replaced its session.
- A creation that was 0.5 s late marked a node as suspect, also one that a new leader had not yet invited.
- A delay of 90 ms caused a handover at once, also if it was only the queue of the leader's own traffic.

**Fix.** The leader's timeouts run at a quarter of their speed while it has unread input, and a creation leaves a reconnecting node to its own deadline. A node that has heard of an overload keeps its session, and asks only the other voters.
[The handover](../../docs/design/slow-nodes.md#leaderships) depends on the cause of the delay.

**Measurements.** These are **simulated**, with jobs that create and delete a volume, and one run each.

| Nodes, the voters' share of a core, and the load | Before | After |
|---|---|---|
| 400, 1/30, 200 jobs/s for 20 s | No job after 12 s, nor 20 s after the load. Most failed | About 140 jobs/s, and none failed |
| 400, 1/10, 500 jobs/s, and the leader is killed | About 60 suspects within four of the next seconds | One, the killed node, with only the leader's clock changed |
| 400, 1/20, with 350, 450 and 1,000 jobs/s | Not run | About 285 jobs/s at each load |
| 800, 1/10, 400 jobs/s, and the leader is killed | Not run | No job failed, and the full rate returned after 14 s |
| 400, 1/30, 200 jobs/s, and the leader is killed | Not run | **135 of 4,000 jobs failed**, because the lease lapsed for 6 s |

Those runs precede the return to three replicas for each creation. With it, the first row's first 12 s had 81 jobs per second, against 22 without the clock and the nodes' rules. One other execution without them did not collapse within that time.

The leader's clock alone ended the outage, but left 12 to 45 jobs per second in the first row: probes still took most of its time. A node that remembered the overload for only 3 s forgot it whenever the leader was later than that, and the last row then had 401 failures.

On real programs, the tester's script passed none before, and 6 of 6 runs with a shortened observation now. With a wait of 10 s instead of 20 s after the nodes' silence, it had 2 handovers in 12 runs. Waiting only for links that drop nothing had passed 5 of 6 too: that link does drop packets, and sometimes counts as saturated.
Without the handover, up to 5 of 500 jobs that began during the stall time out, where the handover had saved them.

In a later run at full size, two of 90,000 jobs started without their cache, each on the root leader's machine, when their waits for the clone and for a read of it reached 10 s. [The warning](cache-warning-named-wrong-time.md) did not say which was long, and this was not reproduced. One possible cause: that daemon was also their node cache, and took its own delay for that of its link. A saturated leader now leaves those reads to the replicas.

**Cost.** A leader that never reads all its input notices a silent node after 12 s instead of 3 s, and a dead one after 80 s. For 15 s after an overload, a node does not notice a path that drops only the leader's large packets.
A root leader behind a queue of 0.2 to 0.8 s stays for 10 s more, and a saturated one whose ticks are 40 to 90 ms late for 60 s. For 20 s after many nodes were silent, it stays behind any link.

**Left open.** `CreationsThatCannotBePlacedDoNotHoldUpTheQueue` failed on four of eight seeds. The product is wrong, and not the test: on those seeds the client takes a gateway, where a creation keeps its credit although it has left the leader's window.
No fix was built. Returning that credit needs a new message, and all those creations fail anyway.

**Tests.** `RootBacklog.ExtendsTheCallOfAJobWhoseGatewayHasNoSession`, `RootOverload.GetsFewConnectionsAndKeepsServingWithAThirtiethOfACore`, `RootOverload.MakesANewLeaderSuspectNoHealthyNode` and `DelayedRootLink` in the simulator.
