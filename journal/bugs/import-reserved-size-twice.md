# An import needed its size twice

**Found by** an independent, model-run test as a new user.

**Symptom.** `volume import` of one small file, with the default size of 2 GiB, got `no_space` in an empty tenant with a quota of 3 GiB.

**Cause.** The import seals a volume, and then clones it. A sealed volume counts with its whole size until every replica has reported the seal. The creation waited for that only if the reconciler had already noticed the seal, and then for only 500 ms.

**Fix.** The quota of a clone is checked as if its sealed layers had shrunk, which they will. A longer wait would not do, because a paused replica delays the shrinking until its node is dead. The creation also reconciles those layers first, so that the placement expects the space on their nodes.

**Cost.** The tenant's `reserved_bytes` can exceed its quota until the parent has shrunk.

**Test.** `Quota.CountsOnlyThePagesOfAParentWhoseReplicaHasNotReportedTheSeal`.

## The files still count beside the size

**Open.** Another independent, model-run tester exported a volume of 60 MiB with 50 MiB of files from a tenant with 100 MiB, and could not import it again. The import evicted two keys, read the whole stream, and then failed.

The charge is true: the layer's pages stay in memory while the clone may write its whole size. To avoid both, the root would have to publish an unsealed output, and the importer would have to leave a volume that a writer can continue. Neither was built. The docs now state the room that it needs.

**Test.** `test_writable_import_fits_a_quota_that_holds_its_size` is expected to fail.
