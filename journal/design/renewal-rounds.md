# Renewals as quorum rounds

In the product, from feature level 3 on. [docs/design/renewals.md](../../docs/design/renewals.md) describes the protocol.

**Problem.** A renewal was a log entry, so it committed behind the volume's data. On a capped link that took longer than an attachment lasts, above all when the faster
follower restarted. Admission, traffic classes and budgets for overdue entries had each shortened that wait, and `cap-upgrade` still failed 18 of 21 seeds.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| How does apply know that a write is in time? | Trust the leader to append the lapse first; log the new expiry before a write that needs it; a flag on each entry | The lapse first, **and** the flag `kIsRenewed`. A new leader accepts writes before it has applied the grant, so it cannot always see that a lapse is due. Tracking the state at the end of its log would repeat apply. With the flag, a path that forgets the check gets a retry, not a stale write |
| What does a write without that flag do? | End the attachment; ask for a retry | A retry. A new leader can lack an unconfirmed renewal that a later one has, and only one kind of entry should end an attachment. The model's `BUG_REPORT_EXPIRED_BEFORE_LAPSE` needs three terms to show it |
| When may a restarted leader confirm? | After its new no-op; once any entry of its term is applied | The latter. The rule guards against a lapse in the log of an earlier *term*, which the term's first no-op has settled. The new no-op can wait for seconds behind data, which is the case of an upgrade |
| How does a restarted leader know that it has appended the lapse? | Scan the log; store a flag; compare the next stamp with the expiry | The stamp, which needs no state: a lapse is stamped at or after the expiry, and stamps never decrease |
| When does a new voter learn the renewal? | Before it becomes a voter; before the old voters leave | Before they leave. In the joint phase every quorum has an old majority anyway, and renewals go on while a learner waits |
| Who gets a renewal at once? | All members; the quorum | The follower that is not on standby. The other gets it in the packet of its next heartbeat and does not answer, so a renewal costs as many wake-ups as its entry did. Idle CPU was not measured |
| Where does the ttl start? | At the stamp of the lapse; at the expiry that the lapse carries | At the expiry, as before. Until then each replica counts from its own stored renewal |

**A wrong guess, found by an independent test:** that a candidate may trust the age in a vote, as a follower trusts the age of an entry. A voter whose clock had jumped moved the new leader's
send time back, and a successor came 8.4 s early. The model has one clock rate, and could not show that. An age now counts only as far as the client's clock confirms it, and not at all before the grant is applied
(`RenewalRound.DelaysASuccessorAlthoughTheClockOfAVoterJumps`).

**Open:** the age of a *logged* grant or renewal is still trusted in a copy chunk and in an entry, as in 0.3.0. A test saw a successor 2.25 s early, after a learner had copied the grant from a follower whose clock had
jumped, and had become the leader before any renewal. Ignoring that age would delay a successor by up to 9.5 s after every such copy, and a new replica cannot see the jump. No fix was built at first;
[a later one](../bugs/copied-grant-age-from-a-jumped-clock.md) limits the age at the sender.

The same tests found that a renewal which was refused on both of its connections was repeated twice, so its copies doubled in every round. A repetition now has a new attempt number.

## The model

`tests/model/renewal.pml` was written before the code, and found no fault in these rules. The first version of its membership search had 31 million states and took 99 s. Clearing the heap of
a deposed leadership, and checking the invariant "every leader knows the confirmed renewals" instead of its consequences, gave 1.7 million.
One planted bug turned out to be harmless, and was removed: setting `awaits_lapse` at the switch for an attachment that has already expired. No renewal is accepted after the expiry, and no write is covered.

## Results

All figures are simulated, on scaled-down fleets with 40 volumes for each node. A run fails on any election, error or rebuild, or if the capped link is under 80% used.

**Wrong guess: that the rounds alone would pass R7.** With 100 nodes, seeds 1 to 6 all failed before, with 1 to 131 errors each. With the rounds, 5 of 6 still failed, with up to 65 errors.
No attachment lapsed any more, but nearly all errors had been timeouts of reads. A log of each timeout and election, on 40 nodes, showed these causes:

| Symptom | Cause | Change |
|---|---|---|
| A read timed out while others of its channel completed | A replica sent it back after 5 s without a grant for its connection, or while a restarted leader's no-op waited. That refusal erased its time in the queue | A connection that awaits its turn in a moving budget counts as moving. A refusal with `kIsCongested` keeps the time |
| A read that had waited 7 s in a queue timed out after two reconnections | Each reconnection halved or discarded that time | The discount is removed |
| A leader stepped down 2 s after the cap | It waited 1.5 s for its quorum. More had been rejected, since a call's timeout counted 8 s from the leader's last answer | 3 s on both sides, and 6.5 s after the last progress. At first that applied to any leader that counted as lossy. One whose input is cut does, and was replaced only after 5.4 s. So the leader's own 3 s need saturation, and without a quorum it stops its warning |
| A write of 1 MiB on a link of 64 KiB/s timed out | The whole frame was in TCP, so no backlog moved. After that fix, a late probe caused a handover, which discarded the transfer | Late output that TCP sends without retransmitting is progress, and prevents a handover |

| `cap-upgrade` | Before | After |
|---|---|---|
| 100 nodes, seeds 1 to 6 | 6 fail, with 303 errors, of which one is a lapse, and one election | None fails |
| 40 nodes, the 60 new seeds 201 to 260 | Not run | No error, lapse or rebuild, and at least 83% of the link used. **4 fail, with 5 elections by timeout** |

