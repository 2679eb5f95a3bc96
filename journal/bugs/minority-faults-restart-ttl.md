# Two separate faults of single replicas restarted a ttl

**Found by** an independent, model-run test of jobs.

**Symptom.** One follower was paused for 6 s, and 4 s later the other for 2 s. The `--rm` volumes of killed jobs then stayed for 46 s instead of 30 s.

**Cause.** A replica that was without a quorum for over 4 s records a [gap in time](outage-ends-ttl.md), and the leader restarts the ttl unless a responsive quorum has none. Nothing but a restart ended a gap.
So the first follower's gap, which the other two had already contradicted, counted again as soon as one of those was silent.

**Fix.** A leader that sees a gap requests a read round. Once a quorum has answered it without a gap, the leader clears its own, and for a second marks its appends to each follower that still reports one.
That follower clears a gap that is older than the append. This applies from feature level 3 on, since a follower of 0.3.0 would cause a round at every heartbeat.

**Options.** Remembering the contradiction only in the leader fails when the second fault is the leader's. Clearing without a round is wrong: a leader that resumes from a pause of all three nodes still has responses without a gap, from before that pause.

**Limit.** Faults that are less than about a second apart count as one outage.

**Test.** `TtlAfterMinorityFaults.EndsOnTime`, for all six pairs of nodes.
