# A paused anchor rolled back to a daemon that refused its marked segment

**Found by** reading the code behind an [open lead](leads-of-the-root.md), a second upgrade within 10 s of a finalization. Eight earlier runs had no pause, and showed nothing.

**Symptom.** The anchors were paused for 9 s after an upgrade from 0.4.0, while their daemons ran. The cluster was finalized, and a second upgrade failed at once.
The first node's anchor then restarted the daemon of 0.4.0 without end. Its replicas stayed intact, but the node was down. A crash of the new daemon would have done the same.

**Cause.** The anchor keeps the previous binary until it has seen 10 s of progress, and counts at most 2 s of its own pause. The daemon marked its segment after 13 s of its own time.

**Fix.** The daemon counts only the steps in which the anchor has read all its messages (`SIOCOUTQ` on their channel). That needs nothing of the anchor, so it also protects those that already run.

**Cost.** A finalization waits for a paused anchor.

**Test.** `test_failed_upgrade_after_a_finalization_returns_to_the_new_daemon`, which fails without the fix.
