# Layers, keys and their collection in the servers

**Problem.** A clone reads pages that another group stores. That group must outlive its own name and ttl, serve many clones,
and vanish when the last one does, although jobs, daemons and the root leader die at any step. The formats of release 0.1.0
have almost no spare room, and its anchors are never replaced. The options below were compared by argument; only the chosen ones were built.

## Where things are stored

| What | Choice | Rejected |
|---|---|---|
| A replica's list of layers | A cell at the end of its header page, sent with each create command like the label. A count in the parameters says whether the cell is valid, since 0.1.0 leaves old bytes there | A page of the volume at a key that no client can write. Copy passes would carry it, but quota, salvage and digests would each need an exception |
| The order of the list | Oldest first, so an index names the same contents in every descendant, and a salvage can replace a layer without touching metadata | Parent first: every index shifts in each generation |
| The emptied list | A flag of the seal, in two spare bytes of the replicated state. Whoever learns of the seal learns of both | A request to the root after the seal, which a killed job would omit |
| A key | One record, so a publication is one atomic change | A field of the version's record: two records change, and a full batch can separate them |
| A key's last use | The root group's own group time, which continues across failovers | A timer in the leader's memory: a failover every few days would keep a ttl of 7 days from ever ending |
| References | Not stored. They are an index over the lists and keys | Counts, which a recovered root could not rebuild |

## Changing parameters

Size, ttl, the deletion mark and the shrunken reservation all change after a volume's creation. A log entry would be the obvious
carrier, but a replica that catches up by copy passes skips entries, and the snapshot's format is released and full. So the root's record is the
authority, and it repeats one command until each replica's report agrees. That had two consequences.

- Apply compared a retirement with the replica's ttl, so replicas with different ttls would have diverged. The leader proposes a
  retirement only with all earlier entries applied, so that comparison could never fail, and we removed it. Old and new daemons agree.
- A replica with an old, shorter ttl could lead and retire the volume. So a ttl is confirmed only once every replica has it, and is `unknown_outcome` while a node is
  silent. A stale size can only refuse a write explicitly, so growth needs a majority. Before a new ttl, the command attaches as a reader. Without that,
  `--ttl 1h` would delete a volume that has been idle for two hours at once.
- Readers renewed only if the volume had a ttl at their attach, so a later ttl deleted it under them. They now always renew, which costs a volume with readers at most one
  entry in 1.25 s. A leader without a ttl could answer without an entry, but a leader that gets the ttl late would then retire the volume at once.

A token carries the size, so an attach now asks the replica for its parameters. We had left that out; the first system test of a grown volume failed.

## The authority of a token

| Option | Verdict |
|---|---|
| The layer's node asks the root or the clone's group | Puts one of them on the data path |
| The handshake carries the list, under the token's key | Cleanest, but the hello is 64 fixed bytes, and is also the TLS identity |
| A random key stored with each volume | Volumes of 0.1.0 have none, so their first clone would wait for a round of updates |
| **An HMAC of the two volume ids in each request** | Stateless. It fits the request's attachment id, and costs only token holders one HMAC for each request |

To find a layer that has moved, a client locates its *clone*, whose route has those of its layers. So the root needed no new permission.

## Reading a layer

The ordinary channel does it, with one change: any replica that answers a layer's probe can be its target. Taking the first answer, as for a
leader, would move all open reads at each probe of a slow replica. So a target is replaced only after it has left a probe unanswered for 200 ms
that another replica answered. Each client starts at a random replica. The standby follower learns of a seal up to 275 ms late, and
refuses until then; our first test of the spread read at once, and found all 60 readers on the leader.

## Usage

Reporting each change of a volume's bytes would make 40,000 writing volumes send 40,000 reports a second. Nodes push only one bit, "90% full",
which the alert needs. `volume list` pulls the rest, and only for replicas that changed. The inherited and the unlinked bytes come from a record
that the file system keeps in its first page. We first read that page in every status scan. With a flipped bit in the index, a mere query of the status then
ended the daemon, which 2 of 300 seeds showed. The replica now caches the record.

## What the checks found

A quarter of the random seeds run jobs that clone, read layers, publish, fail and die, against a model of the keys. 5,350 such seeds
passed (17 million operations, simulated). Each of the 16 planted bugs for these rules fails its scenario. We ran five of them against the random
seeds too, and all five failed within the first 27 seeds that have caches.

| Mistake | Found by | Correction |
|---|---|---|
| The warning for a skipped version was computed at the answer. If the version had returned by then, the job started cold in silence | Seed 347 | The record keeps which keys were skipped |
| A new root leader pulls the inventories at its own rate, and a version counts as unavailable until its nodes have sent theirs. In a large fleet a job could wait for 4.5 s and then start cold | Reading; on 30 simulated nodes the clone took 511 ms, and now less than 250 ms | A waiting clone moves the nodes of its layers to the front |
| `volume list` asked every node for its usage, which made a new leader admit them all at once | Reading | Only a request for one volume hurries its nodes |
| A layer's key authorized any type of request. The replica refused a write, but the node had staged its payload by then | Reading | It authorizes only reads and probes |
| On a nearly full cluster, the job after a publication got `no_space`: the version keeps its reservation for 140 to 450 ms, until the standby has reported the seal | Two jobs in a row on real nodes | Placement waits for a pending shrink, as it does for a deletion |