**R7 is still missed by those elections.** In each one that was traced, the first second of the cap dropped everything that a leader sent to both followers, on both connections, and so its warning too.
A longer election timeout would miss R3. Extending it after any late heartbeat was not built, since busy CPUs cause those all the time.

With 50 real nodes in five network namespaces, one run each of a sudden cap and of an upgrade beside a cap had no election and no expiry. That upgrade had restarted only 42 nodes after 70 s, and in another run it had not
ended after 90 s. The cause was not examined; the upgrade waits for groups whose follower is outside the log. Random seeds 10,000 to 12,999 pass.

## One deadline

The call clock had three kinds of grace, two of which followed the saturation flags of either end, and a separate measurement between answers. They are replaced by one input: whether payloads
move at a leader's answer. One test at 9.5 s remains. A pure rule, "fail 8 s after the last progress", breaks the simulator's bound of 10 s whenever a backlog of 2 s is followed by an outage.

| Progress that a call needs at 9.5 s | Of the 10 known late seeds at `4f265de`, still late | `CappedLink.*/2` |
|---|---|---|
| 1.5 s (kept) | 8 | No timeout in 16 seeds. The least progress was 1.6 s |
| 1.5 s, in the current term | 7 | Not run |
| 2.5 s | 3 | A timeout in 1 of 24 seeds, and in two other runs |

A write whose attachment has ended is not deferred at all. The higher threshold was landed first, and undone: an error on a capped link ends a job, while a late call that makes progress does not. [The cause of those seeds](../bugs/false-saturation.md) is fixed instead. What remains are real queues: in seeds 169 and 2922, budgets of under 64 KiB and a series of faults gave a write 3.1 and 3.2 s of progress, which no threshold separates from a capped link. In 169 the only follower catches up at the full rate for 5 s, and the write then completes.
The checker did not know of progress. It now counts the bound of a write from the first complete transmission, which it sees on the network. That is weaker by one case: it accepts 10 s more
for a write that an outage kept from being sent. The bound of reads is unchanged. Moving such seeds to a list of expected failures was tried first, and undone.

Seed 203 was a fault of the rule. A queue counts as moving for 4 s after its last transfer, so one transfer gave a write over 1.5 s of progress. That time now counts only once a further transfer follows, or while the client's own link is saturated: without that exception, writes failed in 1 of 10 seeds of `CappedLink.*/2`. The fleet figures above precede this change.
Before these two changes, late calls may have been more frequent than in 0.3.0, which had about one in 12,000 seeds: 3,000 new seeds had none, but each of three builds had one or two among the 400 of `seeds.txt`.

## One rule of progress

The plan was to hand over after 2.5 s without a commit, whatever the cause. Without the test of the link's rate alone, a capped leader already handed over up to 17 volumes in one run of `cap-upgrade`, and
5 of 8 runs of `CappedLink.*/5` had a handover. That is allowed, but it discards partial transfers and gains nothing if the writer is on the same machine. So the tests of the cause stay.
A trace of a real leader with 30% loss showed why it was late: its rate was averaged over windows of up to 3 s, and a lossy link moves data in bursts. The idle time now counts from the last burst, and round trips from the start of the wait.
In 8 runs the slowest write took 2.6 to 5.5 s. Before, 6 runs had 2.7 to 5.4 s, and one further run failed the write at 8 s, so the gain is not shown.

"Try another path" failed if only large packets were dropped towards the only follower. The side that noticed moved to a proxy, but the other side reconnected directly, and its connection won. Counting
retransmissions as silence, which was the first guess, changed nothing. A side that has just moved to a proxy now keeps its own connection.

## Removing the old heuristics

Each was switched off alone, in `cap-upgrade` on 40 nodes with four seeds that had failed before, and in the scenarios of slow, capped and saturated links. Drops vary by about 2,000 between seeds, so only large differences count.

| Without | Failed runs | Elections | Mean drops | Unused share | Scenarios that fail | Kept |
|---|---|---|---|---|---|---|
| Nothing, 12 seeds | 2 of 12 | 0 | 9,694 | 18% | | |
| The class and budget of overdue entries, 12 seeds | 0 of 12 | 0 | 7,173 | 12% | `MinimalBudget`; `CappedLink.*/2` at the threshold of 2.5 s | **Only in the root group, and below level 3** |
| Write admission | 4 of 4 | 1 | 26,844 | 27% | `LogSpace` | Yes |
| Admission windows for single followers | 0 | 0 | 7,948 | 14% | `SlowMajority` | Yes |
| The class of the first replica | 1 | 0 | 9,997 | 18% | `CappedLink.*/2` at that threshold | Yes |
| One leader's warning for all leaders | 1 | 1 | 10,165 | 18% | Its own | Yes |
| The attribution of losses | 1 | 1 | 11,019 | 18% | `CappedNeighbour` | Yes |
| Duplicates while the link is lossy | 2 | 1 | 9,050 | 18% | | Yes |
| Pings to all peers while congested | 1 | 2 | 7,999 | 16% | | Yes |
| The longer silence on a saturated link | 0 | 0 | 11,035 | 18% | | Yes. No gain is shown, but the simulator has no TLS handshakes |
| Probes of proxies in the first 2 s of saturation | 1 | 0 | 10,477 | 19% | | Yes |

So the hope that most heuristics served only the renewals was wrong. They keep the link from dropping packets, which causes elections whatever a renewal is.
