# Who connects and who retries

**Problem.** On 800 nodes, [an upgrade took down the machines of popular volumes](../bugs/idle-readers-overload-replicas.md), and [an overload became an outage of the root](../bugs/jobs-bypass-gateways.md).
Every job had its own connections, and answered silence with more of them. Earlier runs had missed that, because a few processes held all their attachments.

**Rule.** A node's connections and retries may grow with the nodes that talk to it, but not with the jobs that only read or wait. Longer timeouts would only move the load at which the storm starts.
The results are in [Who connects and who retries](../../docs/design/connections.md), [Renewals through the node](../../docs/design/node-renewals.md) and [Finding a gateway](../../docs/design/gateway.md#finding-a-gateway).
[Connections on demand](connections-on-demand.md) continues this entry, for writers, handshakes and the start of a job.

## Who renews while the node has no confirmation

Merging the renewals of a machine is simple. The fallback is the hard part, because the node cannot tell a slow group from its own isolation.

| Option | Result |
|---|---|
| No renewal of a sealed volume without a ttl | Unsafe: `volume update` can add a ttl at any time |
| Every reader renews by itself once the node is late | Safe, but a slow group is exactly when all readers of the fleet would connect to it. Rejected without a measurement |
| The readers wait while their node has a root session | A stall of the machine's uplink also ends that session, so the storm remains. And a node that reaches the root but not the group would lose the volume. Rejected without a measurement |
| One delegate for each volume | Another credential's holder could keep that role without renewing |
| **One delegate for each volume and credential** | Bounded by machines and credentials, whatever the cause |

A delegate that simply made calls would open about 135 connections in 12 s if the replicas drop its packets: three members, two proxies for each, and three SYNs for each attempt. That is a count from the code.
A first version probed one member at a time before its call, which measured 15. It now uses the single connection of the next section.

The first plan had the node hold each request until the confirmation, with registered readers. Polls that are answered at once need no waiters, no timers and no registration after a restart, for one more local message in each interval.
A second draft counted "pending" as a sign of life. A daemon that crashes every 0.6 s gives that answer forever, so now only a confirmation or a named delegate does.

The node sends each renewal to all voters instead of tracking the leader. That triples the messages, but not those of the leader, and a paused leader needs no timeout.

Connections that one idle job opens in a fault of 12 s, with 8 jobs on one machine:

| Fault | 0.4.0 | Now |
|---|---|---|
| The leader restarts or is paused | Not recorded | 0 |
| The leader drops the machine's packets | Not recorded | 0.5 |
| All replicas are paused | About 96 | 0.5 |
| All replicas drop packets | Not recorded | 2.3 |

## Readers without a node's help

The upgrade from 0.4.0 itself runs at level 3. The first guess was that idle links that do not reconnect would suffice there. They did not. 750 idle readers of one volume, daemons of 0.4.0, replicas' machines that pass 2,000 packets per second, and one rolling restart:

| New clients renew | Sockets at the leader | Readers' connection attempts per second | Result |
|---|---|---|---|
| With ordinary calls | 1,512 | About 7,000, without end | A dead node, 13 elections, a failed upgrade |
| **On one connection, one path at a time** | 766 | 160 for 6 s, and then 0 | No election |

An ordinary call probes all members after 200 ms, and each link adds a control connection and proxies. That suits a write, but a renewal has 7 s, and any other reader's renewal holds the volume too.
It remains the last resort after 5 s. A first version kept that for volumes with a known ttl, and [lost volumes](../bugs/broken-path-ends-reader-renewals.md).

## Idle links

A link counted its idle time in scans, and scans run only while a link awaits a frame. So a reader that renewed every 2.5 s was never idle for more than one scan, and reconnected within milliseconds.
The idle timeout now uses the clock. It doubles with each close, because a client that reads every 7 s would otherwise pay four handshakes for each read.
A first version counted the hello of the control connection as a use, which doubled the first timeout.

## Waiting for the root

A client used to probe the voters itself in order to name the cause of an error, `lost` above all. The gateway now reports its own search, so the client needs no voter.
It still tries other gateways after `GATEWAY_DISCONNECTED`, because a filter may cut off only the daemon. All views have the same sample of 16 nodes, on which the choice of relays depends, so the gateway names its own peers instead.

## What remains

- **Clients of 0.4.0** still cause the storm, so the changelog has them upgraded first. Until the finalization, each new reader keeps one connection.
- **Readers without a node's help** use ordinary calls once their renewal is 5 s old, which can start a storm at a group that is silent for that long.
- **With a token for each job**, each job is its own delegate. It then opens one connection every 2 to 3 s to a silent group, and the node sends one renewal for each job.
- **A paused or dead node** makes all readers of its machine renew by themselves.
- **A job that starts while its node is paused** knows only the seeds, which are usually the root's voters.
- **A full link of the root leader prolongs a short stall.** With 1,000 attached volumes, voters that pass 700 packets per second, and a stall of 3 s on the jobs' machines, the root keeps its leader. But almost no job starts for another 10 to 12 s, and 3 to 25 fail. The last failure came 11 to 16 s after the start of the stall, on a heavily overloaded host.
  The first guesses were the stalled clients' route lookups and their standby threads, and a run without either one was no better. The leader's sockets showed about 2.8 MB from the nodes' sessions, probably the reports of each group's lost and regained leader.
  But holding those reports back while a heartbeat is unanswered for 0.5 s gained nothing in one run, and was reverted. The voters also accept 430 to 600 connections, many from writers whose volumes have a replica there.
  [The next entry](connections-on-demand.md#a-root-leader-without-spare-packets) counts those packets.
- The delegate is not replaced if only its own paths are broken as well as those of its node.
- Nothing here was measured on separate machines.
