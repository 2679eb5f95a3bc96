# Exports, imports and jobs that save nothing evicted their keys

**Found by** three independent, model-run testers.

**Symptom.** Near a quota, `cache export` deleted the key that it was to export, even with a read-only token. A failed or refused `cache import` deleted the version that it was to replace. A job with `no-save` evicted the keys that it named, and the first mount of a job could evict the key of its second.

**Cause.** The root treated every clone like that of a job that will publish. Such a job may evict its own key, since it replaces it. An export asked for a clone of the version's full size, and an import named no key at all.

**Fix.** A request says what its clone is for, and which keys its command names (`controller/catalog/spared_versions.h`).

| Clone | May evict |
|---|---|
| Of an export | Nothing. It has 64 KiB, because it only keeps the version while the key moves on |
| With `no-save`, of a token that may not write its first key, or of an import | Only keys that the command does not name |
| Of a job that may publish, and any other volume of a job | Those first, and the named ones only if it does not fit otherwise |

An import is authorized for its key before it reserves anything. A lost version gives an export `lost`, where it gave `no_quorum`. The warning of a refused publication now says that the key may have its previous version only if the outcome is unknown.

| Option for the export | Why not |
|---|---|
| Attach to the version itself | The next publication deletes it, and would fail the export |
| Exempt its clone from the quota | A read-only token could then write to any number of such clones |

The new fields are not stored, and a root of 0.4.0 ignores them, so they need no feature level.

**What remains.** A job that may publish, and that evicts its own key because nothing else makes room, can still fail afterwards. Without that eviction, no job of the key would get a clone again. The export and `no-save` of a client of 0.4.0 look like such a job, unless its token may not write the key.

**Cost.** At the quota, an import needs room beside the present version, and a job with `no-save` runs on an empty directory.

**Tests.** In `test_run_cache_versions.py`: `test_export_needs_little_quota_and_evicts_nothing`, `test_job_that_cannot_publish_evicts_no_key_that_it_names`, `test_failed_or_refused_import_keeps_its_key`, `test_first_mount_of_a_job_evicts_the_key_of_its_second_last`, `test_export_of_a_lost_version_gives_lost` and `test_refused_publication_does_not_say_that_a_deleted_key_may_remain`.
