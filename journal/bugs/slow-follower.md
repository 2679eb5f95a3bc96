# A slow follower lapsed attachments and stalled healthy volumes

**Found by.** The project's fleet runs, and an independent, model-run test of availability.

**Symptom.** With one follower on a slow link, a pause of the other let all attachments lapse. The healthy volumes of the same
leader stalled for 14 s.

**Cause.** Each volume could lag by 32 MiB on one link, and a renewal commits behind that lag. All groups of a leader shared one
window of admission, which the slow ones held and shrank.

**Fix.** Writes are throttled once a node lacks 32 MiB over all groups of a leader. Groups that can commit only through one
follower have a window of that follower. Not fixed: a link below about 5 MB/s cannot carry 32 MiB within an attachment, several
leaders each allow that lag, and a write waits at most 2 s for the throttle.

**Test.** `SlowMajority.*`.
