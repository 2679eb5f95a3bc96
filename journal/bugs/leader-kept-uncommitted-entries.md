# A leader's uncommitted entries stopped its group, or filled its node

**Found by** independent testers, as two open cases of [corrupt pages](corrupt-pages.md) and of [full logs](logs-fill-segment.md).

**Symptoms.** With one follower down, a corrupt uncommitted entry stopped the volume: the leader could not send it, and refused its vote to the shorter log.
And each loss of a majority left up to an eighth of a node's free memory in uncommitted writes. In the simulator, 30 such losses took 3,900 pages of a full node, and a healthy volume's write then waited.

**Cause.** A replica never dropped an entry by itself, because it cannot know in general whether a leader has counted it.

**Fix.** A leader does know that for the entries after its own no-op: only it can have counted them. If it steps down in its term with a corrupt entry or short of memory, it drops those that no quorum has stored.
It stores the end of its leadership first, so that no restart appends in that term again. A follower may still have such an entry and commit it later, as after any change of leader.

**What remains.** A corrupt entry from before the leader's no-op still stops the group until the other follower returns. A follower keeps what was in flight when its leader failed.

**Tests.** `GroupTest.ServesAfterACorruptUncommittedEntry` and `LogSpace.IsNotTakenByManySeparateLossesOfAMajority`.
