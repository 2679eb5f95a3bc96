# A root failover in a large, busy fleet

**Problem.** On 100 machines, the successor of a paused root leader was silent for 9 s, and eight jobs got `unknown_outcome`. With the
leader's link at 100 Mbit/s, 42 of 100 clients failed to create their volumes, and healthy nodes were declared dead.

## Reproduction

The simulator charges no CPU time, so its failover tests passed. With 400 real nodes and 12,000 volumes on one busy machine, and the voters limited to about 5% and 14% of a
core, 608 and 601 of 700 jobs failed, and the root did not recover. Two thirds of the voters' profile was the kernel and OpenSSL, and 14% was ramvol.

| Cause | Change |
|---|---|
| Each node probed the voters, opened a session, and was also invited: three handshakes at the successor, all within 2 s | The leader opens 32 connections at a time, and each becomes a session. Nodes wait for that (`controller/membership/inviter.h`) |
| A node was usable only after its whole inventory, and a job waited for its own node's | A registration has only the command watermark. A creation invites its three nodes at once. The leader pulls 16 pages of 64 replicas at a time |
| A creation completed in the queue of dirty volumes, behind all 30,000, and meanwhile one request started per iteration | Creations and deletions have their own queue |
| The records were loaded at 16 pages per iteration of a busy loop | 20 ms per iteration |
| Each waiting client probed each voter up to ten times a second | A node delays a repeated probe until it leads, or for 0.5 s |
| A client gave up a handshake after 2 s, and added two through proxies after 0.5 s. So a backlog of 2 s wasted every handshake, and tripled their number | A client whose connection the leader's kernel has accepted waits 5 s, and uses no proxy |
| One root follower on a full link throttled every root commit by 2 s | The root group is never throttled |
| At a round trip of 50 ms, a window of 128 requests carried 330 per second, and a backlog of 14,000 formed on 100 machines | It grows to 1,024 while requests take under 0.75 s. A connection's only request passes it |
| On a lossy link, a creation failed after 6 s although its nodes were up, and replaced its plan after each lost packet | It waits while they are up. Its timeout for a late node follows the first node's delay |

## Results

Ten virtual machines of 4 cores, with TLS. Each row is one run, so the changes were measured in groups, and not one by one.

**200 jobs per second.** 1,000 nodes in cells of 6, with 5,000 attached volumes. Each of 3,400 jobs is two processes, which create a volume near their machine and delete it. The root's
followers share one core with a busy loop, and get about a quarter of it.

| Build | Leader paused for 12 s: failed jobs; slowest creation | Then the next leader's anchor killed |
|---|---|---|
| Before | 2,824, of which 476 `unknown_outcome`; no leader 24 s later | Could not start |
| Without the wait for handshakes and the growing window | 1,667, of which 4 `unknown_outcome` | 0; 2.8 s |
| With all changes above | 0; 5.3 s, and 3.3 to 3.6 s on eight machines | 0; 2.7 s |

No node was declared dead in the last row. With a quarter of a core, the pause **misses the target of 3 s**. With unrestricted voters and 100 creations per second from two
long-lived clients, the second build's slowest creation took 1.3 s after the pause and 0.1 s after the kill.

**A burst.** 100 nodes in cells of 6. 100 clients each create, attach and delete 300 volumes, while 10 jobs start per second. The fault comes 3 s after the start.

| The leader | Failed clients; jobs | Slowest client | Slowest job's creation | Healthy nodes suspected |
|---|---|---|---|---|
| Paused for 12 s | 0; 0 of 170 | 12 s | 1.5 s | 0 |
| Killed | 0; 0 of 170 | 11 s | 0.45 s | 0 |
| Its link capped to 100 Mbit/s | 0; 0 of 170 | 20 s | 1.2 s | 0 |

The capped run had no root election. It is lighter than the one that failed: it has 100 nodes instead of 300, and writes almost nothing.

