# One cell on separate machines

## Question

Does one cell carry Foxtail's mix with TLS, which is 313 writes of 4 KiB to 1 MiB per second and node, and reads? If not, which share of it do the links carry?
And does it rebuild each survivor's true share of a lost node, 7 GB in volumes of 2 GB, under that load and with nearly full survivors?

One machine cannot answer that. Its links are memory copies, so neither the flow control nor the window of the copies ever waits, and its nodes compete for the same cores and RAM.
Four machines are the fewest on which a lost replica has a target. Plain TCP on the same links, in the same run, is the limit.

## Set-up

Each virtual machine has 8 EPYC cores, of family 26 in the first runs, 32 GiB and one node with a segment of 29 GiB. The network is a tunnel on the same cores, with BBR and packets of 60,000 bytes.
Its speed changes by the minute, and the hosts take up to 3.8 of a machine's 8 cores. The clients run on the nodes' machines, so **their reads send no data over the links**, only confirmations.

**A survivor that is 85% full needs 47 GB to take 7 GB more**, and no machine has that. So in the runs with the true share the survivors pass through 85%, from 72 to 96%. The fourteen volumes also concentrate the load:
each gets eight times the writes of a mean volume of the fleet, and eleven of them are rebuilt.

## The mix

Every machine ran this at the same time, at `7d76cff1`, once. Plain TCP from all to all had just carried 144, 267, 219 and 149 MB/s out of the four machines, with round trips of 1.3 to 5.8 ms.

```sh
ramvol scenario peak --volumes 38 --volume-size 4MiB --working-set 0 --near $HOST --size mix --zipf 0 --hot-readers 0 --threads 2 \
  --job-rate 0 --reads-per-write 2 --write-rate 78 --duration 8s --ramp 156,235,313,400 --step 8s --start-at $START
```

| Share of Foxtail's rate | Completed writes/s of a node | Sent, MB/s | Write p50, ms | Write p99, ms | Cores of a daemon |
|---|---|---|---|---|---|
| 25% | 71 to 81 | 25 to 36 | 9 to 19 | 45 to 112 | 0.09 to 0.16 |
| 50% | 153 to 163 | 51 to 70 | 8 to 31 | 42 to 164 | 0.17 to 0.22 |
| 75% | 214 to 232 | 66 to 92 | 13 to 186 | 214 to 1,820 | 0.25 to 0.38 |
| **100%** | 306 to 329 | 91 to 160 | 35 to 300 | 304 to 2,617 | 0.34 to 0.46 |
| 128%, while the hosts took less CPU time | 395 to 420 | 115 to 190 | 6 to 93 | 72 to 1,233 | 0.38 to 0.45 |

The ranges are over the machines. There was no error, wrong read, expiry or election. **The cell completes the full rate, but the slower links have no reserve for it**: they received 132 to 136 MB/s, and plain TCP had given them 127 to 169.
Half of the rate is what these links carry without a standing queue. At the full rate a machine used 1.3 to 1.8 cores, of which the client took 0.2 to 0.3. Most of what ramvol did not use was the tunnel.

## The first rebuild

Three machines each offered 313 writes and 626 reads per second, and the fourth was destroyed with 22 GB on it. That is 7.3 GB for each survivor. The build was `7d76cff1`.

```sh
ramvol scenario anchor-loss --external --volumes 5 --volume-size 1908MiB --working-set 0 --near $HOST,$HOST,$HOST,$HOST,$LOST_HOST \
  --size mix --zipf 0 --hot-readers 0 --threads 2 --write-rate 313 --reads-per-write 2 --start-at $START
```

| Step | Result |
|---|---|
| Detection | The node was suspect after 3 s and dead after 20 s. All moves began within 11 ms of that |
| First passes | They ended after 85 to 141 s. The survivors received 135 to 185 MB/s, and plain TCP afterwards 180 to 186 |
| **Further passes** | Two to four for each volume, **until 338 s**. In all 46 GB were copied, at 45 MB/s per source |
| Correctness | No error, wrong read, expiry or overflow. One election, of the volume that the lost node led. The replicas were equal, and all 28 GB were read back |
| CPU | A daemon used 0.35 to 0.45 cores: half in the kernel, 12% for the cipher, and 4 to 8% for checksums. Populating new memory took 0.2 cores more |

