# New readers of a popular sealed volume overloaded its replicas

**Found by** [the main job at full size](../measurements/main-job-0.5.md), at `98339da6`. With no fault, 1,541 of 30,000 jobs failed with `no_quorum` on the most popular fixture, and 2,613 more started over 20 s late.
Three writers whose volumes shared two nodes with it lost their attachments. The three machines of its replicas sent 15,000 to 23,000 packets per second for over a minute, against 5,500 elsewhere, and shed handshakes.

**Cause.** Nodes renewed for idle readers, but each new reader still connected to a replica, for its attach and for its mount's first read. The slow root had limited that to about 90 per second.
A faster root raised it to about 250, on machines that their own jobs had saturated. A late answer then made each waiting reader try all three replicas, which kept them overloaded.

**Fix.** A new reader [shares its node's renewal](../../docs/design/node-renewals.md#new-readers), and the first read of a sealed mount needs no confirmation, so that the node cache serves it.
That read names the log index of the seal, because a lagging replica could otherwise answer it with the state before the seal. The first attempt changed only the attach, and a trace showed the same connection as before.

The root marks the routes of sealed volumes. Letting the node find that out would have made the readers of live volumes wait for it too.

**Cost.** A lone reader makes one more local round trip. Beside a paused node an attach takes 1 s more, and beside one that cannot reach the group up to 4 s more.
If a group stays slow for 4 s, its waiting readers still connect. Readers of a volume that is not sealed always do.

**Tests.** `NodeAttaches` in the simulator, and `test_later_reader_of_a_machine_opens_no_connection_to_a_replica`.
