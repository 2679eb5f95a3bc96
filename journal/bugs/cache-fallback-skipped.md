# A job started with an empty cache although a fallback key had a version

**Found by** independent, model-run tests of caches and of files volumes.

**Symptom.** With `--cache a,b,a` and a version of `a` that could not be mounted, the job got an empty directory.

**Cause.** Skipping a key dropped every key up to its last occurrence.

**Fix.** It drops the keys before the first occurrence, and every occurrence. A version whose layer is found lost at the attach is now skipped too, instead of
failing the job; no test forces that race.

**Test.** `tests/system/test_run_cache_fallback.py`.
