# An import needed its size twice

**Found by** an independent, model-run test as a new user.

**Symptom.** `volume import` of one small file, with the default size of 2 GiB, got `no_space` in an empty tenant with a quota of 3 GiB.

**Cause.** The import seals a volume, and then clones it. A sealed volume counts with its whole size until every replica has reported the seal. The creation waited for that only if the reconciler had already noticed the seal, and then for only 500 ms.

**Fix.** The quota of a clone is checked as if its sealed layers had shrunk, which they will. A longer wait would not do, because a paused replica delays the shrinking until its node is dead. The creation also reconciles those layers first, so that the placement expects the space on their nodes.

**Cost.** The tenant's `reserved_bytes` can exceed its quota until the parent has shrunk.

**Test.** `Quota.CountsOnlyThePagesOfAParentWhoseReplicaHasNotReportedTheSeal`.

## The files still counted beside the size

Another independent, model-run tester exported a volume of 60 MiB with 50 MiB of files from a tenant with 100 MiB, and could not import it again. The import evicted two keys, read the whole stream, and then failed.

The charge was true: the layer's pages stay in memory while the clone may write its whole size. So the import must not make a clone. These designs were considered:

| Design | Verdict |
|---|---|
| Leave the layer out of the quota | A tenant could use twice its quota |
| Write into the named volume, under the marker of a salvage's partial copy | The name would exist during the import, and for 25 s after a kill |
| Make a private volume shared at its publication | Replicas learn that at different log indexes, and would disagree about the second grant |
| An output that is never private, and is published without a seal | Built |

**Fix.** See [a writable output](../../docs/design/private-volumes.md#a-writable-output). The one new risk is the short ttl of an unpublished output, which a sealed one ignores. The importer's attachment and the existing fence of names cover it.
The whole size is reserved before the stream is read, so an import that lacks room fails at once and evicts nothing.

**Cost.** It needs feature level 4, so the old way remains for a cluster that is not finalized. An import that is killed between its publication and its release keeps the first writer waiting for up to 10 s.

**Tests.** `test_writable_import_fits_a_quota_that_holds_its_size`, `WritableOutput.*`, and `test_writable_import_works_at_each_step_of_an_upgrade`.
