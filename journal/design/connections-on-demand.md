# Connections on demand

**Problem.** After [the first changes](fleet-connections.md), a job on 800 nodes still opened 10 TCP connections, and a packet cost those machines about 0.1 ms of CPU time. A stall of the daemons [multiplied the connections](../bugs/slow-daemon-causes-connection-storm.md).
[The manual](../../docs/design/connections.md) has the resulting rules.

All figures here are **scaled down**: the jobs of `bench/main_job.py` on 12 network namespaces with one node each, TLS and four CPUs. nftables counted the SYNs and packets between namespaces, and told the jobs' from the daemons' by their group id.
A quarter of the jobs have a replica of their source on their own machine there, against 3% at full size.

## An ordinary job

The limit is no connection at all: the writer's leader is on its machine, and sealed data comes from the node cache. A trace showed three causes of the rest.

| Cause | Change |
|---|---|
| The first read of any channel probed all voters, to have a witness for later reads | That waits for 16 batches that could have used another voter. A link costs about 20 packets and two key exchanges, and the first in a process also 3 ms to set up OpenSSL |
| A reader's first read went to the leader, even beside a local voter | It goes to that voter, whose node already has a connection to the leader |
| Each of those links got a control connection after 0.25 s | Only a link that carries more than an attach or a probe gets one |

| For each job, three alternating runs | Its connections before | After | Their packets before | After |
|---|---|---|---|---|
| `pipeline` | 4.39, 4.62, 4.51 | 0.16, 0.12, 0.17 | 88, 89, 88 | 5, 3, 5 |
| `volume` | 6.85, 6.02, 5.84 | 1.20, 0.94, 1.16 | 130, 116, 112 | 25, 21, 25 |
| `check` | 2.83, 2.79, 2.82 | 0.80, 0.82, 0.85 | 60, 59, 59 | 18, 19, 20 |

The first run after has only these changes. All packets between machines fell in it from 523 to 441, from 633 to 507, and from 173 to 131. The other two runs have the other changes of that day too.
The three changes were not measured one by one.

Two tests failed without the early witnesses, and both showed a weakness that the witnesses had hidden. A node whose heap was full of other volumes' writes refused every read that needed a round, so each replica may now hold four.
And a reader's channel learned of a new configuration only from its own reads, although its session's channel knew it, so it asked a removed replica and lost 0.2 s.

## A slow leader

| Option | Result |
|---|---|
| Probe only the leader for as long as it answers | A deposed leader that restarts every 0.8 s never steps down, and hid its successor (`Elections.ReplaceALeaderThatDoesNotReceiveAndKeepsRestarting`) |
| **The same, but for at most 2 s without a verdict** | Kept |
| Probe the followers one at a time | Not built. It saves one connection in two, and only once an election is likely |

## A silent node

Longer timeouts would break the bound of 3 s for a broken path. But the two cases differ: the kernel of a busy or paused daemon acknowledges the link's ping, and a broken path makes TCP retransmit.
That misses a path which drops only the large packets of a reply, so the link also pings its control connection. A middlebox that acknowledges and then drops looks like a stalled daemon, which is why the probes are postponed and not omitted.

On a capped link, the probes moved writers to a proxy and back although their control connections got answers, and each move restarted a large write. Such an answer now ends the search if the probes would be unpadded.
That did not fix `CappedLink.*/2`, in which a write times out on about one seed in eight, with or without any of these changes. In the two traces that were read, one large segment was dropped again and again for 7 s, while the leader answered on the control connection.

| Simulated | Seeds with an error |
|---|---|
| Before these changes | 3 of 24 |
| With them, but without that rule | 5 of 24 |
| With that rule, in three versions of the surrounding code | 2 of 36, 2 of 36, 5 of 40 |
| **Also no probes of followers while the leader answers, and no search after 2 s on a saturated link** | 5 of 40. Kept, since it sends less. The default seed passes with it, which is chance |
| Also replace a silent connection after 2 s instead of 4 s if the control connection answers | 6 of 40. Not kept |

The simulator had no acknowledgements, so a cut of the reverse direction did not show as a retransmission. It does now. It also reported each accepted connection as still connecting.

