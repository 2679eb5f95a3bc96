# An anchor that could not join raised no alert

**Found by** the project's own journal, and a lead of an independent, model-run test of the operator's tools.

**Symptom.** A restarted anchor whose daemon crashed before it registered, or was too old for a finalized cluster, vanished from `node list`. `status` said ok.

**Cause.** Its answer to a probe proved that its predecessor was gone, but only a registration added a node.

**Fix.** The root lists the new anchor under its predecessor's name at once. It is `suspect` and then `dead` until it registers, which raises `RamvolNodeDown`.
A daemon that never answers leaves its predecessor `dead`, as before. The root cannot know of a new machine that has never reached it.

**Test.** `RootOperations.AnAnchorThatCannotRegisterStaysListed`.
