# Timeouts came late after faults

**Found by.** The project's simulator, in 20 of 57,748 seeds.

**Symptom.** Operations took 10 to 15 s, and a successor waited too long for its attachment.

**Cause.** One answer that showed saturation, as any fault can cause for a moment, deferred a timeout by up to 8 s. A write also
counted the time in a queue from before its predecessor's verdict. And a client whose write had timed out did not release its
attachment, which a later renewal had extended.

**Fix.** A call that has waited less than 4 s in a queue times out within 9.5 s. A write counts only from its predecessor's
verdict. A release after `unknown_outcome` is sent in the background. With the timeout rule alone on the old code, so that the
seeds keep their executions, 11 of the 16 seeds with a late timeout pass. The other five spend over 4 s in what looks like a
queue. A threshold of 5 s failed `SaturatedLink.*`, and ignoring the client's own saturation failed `CappedLink.*`. Counting that
saturation between two answers avoids timeouts just after a cap, and costs two of the five. Of the other four seeds, one is the
release, two are sessions of nodes on a broken path, and one (33674) is unexplained.

Calls are still late in 8 of about 40,000 seeds. Time across reconnections counts as a queue, and a client's isolation as the
saturation of its link. A higher threshold cannot separate them: such calls reached 8.0 s, and those on a full link as little as
6.5 s. Another attempt counted a queue only on one connection, discarded it after two reconnections, and let a prompt round trip
refute the client's saturation. Late calls fell from 6 to 0 of 6,000 seeds (both with a renewal each second). But calls timed out
in 8 of 40 runs of `CappedLink` cases 4 and 5, against none before, so it is not in place. In seed 33674 a follower had credit for
a reply and did not send it. The suspect is its budget, of which unannounced bytes on idle connections can hold a part.

**Test.** `LateTimeout.*`.
