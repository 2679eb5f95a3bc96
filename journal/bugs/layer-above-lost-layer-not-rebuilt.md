# A layer above a lost layer was never rebuilt

**Found by** an independent, model-run test of caches.

**Symptom.** A salvaged clone shared an intact layer whose own base was lost. Two single losses, minutes apart, destroyed that layer.

**Cause.** The rebuild planner and the upgrader skipped lost volumes by the state that users see, which is the worst of a volume's layers.

**Fix.** They, and the rule that keeps a lost volume lost, use the state of the volume's own group.

**Test.** `LayerAboveALostLayer.IsRebuilt`.
