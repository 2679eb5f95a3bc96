# Timeouts came late after faults

Its rule for timeouts is superseded by [renewal-rounds.md](../design/renewal-rounds.md#one-deadline), and its open part by [false-saturation.md](false-saturation.md).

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

Calls were still late in 8 of about 40,000 seeds. Time across reconnections counted as a queue, and a client's isolation as the
saturation of its link. A higher threshold cannot separate them: such calls reached 8.0 s, and those on a full link as little as
6.5 s. Discarding the queue time after any two reconnections made calls time out in 8 of 40 runs of `CappedLink`.

A log of every call that was open after 9.5 s showed the difference. All 1,120 on capped links had waited over 3 s in a queue on their
last two connections, and only 10 of 95 in random runs had. That condition still made calls time out just after the cap of a client's link, in
4 of 60 further runs. So a call now needs 1.5 s, of which the previous connection counts half, in a queue that has moved in the last 3 s. This is checked
once, at 9.5 s. In 420 variations of the late seeds, calls that were open after 9.6 s fell from 102 to 35. With 2 s they fell to 22, but `CappedLink` case 2 had timeouts.

In seed 2934 the time since the leader's last answer still counted, because the client took the outage for its own saturation. It no longer does. That
applied to 11 of the 19 calls that were deferred in those of seeds 0 to 99,999 whose latency can exceed 11 ms, and to none of 2,432 on capped links.

Seed 50910 failed again when [another fix](report-behind-large-reads.md) changed its execution. Its read spent 7 s on nine reconnections, and then 2.6 s in a queue. A call is no longer deferred
after more than five. None of 6,052 deferred calls on capped links had more than two.

**Open, after built attempts failed.** The rest wait in a real queue, as in seed 7861. Jitter of over 25 ms looks like a full buffer, and faults lose pings, so a
budget falls to its minimum, at which a read of 1.5 MB takes over 10 s. These rules for counting a lost ping were built:

| A lost ping lowers the floor | Seconds of false saturation, in seeds 0 to 15,000 with over 18 ms of latency | Failed runs of `CappedLink.*` |
|---|---|---|
| Always, as in the product | 973 | 4 of 360 |
| Only beside a retransmitted ping | 286 | 5 of 264 |
| Only if also no recent ping was in time | 71 | 0 of 120, but up to twice the dropped packets |
| Unless a recent ping was in time and none was retransmitted | About 500 | 8 of 360 |
| Always, but it is forgotten without a retransmission | 473 to 683 | Not run |

None is kept: each that was run on capped links dropped more packets, and with the fourth, three other seeds had late calls. Failing such calls after a change of leader
was not built, since it would also fail writes on a link that is really saturated. Seed 51775 would need that: without jitter, its write waits over 1.5 s in a queue, and the leader then steps down.

Three further seeds, at `aeee853`, show that a series of faults suffices, without jitter. A ping that is lost to one node while another answers counts as a drop on the client's own link,
and two of those within 8 s as its saturation. A read then seems to have waited in a queue for over 1.5 s, so its timeout is deferred at 9.5 s:

| Seed | Longest latency | Faults | The client's budget falls to | Time in the queue at 9.5 s | The read takes |
|---|---|---|---|---|---|
| 27235 | 0.4 ms | Pauses of nodes, and cuts of the client's paths | 1 KiB, its minimum | 4.6 to 4.8 s | 11.6 s |
| 65427 | 0.6 ms | Overlapping pauses of four nodes, and two cuts | 16 KiB | 2.6 s, which is two gaps between the answers of a paused leader | 9.96 s, and over 10 s on the client's fast clock |
| 94764 | 5 ms | Pauses and isolations of nodes, and delayed frames | 1 KiB | 3.4 s; no leader answers for the next 3.6 s | 12.9 s |

They need one of the rules above, so no further fix was built.

In seed 33674 a connection had answered a ping after a partition of 25 s. It then counted as silent only after as long again, and
meanwhile held its node's whole budget. In seed 36099 only the path from a node to the root leader was broken. Each command that still
arrived restarted the node's timeout, so it never looked for a proxy. Now only the answer to a report does (`RootOneWayPath.*`).

**Test.** `LateTimeout*`.
