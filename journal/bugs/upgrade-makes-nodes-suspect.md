# An upgrade made slowly restarting nodes suspect

**Found by.** The run of 30,000 attached jobs on 800 nodes.

**Symptom.** About 50 nodes became suspect during `cluster upgrade --rate 20`, most of them for less than 0.2 s.

**Cause.** The root gave a node 0.25 s from the end of its session, whether its daemon had crashed or the root had ordered the restart. On those virtual machines, with up to four daemons of one machine restarting together, a new daemon needed 0.15 s
to serve, and then 0.1 to 0.25 s to complete its session beside the handshakes of its peers.

**Fix.** A node with a pending restart gets 1 s, like one that a new root leader has just invited. The full 3 s of a silent session were rejected, because requests for the node's volumes wait while it counts as reconnecting.

**Test.** `RootUpgrade.MakesNoNodeSuspectWhoseRestartIsSlow`.

**Cost.** If the new daemon hangs, those requests wait 0.75 s longer.
