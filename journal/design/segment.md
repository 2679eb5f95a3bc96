# One undo log, a B+tree, and reference-counted pages

**Problem.** The segment must be consistent after every store, recover without visiting the data, leak
no page, detect corrupt metadata, and cost at most 3% of the stored bytes. These choices were made by
reasoning before any measurement; the figures below are sizes, not timings.

## Crash atomicity

| Option | Verdict |
|---|---|
| Two slots and a generation for each record | Fine for term and vote, but an append changes the allocator, several reference counts and the log tail together. |
| Redo log | Readers inside a transaction would have to look through it. B+tree code reads what it has just written. |
| **Undo log** | Chosen. `modify()` saves old bytes and returns a writable reference; everything else is `const`, so a missing undo record is a compile error. |

A discard of a whole volume does not fit into any fixed undo log. So apply commits midway, with a cursor
that names the operation in progress. The first idea was to redo the whole entry from its start, which
gives the right bytes but would count references twice; with the cursor only one operation repeats.

## Index

| Option | Verdict |
|---|---|
| A radix tree for each stream | Fastest lookup, but a 4 KiB node for each small file doubles the memory of a source tree. |
| A hash table | No range discard and no ordered scan, which copy passes need. |
| **One B+tree for each replica, 32-byte entries** | Chosen. 0.8% overhead when written in order, and at most 2.5%, which is what a reservation adds. |

A checksum for each node would touch 64 cache lines on every update. Instead each entry has one, and a
search verifies the two entries between which it ends. If both are intact the answer is right, whatever
else is corrupt, so a flipped key cannot turn a stored page into zeros.

## Freeing pages

The starting design freed a displaced page when the displacing entry left the log. That needs a list of
displaced pages in each entry, and a discard can displace half a million. A reference count (log, index)
is as safe, frees sooner, and fits into a 16-bit descriptor with the owner's slot. The owner lets a
replica with a corrupt index be freed without reading that index.

Free pages wait in a FIFO ring whose reusable end advances only after the sockets are flushed. What a
socket does not take is copied. So no send pins a page, and a client that never reads holds none.

## Receiving

The starting design receives a payload straight into its final pages. Here it is stored once, but it
passes through the connection's buffer, where its checksum is verified. That is as safe (nothing is
published before the check, and no receive is ever in flight into a page), and one `recv` serves many
small writes. It costs one more copy for large writes. Those are now stored in chunks while they arrive;
[write-throughput.md](../measurements/write-throughput.md) compares that with receiving into the pages.

## Corrupt metadata

Threading an error through every index and log call would have doubled their paths for an event that
should never happen. Instead the daemon rolls back, marks the slot and exits, and the ordinary warm
restart recovers the other replicas.
