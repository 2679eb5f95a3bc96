# `volume update --size` of 0.2.0 printed a ttl of 100 years

**Found by** an independent, model-run test of the fix for [a ttl under a reader](ttl-under-reader.md).

**Cause.** Released clients get the maximum ttl in place of none, so that a reader of 0.1.0 renews. That command prints its route's ttl.

**State.** Open. The two releases send the same lookup, and an exact route for 0.2.0 would also put no ttl into its tokens, which readers of 0.1.0 use.
A warning of `run --no-create` of 0.2.0 quotes that ttl too.

**Attempt.** The root refused such an update. That broke scripts whose resize works, which is worse than the wrong field, and was undone.

**Tests.** `test_released_update_resizes_and_sets_no_ttl`, and `test_released_update_reports_no_false_ttl`, which is expected to fail.
