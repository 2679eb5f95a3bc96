# The ttl of a lost volume deleted its last replica

**Found by** the project's own list of caveats.

**Symptom.** A lost volume with a ttl was deleted that long after the loss, although no job could have attached to it. It could then not be salvaged. A clone with a lost layer ended in the same way.

**Cause.** The root ends the ttl of a lost volume, so that a retry of its job can use the name. Freeing the name and freeing the data were one step.

**What failed.** A minimum retention of an hour kept the name too, so every retry failed with `lost` for that hour.

**Fix.** The end of the ttl now frees only the name: the volume becomes `NAME.<id>` and loses its ttl, with the records that a recovered root already used for a rename. So it works at feature level 3 too.
Caches, unpublished and replaced outputs, volumes of `run --rm`, partial copies, and volumes without any surviving replica are still deleted.

**Cost.** The volume counts against its tenant's quota, and `status` reports it as lost, until an operator deletes it.

**Tests.** `LostVolumeTtl.*`, `Outputs.KeepTheirLastReplica*` and `LostLayer.GivesItsCloneTheRetentionOfALostVolume`. The first replaces a test that required the deletion, and `RootEvidence.TheSameTtlPostponesTheExpiryOfALostVolume` now waits for the name's end.
