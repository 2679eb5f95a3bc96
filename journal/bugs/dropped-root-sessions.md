# A deletion fails while two sessions with the root leader are broken (open)

**Found by** an independent tester.

**Symptom.** The established connections between the root leader and two nodes of a volume were dropped silently. Of the 8 deletions that followed, the 7 that started in the first 6 s gave `unknown_outcome`. With both paths cut completely, 3 of 8 did. The message is true, and nothing is lost.

**Cause.** The leader suspects a node after 3 s of silence, and `may_report_soon()` then ends the deletion's wait. The node finds the leader by a probe after about 2 s. But it keeps its session for 6 s, because a leader that answers probes may only be busy (`RootSession::handle_leader`).

**Not fixed.** Two changes were considered, and neither was built.

- The node could replace its session as soon as a probe is answered while its kernel retransmits. But the kernel also retransmits on a full or lossy link, where each new session sends the node's whole inventory again. That needs measurements under overload, and it does not help with a cut path.
- The deletion could wait for suspect nodes until its timeout. Then every deletion beside two dead nodes would take that long, and the 6 s would still use most of it.

**Test.** `test_deletion_while_two_root_sessions_are_broken` is an expected failure. It cuts both paths in the simulator.
