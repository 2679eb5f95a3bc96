# An unfinished creation failed an output

**Found by** an independent, model-run check of histories.

**Symptom.** A `volume create` waited for a paused node, and then failed with `no_quorum`. An output of that name that ended meanwhile was discarded with `already_exists`, although no volume ever had the name.

**Cause.** A planned volume is in the index of names, and the output took it for the name's holder.

**Fix.** Only an active volume holds a name against an output. A publication gives the earlier creation up to 5 s, and then aborts it, so that the creation gets a true `already_exists`. To wait without that bound would fail the job if the creation outlasts the publication's timeout.

**Tests.** `Outputs.AreNotRefusedBecauseOfACreationThatHasNotSucceeded`, `OutputBesideAStoppedNode.*`.
