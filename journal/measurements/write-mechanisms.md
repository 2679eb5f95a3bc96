# Which optimizations of a write gain on separate machines

**Problem.** The standby, the relay, payload staging and retained receive buffers were each justified on loopback. Together they
were a large part of `Leader` and of the transport. Each should stay only if it gains on separate machines. A broken path needs none of them, since
[proxies](../design/broken-paths.md) handle it.

**Method.** Two sets of three VMs with 4 EPYC cores (family 26), with TLS. The writer was on the leader's machine. A round trip took 1.5 to 2.5 ms; set A
carried about 150 MB/s, and set B 35 to 55. An environment variable switched off one mechanism in a build of `0d22b1a`, and the variants ran in random order. A cell is
the median for A, and for B. Single runs vary by a third and more.

| Four runs of 2 s | All | No standby, and so no relay |
|---|---|---|
| 4 KiB at 500 writes/s on 32 volumes: CPU of the daemons per write, µs | 335; 386 | **514; 485** |
| 4 KiB at depth 1: the same | 484; 475 | **618; 588** |
| Its p50, ms | 1.97; 2.00 | 1.66; 2.07 |

| Twenty runs of 1 s | All | No relay | No staging | No retained buffers |
|---|---|---|---|---|
| 1 MiB, depth 1: p50, ms | 8.2; 28.2 | 8.5; 31.2 | 8.1; 24.9 | 8.2; 29.4 |
| 1 MiB, depth 8: per second | 149; 34 | 158; 36 | 153; 38 | 144; 32 |
| 4 KiB, depth 256: thousand/s | 37.5; 10.1 | **35.2; 8.3** | 37.7; 12.8 | 38.3; 10.0 |
| Its p99, ms | 14.0; 72 | 14.1; **105** | 13.5; 56 | 13.7; 62 |

Staging and retained buffers do not act on 4 KiB writes, so those cells show the noise between clusters, which in B is as large as the relay's gain.

| Mechanism | Decision |
|---|---|
| Standby | Kept. It saves a fifth to a third of the CPU time at the rate that a node has |
| Relay | Kept, on weak evidence: 7 and 21% more small writes here, 0 and 24% in four earlier runs, and no gain at 1 MiB. On loopback one volume does 1,757 writes of 1 MiB per second with it, and 1,237 without |
| Staging | No gain here: it hides about 150 µs, and these links need 7 ms and more for 1 MiB. **Kept against the rule**, because without it loopback is slower than version 0.1.0 ([fourth round](write-throughput.md#fourth-round)), and three replacements did not recover that |
| Retained buffers | No gain here. Removed in `a56f4bf` |

## The parts of `Leader`

`Leader` was one class in five files, which all changed one `Progress` of 26 fields. Since `0eed8c6`, `Progress` has the 8 fields that responses
show. `Replicator` owns it, with a `LagThrottle` and a `RelayRoute`. `StandbySelector`, `FollowerReads` and `LeadershipTransfer` own their state, and get the `RaftState` only as a constant,
or not at all. Each message type has a body record of its own, with the same bytes as before.

The simulator's clock advances with each reading, so its fingerprints could not show that nothing else had changed. The split shifted one seed of
`CappedLink` into the failure that [flow control](../design/flow-control.md) then still had on two seeds of five.
