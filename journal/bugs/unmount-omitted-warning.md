# `unmount` omitted the warning of a full cache

**Found by** an independent tester, as a new user.

**Symptom.** A failed job with several steps had filled its cache, which changes what later jobs restore. Nothing told the user.

**Cause.** A detached mount has no stderr, and sent its warning only to `unmount --publish`.

**Fix.** It sends the warning to a plain `unmount` too.

**Test.** `test_unmount_without_publish_prints_the_warning_of_a_full_cache`.

**Cost.** None.
