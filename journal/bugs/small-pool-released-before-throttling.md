# A small, full node released entries before its leaders slowed down

**Found by** running the simulator's scenarios with other cluster seeds. `LogRetention.CommitsWhileFullNodesKeepEntriesForEachOther` had a copy pass on 4 of 16. No write failed.

**Cause.** Leaders wait once the logs fill three quarters of their pool, which is to leave a quarter to followers. But logs release everything below 7.5 MiB of free pages, and a quarter of the smallest pool is only 4 MiB.
A trace showed each release at 3,584 log pages and 1,689 free ones, so the followers' entries had crossed that limit.

**Fix.** Leaders also wait while less than a quarter of the pool is free above that limit. For a pool of 4 GiB that changes almost nothing.

**Result.** 3 of 64 seeds still have a copy pass. In two, the leader's own log had grown past the throttle, which only writes that have [waited for 2 s](../design/log-retention.md) can do. In the third, followers took more than their quarter.
Both are the intended price of never failing a write, so the test's zero holds for its own seed and is no promise.

`SessionsOfANewLeader.KeepTheOrphanOfAPausedReader/2`, which had also failed on other seeds, passed on all of 201. Its reader used to resume 4 s after a change of variable length, and so sometimes after its session's timeout.
