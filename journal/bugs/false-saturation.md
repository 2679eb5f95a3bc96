# Failing peers made a client throttle its own link

[A later entry](series-of-faults.md) fixes what this one leaves open.

**Found by.** The project's simulator, in seeds 7660, 15218 and 59891 at `4f265de`. It is also the cause that [late-timeouts.md](late-timeouts.md) left open.

**Symptom.** A read took 11.2, 10.0 and 18.5 s.

**Cause.** In all three, nodes crashed, paused or were cut off several times a second. The client took the unanswered pings for drops on its own link, and marked that link as saturated.

| Seed | What followed |
|---|---|
| 7660 | The mark alone deferred the read's timeout. No payload byte reached the client in those 11 s |
| 15218 | Its budget fell to the minimum, so a reply of 1.2 MB arrived at about 16 KB/s on a link with a latency of 0.25 ms. That counted as a moving queue |
| 59891 | The same at about 60 KB/s, with round trips that varied by 56 ms. Each crash started the reply again |

**Fix.** Only payloads that move defer a timeout. And a budget falls below its initial 128 KiB only if a ping was answered after 0.2 to 1 s within the last second, as TCP's retransmission does. A failed peer answers later, or never.

With only the first change on `4f265de`, so that the executions stay the same, 7660 and 203002 pass. With both, 12 of the 14 seeds of this entry and `late_seeds.txt` pass, against 4. That is weaker evidence, since the second change alters the executions. 59877 and 65427 still fail there.

| A loss lowers the floor | Losses that left it near its minimum, in seeds 0 to 149 | Failed runs of `cap-upgrade`, 40 nodes |
|---|---|---|
| Always | 79 | 0 of 6 |
| Only beside a retransmitted ping | 19 | 2 of 6, by elections |
| Only if no ping was in time for 190 ms | 21 | 3 of 6, with twice the drops |
| **Always, but below 128 KiB only beside a retransmitted ping** | Not counted | See [renewal-rounds.md](../design/renewal-rounds.md#results) |

The first two steps, and the warning to followers, must stay unconditional: they are all that acts in the first second of a real cap.

**What remains.** A cut of 0.2 to 1 s looks exactly like a retransmission, so a series of short cuts can still lower a budget to its minimum.

**One cut is no longer enough.** After unrelated changes, seed 302460 failed again: with budgets near their minimum, a read took 19.3 s. The first attempt demanded 0.25 s more progress for each reconnection before a call may outlast 10 s.
That ended this read, but another then took 11.0 s with 2.9 s of real progress, so it was dropped. A floor now falls below 128 KiB only beside two late pongs that are 50 ms to 1 s apart, since the end of one cut releases its pongs together.
In the 413 seeds of `seeds.txt`, a loss left a floor below 32 KiB 116 times, against 161 with one such pong. `cap-upgrade` on 40 nodes passed the 32 new seeds 301 to 332.
Seed 302460 passes, but that is no evidence: its execution has changed, and it also passed with the threshold of one. Several short cuts within a second still have the old effect.

**Tests.** `LateTimeout.IsNotCausedBySaturationWithoutProgress`, `FailingPeers.*` and `CongestionLimitTest.StaysUsableIfPeersFailBesideJitter`.

`FailingPeers.DISABLED_DoNotStarveTheReadsOfAClientByShortCuts` shows what remains. With round trips of up to 80 ms and two followers that are cut off in turn for 250 to 700 ms, a read of 1 MiB took over 9 s in all of nine runs. Without that jitter, it took under 10 ms.

**A further attempt.** In seed 862862 at `1d578aeb`, faults lowered a client's floor to about 10 KiB while it had no payload, and a read then ended after 10.1 s. So a floor fell below 128 KiB only while payloads moved or waited.
That changed nothing: with and without it, 103 of 400 seeds had a floor below 32 KiB. It also raised the drops of 72 capped readers by 5%, and was not kept.

The series of faults remains too. In seed 2837 at `3632d0a2`, a write of 1 MiB was sent five times with a budget of 36 KB, and ended after 15.5 s. Later commits have changed that execution.
