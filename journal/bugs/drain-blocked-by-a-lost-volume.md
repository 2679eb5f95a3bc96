# A drain did not name the lost volume that blocked it

**Found by** an independent tester.

**Symptom.** `node drain` of a node with the last replica of a lost volume gave `no_quorum` after 40 s, and referred to `status`, which did not mention the drain.

**Cause.** The command knew no cause but a lack of space, and took its own `no_quorum` for an outage of the root.

**Fix.** After 10 s without progress it gives `lost`, and names the volume, if that is among the 20 worst of `status`.

**Test.** `test_drain_names_the_lost_volume_that_blocks_it`.
