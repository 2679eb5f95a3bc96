# A corrupt page was never repaired under partial writes

**Found by.** An independent, model-run test of the core.

**Symptom.** Reads of a page with a bit error failed for as long as the writer changed another sector of it.

**Cause.** A repair needed a member with exactly the same version, and each write made a new one. A leader is ahead of all others,
and a follower behind.

**Fix.** A member answers with a newer version too, and the replica installs it when it has applied that write. A leader holds
back partial writes to the page for up to 1 s in every 5 s.

**Test.** `BusyPageRepair.*`.
