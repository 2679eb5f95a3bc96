# An unfinished creation failed an output

**Found by** an independent, model-run check of histories.

**Symptom.** A `volume create` waited for a paused node, and then failed with `no_quorum`. An output of that name that ended meanwhile was discarded with `already_exists`, although no volume ever had the name.

**Cause.** A planned volume is in the index of names, and the output took it for the name's holder.

**Fix.** Only an active volume holds a name against an output. A publication aborts the unfinished creation, which then gets a true `already_exists`. To wait for the creation instead would fail the job if that outlasts the publication's timeout.

**Test.** `Outputs.AreNotRefusedBecauseOfACreationThatHasNotSucceeded`.
