# Copies before a node is dead

## Problem

After the end of an anchor, its volumes had two replicas for 20 s before a copy even started, although every node could see at once that its address refuses connections.
A refusal proves nothing, since a firewall can cause it, so the voter must keep its vote until the rule of death holds.

## Options

| Option | Verdict |
|---|---|
| Take a refusal for death | A firewall rule would replace live voters and evict caches. Not built |
| Add the learner as a fourth voter | With one voter down, every write would need all three others. Not built |
| The root tells the leader to hold the promotion, in memory | The next leader would promote. Not built |
| **A flag on the leaving voter, in the configuration** | Chosen |

The early intent is an ordinary replacement whose leaving voter has `kRetained`, and no leader advances such a configuration. A second intent removes the flag at the node's death, or drops the learner if the node returns or
any other replica of the volume needs a change. So the ordinary plans never see this state. A recovered root has no record of it, and completes the replacement with its first intent.

The root asks two other nodes before it starts, as for a death. An early copy evicts nothing, and takes at most half of the reserve and of a node's copy slots, because a held learner keeps its slot for 20 s.

**A wrong guess:** that the second intent could restart the timer of an unreachable learner, like any other. `RootTest.ReplacesALearnerThatItsLeaderCannotReach` then took 40 s instead of 20. Only a new learner restarts it.
