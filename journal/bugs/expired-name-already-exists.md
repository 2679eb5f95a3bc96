# At the end of a ttl, a name was `not_found` and then `already_exists`

**Found by** an independent, model-run test of the clients' histories, in 17 of 240 trials.

**Cause.** The volume's group commits the end. The root learnt of it from the next periodic report, and answered a creation from its record until then.

**Fix.** Before it refuses the name of a volume that has a ttl and a leader, the root asks that group for its committed state.

**Test.** `Deletion.ByATtlFreesTheNameAtOnce`.
