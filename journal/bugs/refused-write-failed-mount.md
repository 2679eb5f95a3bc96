# One refused write failed the whole mount

Found in a model-run review of the docs, which excused it. `ENOSPC`, or a layer's outage, during a `pwrite` to a file that was open with `O_RDWR` ended the mount
for good. The mount assumed that the page could hold mapped stores, which the kernel would then discard.

Since [refused pages are dropped](refused-write-stayed-cached.md) before the reply, the kernel writes back those with stores. Only such a write-back fails the mount now.

Test: `test_refused_write_into_a_hole_fails_only_that_call`.
