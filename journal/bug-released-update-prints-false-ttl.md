# `volume update --size` of 0.2.0 printed a ttl of 100 years

**Found by** an independent, model-run test of the fix for [a ttl under a reader](bug-ttl-under-reader.md).

**Cause.** Released clients get the maximum ttl in place of none, so that a reader of 0.1.0 renews. That command prints its route's ttl.

**Fix.** The root refuses the update, and asks for `--ttl 0s` or the new `ramvol`. The two releases send the same lookup, and an exact route for 0.2.0 would also
put no ttl into its tokens, which readers of 0.1.0 use.

**What remains.** A warning of `run --no-create` of 0.2.0, that a volume keeps its size and ttl, quotes that ttl.

**Test.** `test_released_update_reports_no_false_ttl`.
