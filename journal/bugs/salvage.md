# A salvage deleted another volume, left a partial copy, or dropped a clone's layers

Found by an independent, model-run test of the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| A failed salvage deleted a volume that had meanwhile taken the copy's name | It cleaned up by name | It deletes by id |
| After SIGINT the partial copy was listed and read like a complete one | Nothing marked it, and no signal was handled | A signal deletes the copy. It is created with the ttl `kPartialCopyTtl`, which the salvage removes last. Clients refuse to attach or seal a volume with that ttl, so the copy of a killed salvage is never read, and then expires |
| The ttl of a lost volume could delete the source during a salvage, or before its repetition | No attachment can hold that ttl | The salvage removes it first, and says so |
| `ramvol` 0.1.0 copied a clone without its layers, and exited 0 | It does not know layers | A clone's replica sends pages only for the argument `kSalvageKeepsLayers` |
| A client of 0.2.0, or another salvage, used the partial copy. A token kept its mark for good | Only new clients checked the mark, in their routes | The replicas refuse reads, seals, salvages and other writers with `busy`. A token drops the mark |
| The copy of a flattened version could not be mounted | Its survivor had missed the flattening, and its route had no layers | Only a replica with the seal is copied; otherwise the result is `lost`. No test in this repository covers that |
| A salvage never ended if a layer's route had no member | No request was sent, so none completed | It reports `lost` (`Salvages.ReportALayerWithoutMembersAsLost`) |

The replica still answers the request that chooses a source. Refusing that too makes an old client print "nothing can be
salvaged", after which an operator would delete the volume.

A copy under a temporary name would be simpler, but the root cannot rename, and replicas store the name.

## Cost and limits

- `ramvol` 0.2.0 sends the same request as 0.1.0, so it can no longer salvage a clone either.
- At feature level 1 the root accepts only the updates of a salvage. Release 0.1.0 reads the resulting ttl, so a rollback stays possible. Its daemons cannot apply an update, so the salvage first
  repeats the copy's own ttl, and refuses to go on if that fails. `--force` then copies without the mark.

Tests: `test_salvage.py` and `test_released_salvage.py`. All fail on 0.2.0.
