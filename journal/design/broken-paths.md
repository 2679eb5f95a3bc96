# One broken path between two machines

**Problem.** Two faults, both found with one network namespace for each machine and a firewall rule for one pair:

- A client that reached both followers but not the leader got `EIO` and a false `no_quorum` after 8 s. The followers
  kept their leader, so no election moved it.
- A follower that was behind the log and could not reach the other follower never caught up. The leader always names
  that follower as the source of the copy, and a timeout only asked it again.

The same kind has more members: cuts in one direction, attaching and renewing during the cut, reports of `volume verify`,
and a leader that cannot reach one follower, whose volume then stays `degraded`.

## Options

| Option | Verdict |
|---|---|
| A follower forwards single requests to the leader, and another mechanism relays Raft messages | Not built. It needs a table of open requests, an order between forwarded and direct writes, a signal for lost ones, and a change in the leader for the client's authority. Each request type and each Raft message is a case of its own |
| Move the leadership to a replica that the client reaches | Not built. Two clients with different cuts would move it back and forth, and R9 forbids repeated elections |
| **A third node proxies the whole connection** | Chosen. `LinkTable` already hides reconnections from clients and replicas, so one change covers both. Order and loss are those of a connection. The far end needs no change, and may be of version 0.1.0 |

The proxy's connection to the far end carries the cluster secret. Passing the client's principal on would be
simpler to reason about, but a daemon of 0.1.0 would ignore it, and give a token holder every right. So the proxy applies
`is_allowed()` itself.

The copy needs no proxy: after a timeout it asks the leader. A learner has no configuration, so the message that names the
source now also has the leader's address. Letting the leader alternate the source was rejected, since only the target can tell a slow
chunk from a lost one.

## What failed on the way

- Racing several connections with a peer's `Hello` is unsafe for progress: the two ends can each keep another one. Probes
  are therefore separate connections with a client's `Hello`, and the link reconnects afterwards. That costs one more handshake.
- The first version probed only the proxies, after 1 s of silence. Two scenarios on slow links failed: a client that waits for
  a slow commit probes only once a second, so its link looked silent, moved to a proxy, and dropped a large write each time. The direct path is now
  probed first, and its answer ends the search.
- Counting scans until the next probe of the direct path took 10 s instead of 5, since a link that gets answers is not scanned.

## Results

With real processes in network namespaces, one run: the longest stall of a mount that was cut from its leader was 1.27 s, and a follower
that lacked 400 MiB was healthy 3.7 s after it reached the leader. 4,000 seeds passed, of which about 300 have only
lasting cuts of single pairs, with a bound of 3 s on every operation.

A proxy of version 0.1.0 answers the probe itself, which counts as a failure.

## The root leader

The root's clients and the nodes' sessions have no link table, so a job that started on a machine cut from the root leader failed, and that
machine's node was declared dead after 20 s. Their common search for the leader now uses the same proxy: if a node names a leader that has been silent for
0.5 s, the leader is probed through that node, and the path that answers first is used. A busy leader answers the earlier, direct probe first, so
load does not move sessions to proxies. Forwarding each request in the node agent was not built: it needs its own table of request ids and queue notices.

A link first probed the direct path every 5 s while it had a proxy. One seed then had an election: a second cut, 1.4 s after the repair of the first,
hit both of a leader's links, since one still went through the other follower. It then probed every 0.5 s, once it had had the proxy for 5 s, since a broken path
may pass a short probe. A second cut within those 5 s still caused an election. Probing the direct path once the proxy had been silent for 0.75 s did not
fix that: the followers' election timeout of 1 s won the race in one of three directions. Now the probes start at once, and only a link that needs a proxy again
within 5 s of leaving one keeps it that long.

Random runs with a root found one more election, in 3 of 1,000 seeds: a volume is created just after the cut, its first leader is the node that is cut from the root,
and its followers exist 2 s before it does. That happens once, and the check allows it.

## Cuts in one direction, and clock rates

A known issue said that one broken path had caused a second election with clock rates 20% apart, for an unknown cause. 739 new random seeds with that profile and those rates had none. A sweep found one kind of election: a link has needed a proxy
twice and so keeps it, and the next cut, in one direction, is on the path to that proxy. Whether that is the case of the report is not known, since its seed was not recorded.

| Of 120 seeds; the leader's output or input is cut | Equal rates, output | Slow leader, output | Fast leader, input | The six other cases |
|---|---|---|---|---|
| Before | 7 | 1 | 1 | 0 |
| A follower whose link to the leader has a proxy waits a second longer. Not kept: the proxy was the leader's | 6 | 1 | 1 | 0 |
| **A link with a proxy also probes the direct path while its ping is unanswered** | 0 | 0 | 1 | 0 |

The follower's frames still passed the proxy, so the leader's link had not counted as silent. The last election remains, with a leader whose clock is half again as fast as its followers' (`OneWayCuts.*`).
After later changes the test's 60 seeds passed, but one of 720 still had that election.
