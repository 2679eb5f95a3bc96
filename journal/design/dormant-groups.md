# Dormant groups

**Problem.** A node with 113 idle replicas took more than the target of 0.5% of a core, and a node with 6,000 cache versions doubled the p99 of a job's start. Each replica sent heartbeats four times a second, and was compared
with its last report five times a second. [The design](../../docs/design/dormant-groups.md) has the protocol. It supersedes the idle figures of [the fleet's CPU time](../measurements/fleet-cpu.md).

`bench/idle_nodes.py` gives each node 114 replicas, with TLS between the nodes. A sender also pays for the kernel's delivery of its packets. Each figure is one run.

| Share of a core, % (wake-ups/s) | Idle | With 38 write attachments |
|---|---|---|
| **66 nodes on an otherwise idle machine with 32 EPYC cores:** `edc7ec71` | 0.99 (67) | 1.98 (190) |
| Dormant groups | **0.35** (39) | 2.00 (187) |
| **33 nodes on 8 reserved cores of a busy machine:** `edc7ec71` | 0.83 (58) | 1.62 (152) |
| Node heartbeats every 250 ms, which count as those of each group | 0.68; 0.65 (54) | 1.88; 1.54 (152) |
| Node heartbeats every second, and fresh timers when a group wakes | 0.33 (34) | 1.79 (150) |

The first design kept every timeout as it was, but also the packets to 32 peers, which are half of the cost. The second is simpler too, since it needs no time of the last contact. It costs time only where nobody waits: without a client, a dormant group
replaces a silent leader after about 4 s instead of 1.5 s. With one, it takes under 2 s.

Longer heartbeat intervals for each idle group were rejected without a run. The ticks of 12,500 replicas would remain, and a link expects an answer within a second of each frame.
Stopping all heartbeats would leave a dormant group without a leader after a silent failure, and the root could not replace its replica.

A volume with a ttl stays awake, because its retirement counts the time without contact between the members.

## With attachments: missed

An attached group is awake, so dormancy gains nothing there. The target of 1% is missed by a factor of two. The attachments add 90 to 120 wake-ups per second: each of 30 renewals wakes its leader twice and one follower once.
That is a count, and no profile. Sending a renewal's round with the next heartbeats would remove two of the three. It was not tried, because it delays each renewal by up to 275 ms, which changes the margins of fencing and starts the client's probes.

## 100,000 keys

`bench/tenants.py scale` with 10,000 tenants of 10 keys on 24 nodes, so 12,500 replicas on each, on 8 reserved cores of a busy machine. Two rounds of 150 alternating starts:

| Cluster | p50, ms | p99, ms |
|---|---|---|
| Empty | 33.0; 33.5 | 114.6; 50.1 |
| Full | 32.9; 33.8 | 94.8; 51.4 |

On an otherwise idle machine with 32 EPYC cores, two rounds of 200 starts had a p99 of 30.9 and 32.7 ms when empty, and **31.2 and 32.1 ms** when full.
Both clusters share the cores, and the rounds ended before the first refreshes. Before dormancy, 10,000 keys on five nodes raised the p99 from 35 to between 76 and 89 ms.
