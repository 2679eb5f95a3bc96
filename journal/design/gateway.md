# Gateways, and what a job costs the root leader

[Relays](session-relays.md) supersedes the CPU figures, [dormant groups](dormant-groups.md) those of many keys, and [fairness](tenant-fairness.md#floods-of-writes) those of the flood.

**Problem.** Each job made its own TLS connection to the root leader, and cost it about 30 messages. The target is 2,000 jobs per second on a quarter of a core,
90% of the throughput at twice the capacity, and no failed job in a burst of 40,000. [The design](../../docs/design/gateway.md) has the protocol. **The CPU target is missed.**

Real figures are from `bench/job_starts.py` on 8 reserved cores of a 32-core EPYC virtual machine whose other cores were busy. They are scaled down, and include the leader's polling and the kernel's delivery of its packets.

| 60 nodes, 600 jobs/s, alternating | Leader's CPU per job, µs | Start, p99, ms |
|---|---|---|
| Nodes of 7790a60, whose leader is saturated | 1,462; 1,648; 1,468 | 532; 1,209; 413 |
| Gateways and a busy leader's batching | 539; 533; 501 | 20; 49; 17 |

| Step, single runs on 100 nodes | Jobs/s | µs per job |
|---|---|---|
| Gateways alone. The leader spins between its wake-ups | 600; 1,000 | 1,210 to 1,290; 830 to 850 |
| Also input every 3 ms, routine reports with heartbeats, and deferred deletions; measured only together | 800 | 410 to 490 |
| Also hash tables for volumes and attempts, and one release for three replicas; under a heavier profiler | 800 | 510, so no gain is shown |

The remaining profile is flat. `sendmsg` takes 36% of the leader's time, of which 85% is routing, the receiver's TCP and its wake-up, which separate machines would pay themselves.
The controller's logic takes 29%, and reading 19%. Five packets in each direction remain for a job. With 2 jobs per second and node, a session has nothing to batch across jobs.
Fewer packets need a relay for each cell, or placement by cells. Neither is built, nor are clones without a group.

## Overload, simulated

| Scenario of `job_burst_test.cc` | Result |
|---|---|
| A leader with a thirtieth of a core, offered 300 and 600 jobs/s | Serves 158 and 161. Without gateways it serves 44 of 150 |
| 40,000 jobs at once on 1,000 nodes: no fault, a killed anchor, a paused leader | No failed job. The last starts after 11.2, 13.4 and 15.1 s |
| 200 jobs/s on 1,000 nodes, with a killed anchor or a paused leader | The longest start takes 0.2 and 1.3 s |

## What failed first

- A job's only request passed the leader's window, as on a direct connection. With gateways that was every request, so 1,024 were in progress, reports waited for 0.8 s, and healthy nodes became suspect.
  Forwarded requests now obey the window, which shrinks while input is unread, and no node is late in a creation meanwhile.
- With the oldest call first, all creations of a burst preceded its deletions and publications. Twice the load then gave 87% of the throughput.
- With 16,384 deleted records, 1,309 retries of the burst of 40,000 got `unknown_outcome` after a pause. Starting retries first did not suffice at a smaller scale, so the root now keeps 65,536.
- Placing no replica on a busy leader unbalanced a small, full fleet until creations failed. Only an overloaded leader is avoided.
- A path that drops large packets stalled a session but passed its probes, so the gateway kept its clients until they failed. It now sends them elsewhere. The session itself is replaced only after 6 s.
- Voters with a sixtieth of a core, on 40 nodes, failed jobs in failovers. That was not repeated after the fixes above.

Not built: a gateway that advances the leader's clock, which would make the fence depend on its own; and renewing deadlines in place, which needs more state than returning the attempt.

## Tenants

The limit of 2,000 requests per second applied once any tenant existed. It now needs another tenant's request within 10 minutes, and grows to 6,000 at 250 nodes. Only the lower bound is measured.
`bench/tenants.py flood` on five nodes and the same 8 cores, with 150 starts in each round:

| Flood | Start without it: p99, ms | With it |
|---|---|---|
| 2 clients that create and 2 that write 1.7 to 2.1 GiB/s | 43.5; 40.4; 40.9 | 67.7; 59.3; 65.2 |
| Only the creations; only the writes | 42.7; 49.4 | 42.2; 88.2 |
| 8 and 8 clients | 55.5; 56.5 | 111.7; 145.7 |

The last row misses the factor of two. Its 16 processes also compete with the jobs for the cores. Local writes still have no limit for each tenant.

`bench/tenants.py scale` with 10,000 tenants and one key each, on five nodes and the same 8 cores, in three rounds of 100 alternating starts:

| Cluster | p50, ms | p99, ms |
|---|---|---|
| Empty | 25.6; 26.9; 28.0 | 34.8; 36.6; 35.1 |
| Full | 30.5; 29.8; 30.2 | 77.1; 76.0; 88.8 |

So the start is slower. Each node has 6,000 replicas there, against 113 in the design fleet, and scans all of them every 200 ms. That is the likely cause, but no profile confirms it. 100,000 keys were not run.
