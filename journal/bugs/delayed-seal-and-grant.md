# A seal or a grant was applied after its call had returned

**Found by.** A model-run design review.

**Symptom.** `volume seal` exited with `busy`. After a broken path was repaired, the volume was sealed. A delayed grant likewise
held a volume for 9.5 s without a client.

**Cause.** The client had repeated the request on another path, and TCP delivered the first copy later. A refusal leaves no state,
so the log took that copy for a new request.

**Fix.** All copies of one operation carry a random id, in a field that grants and seals did not use. A replica refuses a copy
whose attempt is below one that it has seen. That does not cover an older daemon, or a copy for a replica that leads again later.
So the client also counts unanswered copies over all rounds of `--wait`, and a seal with one gives `unknown_outcome` instead of
`busy`, also after a mere daemon restart. In those two cases a delayed grant can still hold a volume for 9.5 s, like a killed
client.

**Test.** `DelayedExclusiveCall.*`.
