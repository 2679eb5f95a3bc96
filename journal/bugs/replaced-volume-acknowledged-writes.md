# A replaced volume still acknowledged writes

**Found by** an independent, model-run review of the design.

**Symptom.** Two replicas of an unsealed volume reached each other and their writer, but not the root. An output replaced that volume and exited with 0. The writer then wrote, sealed and exited with 0, and its files were gone.

**Cause.** A deletion fences a writer only once most replicas know of it. `volume delete` gave `unknown_outcome` without that, but a publication did not. And in both cases the name was free at once, so a retry of the job, or a deletion followed by a creation, succeeded in the same way.

| Option | Result |
|---|---|
| Give the publication `unknown_outcome`, like a deletion | The job's retry replaces the first output and exits with 0. Not enough |
| Delete the old volume, wait, and then publish in a second entry | A failure between the two leaves the name with neither volume |
| Wait for the writer's attachment to lapse | The isolated majority renews it for ever |
| **Keep one atomic entry, and serve no request for the name until the old volume is fenced** | Chosen |

**Fix.** The record of a volume that is deleted while it may accept writes keeps its name, in `Lineage::unfenced_name`. Lookups, creations, clones and publications of that name wait for the fence. A publication also asks the old volume's leader first, so in the case above it now fails with `no_quorum`, and the writer's files stay.

The field needs no feature level. A root of 0.4.0 keeps it as an unknown field and behaves as before, and a later root derives the fence from the replicas' reports again.

**Cost.** After the deletion of an unsealed volume with two silent replicas, its name is unusable until one returns or the nodes are removed. Replacing an unsealed volume takes one more round trip. Sealed volumes, and so all outputs, are not affected.

**Tests.** `UnfencedName.*`.
