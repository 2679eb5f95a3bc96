# A replacement anchor joined as `draining`

Found by an independent, model-run test of this version's fixes, with anchors that came back at each other's addresses during a root failover.

The root lists a new incarnation under the old name of its address until it registers. When the real owner of that name arrived first, the root superseded that entry and marked it as
draining, and nothing cleared the mark. It now marks only a node that has registered.

Test: `test_anchors_that_swap_addresses_during_a_root_failover_are_not_drained`.
