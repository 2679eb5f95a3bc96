# A replaced secret gave the advice to recover the root

An independent tester used the old secret after a rotation, while one anchor that had missed it still ran. The error said that the voters were silent, and advised `recover-root`. For an empty anchor with the old secret it advised `cluster init`.

**Cause.** A search reported a rejected credential only if no node had answered.

**Fix.** It also does if a majority of the root's voters reject it, or if only nodes without a cluster answer. A gateway whose own secret is rejected says so.

**Test.** `test_old_secret_is_denied_although_a_stale_anchor_answers`.
