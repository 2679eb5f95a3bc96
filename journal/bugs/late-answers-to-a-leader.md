# Leaders stepped down just before their answers arrived

**Found by** the project's simulator. All figures are simulated.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A sudden cap caused an election in 1 of 360 runs of `CappedLink` (case 3, seed 3022) | The leader's link was lossy, but did not yet count as saturated. It stepped down after 1.5 s without answers, which came 60 ms later. Its followers waited another 1.9 s | Such a leader still gives up its claims after 1.5 s, but keeps its term for 3 s more, [like a saturated one](sudden-cap.md#a-leader-that-keeps-its-term-but-not-its-claims) | `DelayedLeader.*` |
| With clock rates 20% off, a cut of the path to a proxy caused an election in 2 of 1,500 seeds | The link probes the direct path once a ping is late, but it sent one only in every second scan. The direct path answered 1 ms after the leader had stepped down | A link with a proxy is pinged in every scan. None of 6,000 runs with rates 20 to 40% off had an election | `OneWayCuts.CauseNoElectionWithAFastClockOnTheLeader` |

**Cost.** A link with a proxy carries up to two more pings each second.
