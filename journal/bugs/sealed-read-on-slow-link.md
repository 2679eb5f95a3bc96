# A read of a sealed volume failed on a very slow link

**Found by** an independent tester.

**Symptom.** Behind a link of 60 kB/s, three readers got `EIO` after 8 s.

**Cause.** The node cache gave up on each of the three replicas after 1 s, and asked the next one for the same chunks. The abandoned answers kept filling the link. The readers then asked the replicas themselves, with 3 s already spent,
and none of their own bytes arrived in time.

**A failed attempt.** The node spared a source whose own data had moved within the last 2 s. But TCP stalled single connections for seconds while the others used the link, so the test still failed.

**Fix.** While the node's link drops packets and bytes arrive from any source, it gives up on a replica only after 4 s without a byte. Its notices tell the clients to keep waiting. If it does give up, it closes that connection.
An owner is still bypassed for its delay, because one slow path can look like a full link, which `NodeCacheOwners.AreBypassedWhileTheyAnswerSlowly` showed.

**Cost.** Beside other transfers on such a link, a dead replica delays a fetch for 4 s instead of 2.

**Without a node cache** the same test failed in 8 of 8 runs. A reply of 1 MiB arrived in parts about a second apart. The leader's answers waited behind it, and the handshake of the control connection never ended, so the client saw no progress.
Such parts now count as answers, and that connection is replaced after 4 s of silence instead of 2.

**Open.** Without a node cache, 4 of 16 runs still fail. In the two that were traced, the other readers' packets of 64 KiB kept the link's buffer full, and one connection got nothing for 4 s.

At 37.5 kB/s and for 40 s, a read failed in all 4 runs without a node cache, and in 1 of 4 with one. Those volumes had a ttl of 1 s, and none was deleted.

**Tests.** `NodeCaches.FetchEachChunkAboutOnceOverAFullLink`, `SlowLinks.CarryAReplyThatHoldsUpAllAnswersForLongerThanATimeout` and `test_reads_of_a_sealed_volume_survive_a_slow_link`.
