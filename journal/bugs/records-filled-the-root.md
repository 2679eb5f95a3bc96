# Tokens filled the root voters and stopped the cluster

**Found by** an independent, model-run test of the limits.

**Symptom.** On three nodes of 64 MiB with one full volume, 6,700 tokens with long patterns made every command fail with `no_quorum`, even a deletion.

**Cause.** The root's records reserve no memory, and only the creation of a volume checked that they still fit. They grew into the voters' log pools, and then no entry could commit.

**Fix.** `check_root_space()` precedes every record that a request adds: volumes, cache keys, marks of full versions, tenants and tokens. Three related gaps are closed too:

- The check left out a voter that was silent at that moment.
- The growth of a volume could reserve the memory that the records already used.
- The records' size included pages that had become empty, so it never fell before a failover.

Tokens count twice. They are thus refused while volumes still fit, and each leaves space for its revocation, which is never refused for space. The remaining records are small and bounded: 2,000 nodes, and two deletions of keys for each running job.

| Option | Why not |
|---|---|
| Reserve the maximum on every voter | 100,000 tokens can take 180 MB, and a segment can have 32 MiB |
| One check before every request | A retry of a request that had succeeded would get `no_space` |

**Cost.** Small, full voters hold fewer tokens than the documented maximum.

**Tests.** `RootSpace.*`.
