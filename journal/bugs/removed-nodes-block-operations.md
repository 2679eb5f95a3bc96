# Removed nodes blocked rebuilds and joins, and a drain hung

**Found by** an independent, model-run test of the operator's tools.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A removed anchor that still ran led groups, which were then never rebuilt | The root reaches a group only through its leader's session | A rejected node hands over every leadership. It keeps voting, so no group loses its majority | `RemovedAnchor.HandsOverItsGroupsSoThatTheyAreRebuilt` |
| New anchors at removed seed addresses never joined, and `cluster init` made a second cluster | The root no longer invited those addresses | It invites them every 3 s until another anchor answers | `RemovedAnchor.IsSucceededByANewOneWithoutUsableSeeds` |
| `node drain` hung after its only target had died | The stalled copy counted as active | A copy to a dead or gone node does not | `Drain.IsBlockedAndNotActiveOnceItsOnlyTargetIsDead` |
| `node remove` accepted a running node with replicas while it reconnected | Only a complete inventory counted as up | It refuses any node that is not yet suspect | `RootOperations.ANodeWithReplicasIsNotRemovedWhileItSendsItsInventory` |
| A recovered root refused a replacement node | Its superseded predecessor had registered first under their name | The [previous records](recovered-root-forgets.md) give the predecessor its unique name. Without them, the second node gets one | `InheritedRecords.KeepTheNameOfAReplacementNode` |