| For each of 180 attached jobs, one run | The jobs' connections: before, after | The daemons' | All packets |
|---|---|---|---|
| All daemons pause for 0.6 s | 1.82, 0 | 0, 0 | 165, 132 |
| All daemons pause for 3 s | 16.6, 4.7 | 2.3, 0 | 630, 224 |
| One daemon pauses for 12 s | 0.56, 0.47 | 2.6, 2.0 | 371, 323 |

The packets include about 14 for each job and second that the daemons send without any fault.

## A popular volume that is not sealed

Each of its readers has a session with the leader, so it keeps a data connection and a control connection. These are two alternating runs with 96 readers.

| Connections for each reader | Before | After |
|---|---|---|
| Attach, and read one file | 5.5, 5.5 | 1.8, 1.8 |
| The leader's daemon is killed | 1.8, 1.8 | 1.9, 1.8 |
| It pauses for 4 s | 5.5, 3.2 | 2.8, 2.8 |
| The daemons' own in that pause | 2.0, 2.0 | 0.06, 0.02 |

Sixteen kills of its leader stalled a writer on another machine for 11 to 24 ms before, and for 11 to 17 ms after.

## The second thread

It started when the last confirmation was 3 s old, which says nothing about the main thread. The main thread now records each attempt. One that makes its attempts, but runs too rarely to complete a reconnection, is still covered after 6 s.

## The order of handshakes

| Option | Result |
|---|---|
| A second listener for nodes | Not built. The anchor owns the listeners and is not upgraded, and it needs another port in every firewall |
| Classify by the source address | Not built. Jobs and daemons share their machines |
| OpenSSL's callback for the ClientHello | Not built. It needs an `SSL` object for each waiting connection, and does not cover plaintext |
| **Four bytes of the Hello's nonce, read with `MSG_PEEK`** | Kept. Daemons of 0.4.0 take them for the nonce, and the proof covers them |

The daemon accepted 64 connections in each turn, about as many as it completes, so a node would still have waited in the kernel's queue. It now accepts for a time slice.

A simulated restart of a leader behind 150 handshakes of 20 ms caused no election even without this order, so that scenario was dropped. Only `AdmissionTest.NodePassesABacklogOfClientsKeyExchanges` shows the gain.

In a lasting backlog, a queue with one timeout serves each handshake just before it expires. So a key exchange no longer starts in the last of its five seconds. This follows from the code, and was not measured.

## A root leader without spare packets

The [open case](fleet-connections.md#what-remains) has 1,000 attached volumes on 16 nodes, 20 job starts per second, voters that pass 700 packets per second, and a stall of 3 s on the jobs' machines. The host had a load of about 145 on 32 CPUs.

The sessions sent about 2 MB after the stall: five or more reports for each replica, of every step of its group's election, which had waited in the sockets. A node now holds its changes while TCP retransmits. In one run each, the leader then received
about 1.1 MB instead of 1.5 MB on its accepted connections. Jobs started no sooner.

A capture explains that. **The leader already sends 717 packets per second before the stall**, half to its followers and half to the sessions. So the recovery has no spare capacity, and takes about 9 s:

| The leader's packets per second | Before | 4 to 12 s after the start of the stall |
|---|---|---|
| To its followers, on existing connections | 361 | 275, much of it pure ACKs and duplicates on the control connections |
| On existing sessions | 357 | 116 |
| On new connections: probes, invitations and sessions of nodes | 0 | 309 |

Those connections grow with the nodes, not with the jobs. Restarting the leader's time of silence when a cut-off node gets its first answer, so that it probes through no proxy, gained nothing in one run and was not kept.

Since a slow leader [hands over](../../docs/design/slow-nodes.md), the root changes its leader once in this case, in five of five runs, although its successor has the same cap. Between 0 and 6 jobs then failed, against 6 to 8 in three runs with handovers disabled.

## What remains

- Behind a link that is already full, the root needs about 9 s to recover from a stall of many nodes.
- A reader without a local voter opens one connection for its attach.
- **Attaches at the replicas are bounded by their handshakes.** On 800 nodes, about 300 attaches per second drowned the replicas of the hottest sealed volume for 60 s, and 1,541 jobs got `no_quorum`. A client whose handshake waits for 0.7 s connects to the
  other two members too, although only the leader then gets its attach. The readers of a volume that is not sealed have no way around that limit.
- After a real election, each client of that volume connects to all its members.
- A daemon also marks the connections that it opens as a client's proxy.