**Our mistake:** the load was above what the fourth machine's link carried, so writes already waited 8 to 11 s before the fault. The run therefore says nothing about the ratio of the p99.

### Passes that were paced below the writes

After the first passes, the links had spare capacity, but one survivor needed 200 s more, and the clients' backlog grew again, to a p99 of 37 to 46 s. The log of a volume is kept for only 256 MiB, so a pass of over 20 s needed another.
A loaded round trip is about the `CopyWindow`'s target of 10 ms, so that window allowed one or two chunks for all four copies of a node. That is 45 MB/s, and their volumes were overwritten at 50 MB/s. From the third pass on, the leader throttles
the writer to half of the copy's rate. **So the pacing that protects foreground writes ended up throttling them.** Meanwhile `status` showed "1s left", since it counts only the first pass.

`RepeatedCopyPasses` in `copy_pipeline_test.cc` reproduces this, scaled down. The times are simulated.

| Option | Seconds to rebuild |
|---|---|
| As before | Not within 60 |
| The window serves one copy after the other | 16.9 |
| **Only a learner's first pass is paced** | 9.2 |
| Both | 8.7 |

A later pass fetches only the volume's new writes, which a voter would receive without pacing, so it now has a voter's priority. Its cost is up to 512 KiB in flight for each such copy.
We left out the fixed order: it gains 5% more, and one slow source would hold up all other copies of its target. On links of 1 GB/s a pass takes seconds, so there only a volume with over 30 MB/s of writes needs a second one.

## The second rebuilds

Three cells of four machines ran at the same time, **once each**, on processors of family 25. Their machines differ, so this is no alternating comparison. The commands were the same, with `--max-in-flight 512`, or 256 in the last cell.
"After" has both changes of the copies, which are those of `3e8cdd52`, but was built before it was rebased. Ranges are over the three clients, or the survivors.

| | Before, `7d76cff1` | After | After, 85% full |
|---|---|---|---|
| Writes/s of each client, with two reads each | 313 | 313 | 156 |
| Survivors' fill | 72 to 96% | 72 to 96% | 86 to 96% |
| Share of each survivor; volume size | 7.3 GB; 2 GB | 7.3 GB; 2 GB | 3 GB; 1 GB |
| Plain TCP out of a survivor, MB/s: before the fill; after the run | 230 to 335; 78 to 268 | 270 to 385; 125 to 260 | 171 to 316; 159 to 202 |
| Received by a survivor during the rebuild, MB/s | 145 to 216 | 170 to 222 | 99 to 136 |
| From the destruction until the node is dead and the copies start, s | 20 | 20 | 20 |
| From then until the last first pass has ended, s | 101 | 122 | 61 |
| **Until every volume is healthy, s** | **268** | **140** | **65** |
| Copied, GB; per source, MB/s | 44.5; 55 | 35.0; 84 | 9.0; 46 |
| Write p50, ms: before; during | 7 to 33; 15 to 19 | 5 to 41; 14 to 23 | 4.3 to 4.5; 10 to 12 |
| Write p99, ms: before | 95 to 1,036 | 923 to 3,020 | 19 to 20 |
| During | 8,791 to 22,817 | 2,517 to 5,805 | 141 to 162 |
| In the 25 s afterwards | 4,010 to 24,025 | 1,518 to 1,753 | 43 to 73 |
| Longest stall, s | 2.2 | 2.2 | 1.2 |
| Cores of a daemon; of a client; of a whole machine | 0.4 to 0.5; 0.2; 1.6 to 2.3 | 0.3 to 0.6; 0.2; 1.7 to 2.1 | 0.3 to 0.4; 0.1; 1.2 to 1.8 |

