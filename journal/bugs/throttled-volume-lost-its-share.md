# A tenant with one volume lost its share of a full link

**Found by** `LinkFairness.GivesATenantWithOneVolumeMoreThanThatVolumesShare`, which failed after unrelated messages had changed their sizes.

**Symptom.** For three seconds the tenant's writes fell from about 20 to 2 in each half second, so it got 12% of the uplink.

**Cause.** Inferred from the code and from the effect of the fix. Its standby follower lagged by over 1 MiB for a second, so the leader throttled the volume to half of what that follower stored.
Those entries still had the class of a further replica, with a quarter of the weight of a first one, although the volume's writes now waited for them.

**Fix.** The entries for a member that throttles its group have the class of a first replica.

| The tenant's part of the uplink, on 24 seeds | Lowest | Highest | Total MB in 6 s |
|---|---|---|---|
| Before | 12% | 33% | 108 to 118 |
| After | 25% | 34% | 92 to 115 |

**Cost.** The total is about 5% lower, because the lagging followers catch up.

**Test.** That test, unchanged. It fails without the fix. An equal part is still not reached: `LinkFairness.DISABLED_GivesEachTenantTwoFifths` shows that.
