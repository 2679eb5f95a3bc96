# A root leader on a very slow link kept its leadership

**Found by.** An independent tester on separate machines, where 12 of 1,613 jobs failed.

**Symptom.** In the simulator, the leader's machine has a full link of 0.5 MB/s, and other machines create 192 volumes. In three of three seeds, 17 to 64 calls fail. At 0.1 MB/s an election replaces the leader, and none of 120 creations fails.

**Cause.** The root's entries have priority on a full link, so they commit, and no stall is detected. The sessions and the clients' requests have no priority, and wait for retransmissions.

**A failed attempt.** A handover as soon as the link counts as saturated removed the failures in two seeds, and left 40 in the third. It also hands over at 2.5 MB/s, where no job fails today and `RootCappedLink.*` requires the term to stay.

**Fix.** A leader that is [much slower than its followers](../design/slow-nodes.md) hands over, and new volumes avoid its machine. One of 24 new seeds still has failed calls, against 17 before.

**Test.** `RootOnVerySlowLink.FailsNoJobOfAnotherMachine`.

## The handover came too late again

Once a root leader [stayed through a burst](overloaded-root-suspected-its-nodes.md), that test failed on 4 of 48 seeds. In one traced run the link dropped packets for 4 s before it counted as saturated. In another, the leader missed reports before the
median of its own delay had risen, took that for the silence of the fleet, and stayed for 10 s. A third, whose handover took 8 s although the link was saturated, was not explained.

A budget that losses have lowered now counts like saturation, and the upper quartile of the delay decides whether the leader was fast. All 48 seeds then passed. Resigning without waiting for the successor's log gained nothing more.

## The error said that no node had answered

That part is fixed. A client whose request is late starts one search after another, and each finds the leader. A call that timed out just after such a start was described from a search without results.
It now says that the leader did not answer in time, if a search has succeeded within the last 2 s. The test is `Gateways.BlameTheLeaderForARequestThatOnlyItHasNotAnswered`.