No cell had an error, wrong read, expiry or overflow. Each had three elections, for the volumes that the lost node led. All replicas were equal, and every byte was read back.

- **The time after the first passes fell from 167 to 18 s.** A part of that is chance: one machine of the first cell sent only 78 MB/s of plain TCP at the end.
- At the full rate the links decide. The survivors received about as much as plain TCP gave them afterwards, and 118 MB/s of it is the foreground's share. The write p99 was seconds even without a fault, so its ratio of 0.8 to 4.5 means little.
- **At half the rate the p99 rose seven to eight times, which misses the limit of 2.** It was two to four times its value afterwards, when the same three machines held every volume. The copies took only about 40% of what the links had to spare.
  So the window of 10 ms neither filled these links nor protected the p99, and a smaller one would lengthen the rebuild. We did not separate its queue from the time that the hosts took, which rose to 1.8 cores during that rebuild. **Not solved.**
- Two survivors of the last cell had a full node cache of 2 GB, and the third had none, since it held a replica of every sealed volume. They finished their copies after 48, 61 and 44 s. The slowest also had the slowest link, so this shows
  no effect of the caches either way. The caches kept their size, since the segments left enough memory unwritten. No cell ran without caches for comparison.

## Restarts of a full node

A daemon with 22 GB was killed five times, during the full mix and 2,000 small operations per second on a volume that it led. No kill caused an error or a new term. These kills are the `restart_count` for which the scenarios of `7d76cff1` reported a failure.

| Machine | Round trip when idle, ms | Stall without a kill, ms | With one |
|---|---|---|---|
| Family 25, whose host took 1.9 cores | 2.1 to 3.0 | 25 | 50 / 60 / 53 / 44 / 62 |
| Family 26, whose host took 3.3 cores, with overloaded links | 3.7 to 4.6 | 39 | 101 / 79 / 179 / 122 / 114 |

A write took 5 to 10 ms on the first, so it is within 50 ms and two or three such round trips. The second is not. Its new daemon served after 20 to 36 ms, and the rest passed in its handshakes and queues, which we did not profile.

## A whole cell

**Question:** does a cell of 33 nodes, 85% full of real pages in volumes of 2 GB, rebuild a lost rack under foreground writes? The runs above had three survivors, so each volume had only one possible target, and the root had nothing to choose.
One machine has too little RAM for that, and no real links.

It ran once, at `ba0519de`, on 33 machines with 8 cores and one node of 29 GiB each, in 11 racks of three. Thirty machines ran this, with 4 or 5 volumes each, and the three machines of the other rack were destroyed at once. They led 18 of the 138 volumes.

```sh
ramvol scenario anchor-loss --external --volumes 5 --volume-size 1908MiB --working-set 0 --near $HOST,$HOST,$HOST,$HOST,$LOST_HOST --size mix --zipf 0 --hot-readers 0 \
  --threads 2 --max-in-flight 256 --write-rate 156 --reads-per-write 2 --baseline 20s --recovery 20s --start-at $START
```

| Phase | Seconds | Writes/s, of 4,680 offered | Write p50, ms | Write p99, ms: all volumes; the 37 affected | Longest stall, ms |
|---|---|---|---|---|---|
| Before | 22 | 4,676 | 4.0 | 33; 27 | 98 |
| Until the nodes are dead | 20 | 4,649 | 4.0 | 784; 1,921 | 2,538 |
| The rebuild | 54 | 4,674 | 5.2 | 29; 35 | 136 |
| Afterwards | 20 | 4,669 | 3.9 | 21; 21 | 76 |

The cell filled from 85.7 to 94.2%, with 69.5 GiB. There was no error, wrong read, expiry or overflow, and the only elections were those of the 18 volumes. All replicas were equal, and every byte was read back.
Two thirds of the bytes had arrived after about 17 s, and 96% after 29 s. The last two copies took the rest; we did not examine why.

**Scaled down:** the write rate is half of Foxtail's, and a survivor took 2.5 GB on average instead of 7 GB. The true share at 85% needs nodes of 47 GB, which these machines cannot hold.
