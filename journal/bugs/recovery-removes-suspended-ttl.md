# `recover-root` removed the ttl of a clone with a lost layer

**Found by** an independent, model-run test of the operator's tools.

**Cause.** The root [suspends that ttl](lost-layer-ends-ttl.md) on the replicas, and did so by storing none. A recovered root takes the longest that it finds.

**Fix.** The replicas store the ttl plus 100 years, which no user can set. The new root subtracts that, and continues the suspension.

**Test.** `LossOfAllVoters.KeepsTheTtlAndTheRetentionOfACloneWithALostLayer`.
