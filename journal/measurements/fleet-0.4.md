# C6 with version 0.4.0

## Question

Does C6 pass on separate machines? Renewal rounds, gateways, session relays, dormant groups, I/O threads and node caches have run only on one machine and in the simulator.
One machine cannot answer it: its 32 cores carry a sixth of the writes, and its links lose no packet unless a test drops it. [The last run](separate-machines.md#c6-whole-jobs-through-every-fault) was of 0.2.0, and failed.

Ten machines come first, because they have shown most faults of the earlier runs at a tenth of the cost. Only 100 have the root's real load.

The machines have 4 cores and 16 GiB. Their network is a tunnel whose processes take about 1.2 of those cores at this load. The median machine is 80 to 90% busy, and loses 0.3 to 0.5 cores to its host.
Single machines lose 2 or 3 cores for a minute or more. [Fleet runs](../../docs/fleet-runs.md) describes the load and the phases.

## Two runs without the new features, by mistake

Both runs of `8c5b0e83` began with 0.3.0 and upgraded under load. **`bench/fleet.py` did not finalize the upgrade, so they had feature level 2: no renewal rounds, gateways or node caches.**
The ten machines could have shown that, but the publication of their cache had failed for lack of space, and we looked no further. That cost about 125 core-hours, and the time in which a second run could have tested a fix.
The script now finalizes, and its report fails if no node has used its cache. The runs still show what a fleet does between its upgrade and the finalization.

**Ten machines**, with every fault but the root's cap and with 200 starts per second, had no failed operation, job or forbidden election. The history of 298,053 operations broke no rule about data. It had 9 takeovers
of 10.1 to 11.7 s and 3 writes of up to 11.9 s.

**100 machines**, with 1,000 nodes and 30,000 attachments. Two machines had not finished their final reads when we stopped, so the table lacks them.

| Phase | Writes/s | Write p50, p99, ms | Elections by timeout without a failed replica | Whole jobs; failed | Their p50, p99, s | Short and driver jobs; failed |
|---|---|---|---|---|---|---|
| Upgrade from 0.3.0, in 102 s | 239,700 | 28, 169 | 0 | 348; 0 | 32, 98 | |
| 30 daemons pause | 238,400 | 23, 89 | 0 | 166; **1** | 30, 145 | |
| A cut pair | 252,200 | 21, 69 | 0 | 147; 0 | 30, 79 | |
| 300 jobs read a cache | 254,700 | 22, 76 | 0 | 172; 0 | 31, 89 | |
| 200 starts per second | 251,500 | 21, 70 | 0 | 133; 0 | 33, 89 | 2,352; 0 |
| The same, and the root leader pauses | 234,500 | 21, 72 | 0 | 149; 0 | 33, 89 | 4,312; 0 |
| The same, and it is killed; the 25 s after that | 231,000 | 23, 116 | **7** | 288; **2** | 36, 94 | 2,940; 0 |
| An upgrade beside a capped link | 225,900 | 36, 700 | **98** | 261; **1** | 35, 94 | |
| 2,000 starts per second, and the 20 s after that | 224,000 | 45, 2,164 | **544** | 299; **103** | 63, 184 | 39,000; **38,929** |
| The root leader's link is capped | 249,000 | 27, 520 | **24** | 213; **65** | 41, 150 | |
| A lost machine | 248,700 | 24, 143 | 0 | 215; 0 | 29, 120 | |

- **200 starts per second failed no job**, also through both faults of the root leader. 0.2.0 had failed 85% of them. A start took 1.2 s at p50, and up to 46 s during the pause.
- **2,000 starts per second overloaded the three seeds.** Without gateways each job connects to them. Their machines reached 85,000 to 92,000 packets per second, where the tunnel ends, and over 600 attachments of their own clients expired.
  The root answered again 24 s after the load had ended.
- **The cache took 188 s at p50**, because its three replicas served all 300 jobs, at up to 187 MB/s from one machine.
- The four failed jobs before the overload ran on two machines that lost 1.6 to 2.4 cores to their hosts. Until then the load had errors on 14 machines. Most of those volumes had their leader or their client on a machine that lacked CPU time, or on the capped one.
  Two machines' errors began under 0.3.0, before the upgrade.
- The report called 98 transfers of leadership forbidden. They were the root leader's deliberate handovers of its own node's volumes, which the report now counts separately.
- The history of 528,644 operations broke no rule about data. It had 38 late takeovers, 87 operations of over 10 s and 18 errors.

A first start of this run was discarded: one machine did not accept its files for two minutes, so the common start time had passed.

## The run at feature level 3

**C6 is missed.** These are the figures of a run of `f5f35a7a`, on the same 100 machines. It began with 0.4.0, so its upgrades replaced the daemons with the same binary.
It ended after the source was frozen, so **none of its failures is fixed**. It also lacks the later changes to saturated leaders and proxied links. The run took about 110 core-hours.

```sh
sudo bench/fleet.py run --hosts "$hosts" --host-index "$index" --secret-file secret --start-at "$start" --output "$output" --linger 100 \
  --plan start:20,fill:60,attach:60,steady:20,upgrade:100,pause:22,cut:15,cache:30,starts:12,starts+pause-root:22,starts+kill-root:15,steady:25,upgrade+cap:70,steady:25,starts+peak-starts:20,steady:25,cap-root:45,steady:20,lose:40
```

| Phase | Writes per second | Their p99, ms | Whole jobs; failed | Their p50, p99, s | Other results |
|---|---|---|---|---|---|
| No fault | 235,700 | 160 | 141; 0 | 36, 123 | **27 attachments** whose leader lacks CPU time fail before or after this phase |
| An upgrade of all daemons in 99 s, **shortened** from ten minutes | 249,900 | 103 | 369; 0 | 33, 105 | One election, of a volume that is being deleted |
| 30 daemons pause for 12 s | 234,400 | 84 | 159; 0 | 31, 94 | **Two attachments** expire. A second replica of each lacks CPU time |
| A pair of machines is cut | 237,200 | 80 | 136; 0 | 33, 152 | No election |
| 300 jobs read one cache, **scaled down** to 96 MiB | 225,800 | 211 | 177; 0 | 33, 152 | They take 48 s at p50 and 106 s at p99. In the first 27 s, the busiest node sends 1.17 times the cache's size |
| 200 jobs start per second | 239,400 | 898 | 133; 0 | 35, 152 | A start takes 0.31 s at p50 and 9.0 s at p99 |
| The same, and the root leader pauses | 239,800 | 189 | 153; 0 | 36, 152 | 0.43 s and 6.4 s. **Nine attachments** whose leader lacks CPU time fail from here on |
| The same, and it is killed | 231,400 | 371 | 127; 0 | 35, 152 | 0.40 s and 2.2 s |
| An upgrade while one link is capped to a quarter of its load | 261,700 | 73 | 324; 0 | 29, 124 | No election or rebuild |
| 2,000 jobs start per second for 20 s | 244,700 | 56 | 154; 0 | 31, 53 | None fails, but the root **starts only about 1,350 per second**. A start takes 5.7 s at p50, and 9.9 s at most |
| The root leader's link is capped to a quarter | 233,600 | 51 | 193; **12** | 32, 113 | No election, and no further attachment fails |
| A machine is lost | 234,100 | 66 | 212; 0 | 30, 77 | The root starts 1,009 rebuilds. **Eight attachments** fail, each with a replica that lacks CPU time |

The p99 of the writes is the median over all machines and seconds. A machine that lacks CPU time queues its own writes for up to 161 s, and a rate above 250,000 includes such a backlog.
Nine tenths of the 2,000 starts are the calls of `ramvol run` without its process and mount.

Five machines recorded [one history](../../docs/history-checker.md#on-separate-machines) of 693,764 operations. **It violates no rule about data or errors.** It has 21 late takeovers, and 25 operations of over 10 s.

| The same plan, one run each | Level 2 | Level 3 |
|---|---|---|
| Jobs that failed at 2,000 starts per second | 38,929 of 39,000 | 0 of 39,175 |
| Elections during the upgrade beside a capped link | 98 | 0 |
| Machines whose load had an error, without the lost one | 53 | 6 |
| The median job that reads the cache | 188 s | 48 s |

The hosts withheld less CPU time during the capped upgrade and the 2,000 starts of the second run: at most 0.7 cores of any machine, against 1.5 to 2.2. So those two rows also had easier machines.

| Failure | Evidence | Cause |
|---|---|---|
| 43 attachments of four machines ended | Their leaders were on three machines that had lost 1.5 to 2.3 cores, and sent 3 to 5 MB/s instead of 33. No leader changed in the five groups whose logs we read | Such a leader still sends its heartbeats, so no follower campaigns. It hands over only if a write waits on its own node, and these writes and renewals probably waited on the way to it. **Not reproduced** |
| Three attachments expired, in the pause and after the loss | One replica was paused or lost. In the two groups whose logs we read, a second one was on such a machine, and finished a copy pass only 29 and 32 s after the election | No majority was usable in time. We did not find out why the copy log did not supply one |
| 12 whole jobs failed with `no_quorum`, 10 to 27 s into the cap of the root leader's link | The root kept its leader, whose machine dropped 70,000 packets. Eleven had not yet verified their artifact, and one was deleting its volume | A request to the root had no answer within its 8 s. The root leader does not hand over its own group on a capped link. **The error is also misleading**: it says that none of 22 nodes answered, and only the leader's machine was slow |
| One election during the upgrade | It came 0.15 s before the root, which had just restarted, logged that volume's deletion | Probably the leader's replica was deleted first. No client was affected |
| The root started about 1,350 of 2,000 jobs per second: 39,175 within 29 s | Its daemon used 0.55 cores on a machine that was 90% busy and also carried its share of the load | Not profiled |
| 21 late takeovers, and 25 operations of up to 56 s, in the history | The slowest takeover without a node fault took 11.1 s. All volumes of the history start with their leaders on the machine whose link is capped | Not traced one by one |
| Four of the five recorders stopped a client's loop | A client that had started up to 40 s before the cap did not exit within 30 s | The later phases have fewer clients in the history |

**The cache's figure is incomplete.** The script read the counters after 27 s, when only 9 of 294 jobs had ended and all nodes together had sent 60 times the cache's size, of at least 97. So it does not show that no node sends more than three times the size.
The report now says how many jobs had ended, and the default phase lasts 120 s. Every job of a machine uses the node on the seeds' port, so only 100 of the 1,000 nodes had a client. We did not find out why the jobs took 48 s.

Two machines, which had lost 18 and 31% of their CPU time on average, were still reading their volumes back when we stopped. Their jobs and errors are unknown.

## A machine that lacks CPU time

A machine that loses half of its cores loses far more than half of its writes. In the run on ten machines, one fell from 2,700 operations per second to between 120 and 700, while its packets *rose* from 30,000 to between 34,000 and 53,000 per second.
So small packets had replaced the payloads. The likely senders are the probes of 300 stalled attachments, the duplicates on control connections and the status frames of small budgets. **We did not capture the packets, and changed nothing.**
Those mechanisms keep attachments alive on a slow link, where a packet costs its bytes. In this tunnel a packet costs CPU time, whatever its size.

On one machine, we let the daemons and the load of one of five namespaces run for 8 ms of every 308, for 40 s at feature level 3. Its operations took up to 38 s, and 47 volumes changed their leader. None failed.
An upgrade at 300 starts per second, on CPUs that were 100% busy, failed no job either, but took 38 s instead of 17.

## Late takeovers

On five namespaces, three takeovers took 10.6 to 11.0 s. Each successor had its attachment after 8.9 to 9.3 s, and its first write then waited 1.77 s for a reader with a lease that had just been paused or ended.
The grant moves the leadership to the successor's machine, and a new leader waits for each logged holder from its own start. That is the [known issue](../../docs/known-issues.md) of a takeover behind a reader. The history checker names it only for readers with a mount.
