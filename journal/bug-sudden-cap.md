# A sudden cap of a link let attachments lapse

**Found by.** The project's simulator and fleet runs, and an independent, model-run test of availability.

**Symptom.** `CappedLink.*` failed in 9 of 96 runs (16 seeds), with elections and expiries.

**Cause.** The floor of a process's budget fell too slowly. A leader stopped telling its followers about its losses when they were
worst, because that needed a recent answer. A restarted daemon counted the silence of a peer that had never answered as its own
loss.

**Fix.** Partly fixed. A loss divides the floor by 32, not 8; a leader reports losses for 4 s; and a peer counts only once it has
answered. Then 6 of 80 runs failed, all by elections and none by an expiry or error. Five were in the first 2 s, before the
leader's warning can arrive. A longer timeout of leaders or followers did not remove them. The larger divisor was not measured on
separate, busy machines, where false losses occur.

**Test.** `CappedLink.*` with `--gtest_random_seed`.
