# A node with 5% of a CPU kept its leaderships

The rule below was replaced by [a comparison of delays](../design/slow-nodes.md).

**Found by** a run on 100 machines, and reproduced by an independent tester on one: a daemon with 4,000 replicas is stopped for 92 to 95 ms of each 100 ms, while 16 workers run jobs.

**Symptom.** Jobs failed with `no_quorum` although each volume had two healthy replicas.

**Cause.** The daemon's heartbeats still arrived within the election timeout, so no follower campaigned. A leader handed over only after packet losses or a crash loop. A new volume could also start with that node as its leader.

**Fix.** Each daemon sums the delays of its ticks. At 2 s it transfers each volume that it leads to a follower whose own sum is at most 0.5 s, which followers report in a flag that release 0.4.0 ignores. That includes new volumes.
A writer on a slow node's machine no longer moves the leadership there.

| Decision | Reason |
|---|---|
| The delay of ticks, not the process's CPU time | It also shows a hypervisor's steal time and an overloaded event loop, and the simulator can produce it |
| A delay counts for at most 500 ms | One pause of any length is no reason to hand over afterwards |
| Followers report their own state | Otherwise equally overloaded nodes would exchange their leaderships |
| The successor does not hand over for 30 s | The load may move with the leadership |
| The root group is excluded | Its leader's load always moves with it, and a failover adds to that load |

The root group still places replicas on such a node, and the node still ticks all its replicas at once.

**Tests.** The three scenarios of `StarvedNode`. The two that need the fix failed without it. In the tester's set-up on a busy machine, 4 of 333 jobs failed before the fix, and none of 1,311 in three runs with it.
The slowest job of those runs still took 9, 17 and 20 s, against 24 s before. Where that time goes was not traced.

**Cost.** One election for each volume that a starved node leads.
