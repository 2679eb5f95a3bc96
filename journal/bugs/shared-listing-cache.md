# A writer's listing omitted names, or returned removed ones

**Found by** two independent, model-run tests of the mount, one of them with real tools.

**Symptom.** With `--lease-reads`, `--write-back` or `--async`, and so in every cache, a listing that overlapped another one
ended early without an error (1,150 of 3,196 names were missing), returned names that had been removed before its `opendir`, or had an old `..`.

**Cause.** These modes answered `OPENDIR` with `ENOSYS` to save requests. The kernel then opens every directory with
`FOPEN_CACHE_DIR`, and all listings share one cache of pages. It checks that cache against the directory only at position 0, and a
listing that has reached its end after another one has rebuilt it takes that for the end of the directory.

**Fix.** Every writer answers `OPENDIR`, without that flag. Only a sealed volume keeps the cache. A listing of a small
directory now costs four requests, where a repeated one cost none. None of them needs the network in these modes, unless `--lease-reads` has a change in flight.
With `--async`, repeating a listing of 10 names takes 89 µs instead of 8 µs (medians of three alternating runs against 0.2.0, on a busy machine).

**Test.** `tests/system/test_file_listings.py`; each of its three cases failed in each of the three modes.
