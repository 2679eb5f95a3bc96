# A node that accepted no connections led volumes

An independent tester added an anchor without `listen`, and one behind a firewall. Each was `up`, led new volumes, and failed their jobs with `no_quorum`, while `status` was healthy. A firewall on a running node did the same.

**Cause.** Raft and the root session work over the connections that the node opens itself. A proxy only opens another connection to the same address, and nobody learned of its failure.

**Fix.** A proxy whose connections fail twice, while one connection of its link to that node keeps working, sends `kUnreachableNotice`. Unless the node has accepted a connection in the last 2 s, it hands the proxy the leaderships of their common groups, and logs an error.
A daemon of 0.4.0 ignores the frame. A client takes a loopback address for its own machine and tries no proxy, so the root refuses a new node with such an address unless its own is one too.

A probe before each admission would miss the running node, and a periodic one is too slow for the bound of 10 s. Handing over to any voter could move a leadership between two such nodes without end.

**Tests.** `test_leader_behind_a_firewall_hands_its_volume_over` and `test_anchor_with_a_loopback_address_does_not_join_other_machines`.

After a notice, the node also reports a [delay](../design/slow-nodes.md) of 10 s, so it gets no new volumes. That ends when it accepts a connection, or after five minutes, because nobody may connect to a node without replicas.

**Cost.** The first job that meets the node, and one more every five minutes, waits about 6 s. `status` does not show the fault; only the logs do.
