# A corrupt entry that only a copy log had stopped all reads

**Found by** seed 2010435 of the simulator at `4a1d4e0f`, and by an independent tester on real nodes.

**Symptom.** A volume with three running replicas answered no read of some pages, for good, and took no writes once its pinned log was full. Only its leader had memory errors.

**Cause.** The leader had committed an entry through the [copy log](../../docs/design/copy-log.md) of one follower, while the other was away. A bit then flipped in that entry on the leader.
The returning follower rejected it, and the pin kept it in the log. The copy waited for the repair of the same page, and no complete replica had that version.
The copy log had the entry intact, but its voter supplies entries only while there is no leader.

**Fix.** A leader steps down if a follower rejects a pinned entry that is corrupt. It already did so for an uncommitted one.
At first it did so even while the voter with the copy log was down. An independent tester showed that the same leader was then elected again and again, and that no page could be read. It now waits until that voter answers.

**Cost.** That group has at least one election.

**Tests.** `CopyLog.SuppliesCommittedEntriesThatAreCorruptOnTheLeader*`.
