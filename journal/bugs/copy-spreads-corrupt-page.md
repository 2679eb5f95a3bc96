# A copy spread one corrupt page to all three replicas

**Found by.** Independent, model-run tests of recorded histories and of the operator's tools. No release had the bug.

**Symptom.** A bit flipped on the leader, and the followers were paused in turn. Afterwards no replica had the page, and an
acknowledged write into it was gone.

**Cause.** Since an [earlier fix](corrupt-pages.md), a voter copied a corrupt page after 3 s. It then formed a majority without an
intact version, which acknowledged a partial write and released the log. The intact follower needed a copy, and took the newer, corrupt page.

**Fix.** That fix is undone: a copy waits until its source has repaired the page. Refusing partial writes would not suffice, because
they can be in the log before the corruption is seen. So the group again stops while the only intact replica of a page is down
and the third needs a copy. If that replica is lost for good, `volume salvage` copies the other pages.

**Test.** `CorruptLeaderWithPartialWrite.*`. The stop is `CorruptLeader.DISABLED_*`, which is expected to fail.
