# Confirming a read in one round trip

**Problem.** By default every lookup, `stat` and `open` on a mount is a confirmed read, and a tool waits
for each in turn. ReadIndex takes four hops: client, leader, follower, leader, client.

| Option | Verdict |
|---|---|
| A leader lease | No hop to a follower, but it trusts a clock. Excluded by the promises. |
| Ask a majority whether its log has changed | Two hops, but only for reads without data. |
| **Send the read to the leader, and ask one voter for its term in parallel** | Chosen. Two hops for any small read, with the same four messages. |

**Why it is as safe.** The starting design has the leader count the quorum, in its latest configuration.
Here the client counts, but the leader agrees only if the client's configuration version is its own
latest and is applied, and its no-op is applied. The leader was in term T after the read began. So was the
witness, or in an earlier one. They are a majority, so no later term had committed anything when the read
began. That is the evidence of ReadIndex. In any other case the leader takes the usual path.

**Gain by itself.** Depth 1 reads of 4 KiB over shared rings, 12 nodes on an idle VM, three runs:

| | p50 µs | Reads/s | CPU µs per read |
|---|---|---|---|
| ReadIndex | 22 / 25 / 21 | 41,000 / 37,000 / 45,000 | 96 / 107 / 89 |
| Witness | 6 / 6 / 5 | 164,000 / 165,000 / 171,000 | 18 / 18 / 18 |

The gain exceeds a factor of two because on one machine both hops use shared memory, and the daemons'
own link is TCP. Between machines it saves one round trip of two, and nothing for a client that already
has a replica on its machine.

**Leader against any replica.** A witness costs one message per read, while a round is shared by all
waiting reads. So it is used only while a client has a single call open. Other reads go to the nearest or
a random voter. A mount with two parallel callers thus loses the shortcut; allowing a few is untried.
