# A stalled leader that reached only one follower was not replaced

**Found by** an independent, model-run check of recorded requests.

**Symptom.** A node dropped its packets of 1,400 bytes or more, and shared 15 idle volumes with one follower. A volume that it led took no write for the whole fault of 25 s.

**Cause.** A [stalled leader](stalled-leader.md) resigned only if its responsive followers were a quorum. One of them was silent, probably because the heartbeats of
many groups form one large packet. The other still got its heartbeats, so it refused to vote.

**Fix.** Such a leader asks the responsive follower to campaign, once in 30 s. The finder's script now has a new leader after 2.5 s, in three of three runs.

**Cost.** If the silent follower is really down, and the other lacks an entry, that campaign fails, and the stalled leader has to be elected again.

**Tests.** `PartialFault.ALeaderWhoseSmallPacketsReachOnlyOneFollowerIsReplaced`, and `PartialFault.ALeaderWithoutASuccessorResignsOnlyOnce` for the limit.
