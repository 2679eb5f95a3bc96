# A monitor reported a new cluster as lost

An independent tester restarted all anchors and ran `cluster init`. A monitor that had kept running answered `/readyz` with `lost` without end, so no node got jobs.

**Cause.** A client keeps the cluster id of its first view, which is right for a mount. The monitor kept one client.

**Fix.** After a failed poll it also polls with a new client, and keeps that one if it succeeds. The old one stays otherwise, since it knows more addresses than the seeds.

**Test.** `test_monitor_follows_its_seeds_into_a_new_cluster`.

**Cost.** While the root group is down, every other poll is the new client's.
