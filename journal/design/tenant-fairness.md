# Fairness between tenants

[Gateways](gateway.md#tenants) supersedes the rate limit, and [floods of writes](#floods-of-writes) has the latest figures of the flood.

The target: a tenant that floods creations and writes at most doubles the 99th percentile of another tenant's job starts, and 10,000 tenants and 100,000 keys do not
slow a start. Unless a row says otherwise, the figures are from one shared VM with 32 cores, whose load average from other work is given.

## The root's queue

Turns between tenants were not enough. `bench/tenants.py flood` on five local nodes, with two clients that each keep 256 creations open and two that each keep 32 writes of 256 KiB open:

| Design | Load average | Start without the flood: p50, p99 (ms) | With it | Creations/s |
|---|---|---|---|---|
| Turns and equal windows | 23 to 38 | 34, 60 and 27, 45 | 107, 181 and 110, 169 | 6,700 and 6,500 |
| Also 2,000 requests/s for each tenant | 67 to 163 | 91, 429 and 60, 536 | 134, 730 and 125, 699 | 1,050 and 1,070 |
| The same, only creations | 72 to 82 | 77, 157 | 92, 146 | 1,010 |
| The same, only writes | 72 to 82 | 81, 143 | 129, 223 | |

A start has many sequential round trips, and each presumably waits for one iteration of an event loop that the flood has filled; no profile confirms that. A small window for each tenant would
shorten the iterations too, but 8 requests at a round trip of 50 ms allow only 20 creations a second. A rate does not depend on the round trip. It applies only to clusters with a second tenant.

The other load inflates the baseline of the last three rows, so their ratios are optimistic. Writes within a machine have no such limit, and probably exceed the target on a quiet machine. The next step is a limit on
each tenant's uncommitted bytes in `WriteAdmission`, near the product of its rate and its shortest commit time.

## Floods of writes

With 8 clients of each kind on five nodes and 8 reserved cores, creations alone raised the p99 from 42 to 45 ms. The writes were the cause: 64 MiB of them were open, and the leaders admitted all.
One run for each row, of 100 or 150 starts, on a busy machine:

| Limit on a node's uncommitted writes | Start without the flood: p99, ms | With it: p50, p99 | The flood's MiB/s |
|---|---|---|---|
| What commits in 250 ms | 45 | 87, 157 | 1,709 |
| Fixed at 2 MiB | 46 | 62, 82 | 1,606 |
| Fixed at 512 KiB | 45 | 46, 75 | 1,504 |
| Fixed at one write | 48 | 45, 60 | 1,382 |
| For each tenant, what commits in twice the path's time and 0.5 ms; two rounds | 47; 54 | 50, 71; 75, 159 | 1,644; 1,530 |

A fixed limit would cap a long path. `QueueLimit` keeps the last design, with 1.5 times the path's time and 0.25 ms. It applies only while a node has had requests of two tenants within a minute.
It costs a burst a few round trips to grow from 512 KiB, and a modelled path of 50 ms a tenth of its throughput.

With that, 8 and 8 clients on five nodes, and about 200 starts in each half of a run:

| Machine | Start without the flood: p99, ms | With it | Ratio |
|---|---|---|---|
| 32 EPYC cores, otherwise idle; the flood had 1,219 to 1,391 creations/s and 1,105 to 1,463 MiB/s | 48.4; 42.7; 52.4 | 67.8; 61.0; 82.3 | **1.40; 1.43; 1.57** |
| 8 reserved cores of a busy machine, which the flood's 16 processes saturate; 150 starts | 160; 68 | 361; 135 | 2.26; 2.00 |

So the target holds unless the flood also takes the CPUs of the jobs.

## Links

`FairQueue` has a level of tenants between the classes and the flows, and a budget divides its grants by tenant. Multiplying each flow's tag by the number of its tenant's flows was rejected without a run: those flows
would all become due together, and the other tenant would wait for the whole burst.

Simulated, with 15 volumes of one tenant and 1 of another on a leader with 200 Mbit/s, the part that the single volume gets:

| Open writes for each volume | Bottleneck | Turns by volume | By tenant |
|---|---|---|---|
| 8 | Downlink | 5% | 25% |
| 8 | Uplink | 5% | 21% |
| 32 | Downlink | 6% | 40% |
| 32 | Uplink | 5% | 10% |

It is not half. Without the throttle for a lagging follower, the last two rows gave 49% and 22%. The rest is probably that turns are taken within each connection, while one volume commits through one of the leader's two.

## Scale

`bench/catalog_probe` runs the root's catalog alone, on 800 nodes without replicas. The CPU time of one job that restores, evicts and publishes a key, in three alternating rounds:

| Tenants | Keys | Job (µs) | The tenants' part of `status` (µs) |
|---|---|---|---|
| 1 | 10 | 24, 26, 27 | 1.4 |
| 10,000 | 100,000 | 79, 92, 102 | 2.9 to 5.1 |
| 1 | 100,000 | 58, 79, 73 | 1.1 to 1.8 |

That adds under 0.1 ms to a start of tens of milliseconds. The probe does not cover eviction in a full fleet. `bench/tenants.py scale` does the same with real clusters, and has not been run yet.
