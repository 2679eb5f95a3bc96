# A deposed leader refused a request of the next feature level

**Found by** the simulator, in two of 100,000 seeds. One of them [was traced](../design/simulator.md).

**Cause.** A reader learns of feature level 3 from a new leader, and can then send a poll to the old one, which has not applied that level. That leader answered `kInvalid`, which the client reports as `invalid_argument`.

**Fix.** It answers `kRetry`, as it already did for the poll of a read lease. The client repeats the request until that leader has stepped down.

**Test.** `FeatureLevel.LeaderAtThePreviousLevelAsksForARetryOfALaterRequest`, which failed without the fix. The fix has no cost.
