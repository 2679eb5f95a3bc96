# Leaders stepped down just before their answers arrived

**Found by** the project's simulator. All figures are simulated.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A sudden cap caused an election in 1 of 360 runs of `CappedLink` (case 3, seed 3022) | The leader's link was lossy, but did not yet count as saturated. It stepped down after 1.5 s without answers, which came 60 ms later. Its followers waited another 1.9 s | Such a leader still gives up its claims after 1.5 s, but keeps its term for 3 s more, [like a saturated one](sudden-cap.md#a-leader-that-keeps-its-term-but-not-its-claims) | `DelayedLeader.*` |
| With clock rates 20% off, a cut of the path to a proxy caused an election in 2 of 1,500 seeds | The link probes the direct path once a ping is late, but it sent one only in every second scan. The direct path answered 1 ms after the leader had stepped down | A link with a proxy is pinged in every scan. None of 6,000 runs with rates 20 to 40% off had an election | `OneWayCuts.CauseNoElectionWithAFastClockOnTheLeader` |

**Cost.** A link with a proxy carries up to two more pings each second.

**R7.** With both fixes and those of [a series of faults](series-of-faults.md), the six cases of `CappedLink` passed on the 60 new seeds 4001 to 4060, and case 3 on 200 more. They dropped 3,294 packets on average, against 3,212 on 60 other seeds before.
No seed is known to fail, so seed 245, which had passed by chance, must now pass. One run had seemed to fail because the test subtracted a handover that had started no term.

## Two scenarios that fail with other seed offsets

Both are limits of speed, and were left as they are.

| Scenario | Failed | Cause |
|---|---|---|
| `SaturatedLink.SlowsDownWrites/1` | 1 of 20 offsets, with 33.1 s instead of at most 32 | The saturated leader handed its volumes to a node with an equally slow link after 4.7 s. The writes that waited at it were sent again, which the test's margin does not count |
| `LogRetention.CommitsWhileFullNodesKeepEntriesForEachOther` | 3 of 40 offsets, with one copy pass | In the traced run, a follower's answers waited behind payloads on the slow reverse path, and it stored only an entry every 0.5 to 1 s. We infer that its leader's window took that delay for its own queue. The leader's writes wait for at most 2 s, so it dropped the entries, as designed |