Simulated (`RootCappedLink`, 30 nodes, the leader's link at 20 Mbit/s and full of writes, 1,200 creations and deletions): no error, death or root election. A job that starts
during that burst takes up to 7 s. The test's first version also attached and filled every volume. It had 101 failed creations before the last row above, and none after it. But
writes failed, and later a job, probably because the heartbeats of 1,200 groups take half of such a link. Credits do not limit those.

## The order of handshakes

On 100 machines, before the wait for handshakes, the root collapsed without any fault once 200 processes started per second. Its log had 37,000 suspicions, nearly all after
3.0 to 3.7 s. Handshakes, the sessions that nodes had opened and the clients' requests took turns in one time slice, and a turn took that long. Three more changes followed:

1. Key exchanges have one time slice, and control connections another (`net/transport.cc`).
2. At a round trip of 50 ms, the hedge after 100 ms had connected every client to every voter. It now waits 0.4 s for a node whose machine has accepted the connection.
3. The last step of a handshake uses the second slice. In one queue of 2.5 s, every handshake timed out after its expensive step.

Failed jobs of 3,400 in successive pauses of the leader, with the set-up above, a round trip of 50 ms, and all voters on a quarter of a core:

| Build | Failed jobs | Without a fault; after a kill |
|---|---|---|
| None of the three | 0, 0, 780, 1,912, 0 | 0; 0 |
| The first two | 1,367, 0, 319, 35, 0 | 0; 0 |
| All three | 0, 0, 0, 1,082 | Not run |

**These runs do not show a gain**, and the set-up did not reproduce the collapse without a fault. Each change has a test that fails without it. 400 new clients per second seem to be about what a quarter of a core
can admit: four of the six failures had their successor on one machine, which never passed. Beyond that rate jobs still fail, also with `unknown_outcome`, but the root recovers by itself.
Where none failed, the slowest creation took 5 to 11 s. A cheaper handshake, or one connection for all jobs of a machine, would raise the limit. Neither was built.

**On 100 machines R8 still fails.** With 1,000 nodes, the peak load and 200 new `ramvol run` processes per second, the leader's machine was overloaded before any fault. A start took 19 s at the median, and
9,349 of 11,000 such jobs failed over that phase, a pause and a kill. The root recovered about 10 s after they stopped. Before the pause only 13 nodes were suspected, so liveness no longer waits behind the handshakes, and no
healthy node was declared dead. The leader was not profiled there. Two of the five voters were on one machine, probably because the group grew while few nodes had joined. Nothing moves a voter once the group spans three failure domains.

## Options that were not built

| Option | Why not |
|---|---|
| Numbered reports, with inventories on a bulk connection | A page has the state at the time of its sending and shares the session's connection, so it cannot replace a later change. It delays a heartbeat by at most 16 KiB |
| An idle connection from every node to every voter | A failover would need no handshake. But a restart of the whole fleet still needs the invitations, so it would be a second mechanism |
| A table of request ids in the root's log | It needs a new record, and so feature level 2. The volume's record already has the id, and a deletion names a volume id. The only gap was a retry after another client's deletion, so that record now stays for 30 s |
| Nodes report which peers they hear | Peers without a common volume exchange nothing, and 1,000 lists a second would be idle load. The leader instead asks two peers to probe a node once it has been silent for 10 s |
| One leader search for volumes and for the root | A volume's members are known, and are probed at once over open links. The root is found from seeds, one handshake at a time, in another released protocol. They share the timers, the backoff and the proxy paths |

## Mistakes

- The first four changes were expected to be enough. They passed every count in the simulator, and the real collapse remained: the clients' retries sustained it.
- 100 nodes on each machine of 4 cores, in cells of 33, saturate it without any fault. So do 30 nodes with 1,000 attached volumes and 1,000 writes per second, and 100 nodes with 1,500 volumes in cells of 6.
  Those three runs say nothing about the root.

## `lost` that changed back

After two anchors were replaced together, the survivor still led for a second. The root started a rebuild, and with a pending intent a volume is `lost` only after 4 s without a leader. A lost
volume now starts no rebuild.
