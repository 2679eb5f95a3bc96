# An upgrade never ended beside a capped link

**Found by** an independent tester, with 50 nodes in five network namespaces, of which one had a cap of 70 Mbit/s.

**Symptom.** The upgrade had not ended after 90 s.

**Cause.** The other machines wrote more than the capped one could receive, so its followers fell out of their leaders' logs one by one. In a repetition, 4 were copying after 50 s and 29 after 110 s. The first two upgrades took 20 and 29 s,
and the third stayed at 46 nodes. A node restarted only if each of its volumes had two other current voters.

**Fix.** That rule covers a new daemon that does not return. Since the [copy log](../design/copy-log.md), one current voter and a copying one can commit. So once an upgrade has waited for 10 s in all, it accepts that pair.
The wait remains because most copies end sooner. The root group and a group that is changing its members have no copy log, and keep the old rule.

**Cost.** Such a volume pauses for the restart of its current follower, as it does for that of its leader. If that daemon does not return, the volume commits over the slow link until the anchor has rolled back.

With the fix, the tester's script passed in one run, without an election or an expiry.

**Test.** `RootUpgrade.WaitsOnlyForAWhileForAVoterThatKeepsCopying`.
