# Changes of the catalog that release 0.4.0 does not know

**Found by** a review of the work since 0.4.0, and the first row also by an independent tester. None of this was released.

That work had changed records and requests at feature level 3, which 0.4.0 has too.

| Change | At level 3 it would have caused | Now |
|---|---|---|
| A job marks a full version instead of deleting its key | A root of 0.4.0 refuses the mark, so every later job of the key fails | A job deletes its own key again, as 0.4.0 has promised. Marks are for fallbacks and `no-save`, at level 4 |
| `spares_later_version` was dropped | A job of 0.4.0 on a full cache stores a deletion that stops the publications of other jobs, and can delete a later version | Served again, at every level |
| A replaced volume remains as `replaced.*` | After a rollback, a pattern such as `r*` matches that name | Level 4 |
| A version inherits its publisher's limits | The result depends on the release of the root leader | Level 4 |
| A recovered root waits for `node remove --unknown` | The same | Level 4 |

Two changes need no level, because they only store other values in fields that 0.4.0 reads in the same way: the deletion that spares a later version, and the start of a key's lifetime.

A replaced volume also accepted new readers and clones, which kept it without a bound. Its replicas now refuse an attach, and the root a clone, an update or a key.

**Tests.** `test_full_cache_recovers_at_each_step_of_an_upgrade`, `CacheDeletion.OfARestoredVersionSparesALaterOne`, `OutputBeforeFinalization.*`, `Outputs.GiveTheReplacedVolumeNoFurtherReader`.
