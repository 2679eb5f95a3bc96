# A busy, distant writer starved a page fault

**Found by** an independent tester, without any fault. With a round trip of 90 ms and 500 writes per second to one page, a load from another page of the file never completed, and raised `SIGBUS`.

**Cause.** A fault waits until every write that the reader has acknowledged is in its tree. The reader delayed the next acknowledgement for that, but by at most 50 ms, which is less than one round trip.

**Fix.** The delay lasts until the fault is served, or the lease lapses. The page then stays for a sixteenth of the wait, so that the caller gets it.

**Wrong guess.** That alone gave 8 loads, and then `SIGBUS`. The update of the file dropped all its pages with a probe, which waited for the same fault. So it took the page first, and meanwhile the session's lease lapsed, which nothing renewed.
Updates now drop only the filled pages, the kernel no longer drops pages when attributes change, and a waiting fault renews the session.

A clone's page, which is fetched again if its file changes during the read of a layer, had no deadline and could starve too. It now waits in the same way. No test shows that case.

**Test.** `test_faults_complete_beside_a_busy_and_distant_writer`. The tester's load made 193 loads in 80 s, and the longest took 2.3 s.

**Cost.** At that distance, each such fault delays the writer by 0.2 to 0.5 s.
