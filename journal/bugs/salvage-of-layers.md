# Three faults in the salvage of a clone

**Found by** independent, model-run tests of the operator's tools.

| Symptom | Cause | Fix |
|---|---|---|
| With a tenant's token, the salvage of a clone with a lost layer gave `no_quorum` or `lost` | The clone's route has keys that only allow reads of its layers, so the surviving replica refused the salvage | The command looks the layer up by its name, which gives a token without patterns a full key. Any other token gets `permission_denied` there |
| The salvage of a clone with an unavailable layer succeeded, and the copy became `lost` when the silent nodes were removed | Only lost layers were copied | Unavailable ones are copied too. A sealed replica is complete, so that copy is exact |
| A killed salvage left the copy of a layer for an hour | Nothing held that copy until the target referred to it, so it had a long ttl | It has the ttl of a temporary volume, which the command holds as a reader |

All three fixes are in the command, so they work with daemons of 0.4.0.

**Cost.** A layer that is unavailable only for a moment is copied needlessly.

**Tests.** `test_salvage_layers.py`.

## The first fix read the wrong state

A tester found that a salvage then copied every healthy layer above a lost one, and failed near a quota. A volume's reported state is the worst of its own and its layers'. That state also stays `degraded` for seconds after a loss, so a prompt salvage shared a doomed layer.
The salvage now counts the layer's own voters that are up. `test_copy_shares_a_healthy_layer_above_a_lost_one` covers the first case. A loss that the root has not yet noticed still leaves the layer shared.
