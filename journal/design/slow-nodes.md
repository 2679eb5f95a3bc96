# Telling a slow node from an overloaded fleet

**Problem.** On 100 machines, two that had lost over half of their CPU time to their host never handed over a leadership. One never finished the main job, and the run had 114 suspicions and 60 elections by timeout.
A root leader behind a link of 0.5 MB/s [failed the jobs of other machines](../bugs/root-leader-on-slow-link.md), and a leader that lost 20% of its packets [was replaced too late](../bugs/stalled-leader.md).
The [earlier rule](../bugs/starved-leader-kept-its-volumes.md) needed ticks that were 100 ms late, and left out the root group.

**Decision.** Each node measures one number, its delay, and every decision compares it with that of another node. [The design](../../docs/design/slow-nodes.md) has the rules.

## Options

| Option | Result |
|---|---|
| A flag from fixed limits, as before | Not built further. In a fleet near the limit, some follower's flag is always off |
| The process's share of CPU time | Not built. It misses links, and a machine whose daemons have priority while its network stack starves |
| Extra probes of round trips | Not built. They would change flow control, and the links already ping four times a second |
| A leader's median against its follower's median | With a common start of an overload, the leader's changes first, and it handed over to an equally slow node in two of the three `StarvedNode` scenarios |
| A leader's median against its follower's upper quartile | Chosen. The quartile rises 1.25 s earlier |
| The fastest follower as the successor | It gets all 24 groups of `SaturatedLink`, whose writes then took 34.2 s against a bound of 32 s. With a choice at random they are within it |
| A successor that may hand over again after 30 s | Not kept: a write that needs longer than that would be discarded again and again. The 30 s now count from the end of the successor's own slowness |
| Only round trips for the link | With 20 or 30% loss at the leader, the slowest write took over 10 s in 3 of 72 runs. Most pings pass such a link: the traces had a median delay of 0 to 32 ms while a write waited for 6 s |
| A saturated link counts as one retransmission timeout, and a leader with an overdue write resigns at once | Chosen: at most 5.1 s in 72 runs. The two were not measured separately |
| That resignation alone | Elections by timeout in 3 of 96 runs of `CappedLink`. The leader's view of its followers' logs was old, its candidate lost, and after a timeout it won again with the longest log |
| The follower that refuses such a candidate campaigns at once | Chosen: none in 72 runs of the three cases that had failed |
| The root waits for the third replica of a creation | Only if that node is not slow and the root is not busy. The late replica made nodes suspect that had reported 0.3 s before. That broke P1, and [is undone](../bugs/creation-returned-with-two-replicas.md) |

**A wrong guess.** After the first version, one operation of the simulated `cap-node` waited for 60 s instead of 18 s, and the handovers were blamed. But the old code has 20 to 60 s on four other seeds.
The rule that came of it stays for another reason: if the writer is behind the same link, a handover makes its data cross that link twice, and its renewals too.
The leader first learned of a local writer from its writes. In an upgrade of 50 real nodes beside a capped machine, restarted leaders saw none in time. Two runs had 74 and 151 new terms, and in the second, on two CPUs, 42 volumes were listed as not attached.
It now learns from the renewals, and the next run had neither.

## Results

| Case | Before | After |
|---|---|---|
| The main job's `pipeline` on 100 machines, one run each. Other changes are in the second run too, and its hosts withheld 9% of the CPU time instead of 15% | 11 failed jobs, 114 suspicions, 60 elections by timeout; one machine did not finish | None of these, and 171 handovers. The root avoided nodes of three machines, which were three of the four last to finish, and had lost 117 to 166 s of CPU time against a median of 5 s |
| Simulated: the root leader's link has 0.5 MB/s; 24 new seeds | 465 failed calls, in 17 seeds | 16, in one seed |
| Simulated: the same link has 2.5 MB/s, and 1,200 volumes are created and deleted; one seed | 14.3 s; the slowest other creation 2.0 s | 3.8 s; 2.6 s, which includes the handover |

The second run on 100 machines had neither the rule for saturated links nor the one for local writers. Its slow nodes had median delays of 42 to 123 ms, mostly from their links, and the typical node had 1 to 4 ms.

Two later runs handed over the root group from a healthy machine in the first seconds of the burst, within a second of its delay reaching 40 ms. The successor then suspected 480 nodes.
So below 90 ms the root leader now waits for 10 s. That rule has not run on those machines, and the suspicions after a failover under load remain.

**Cost.** A sort of 16 numbers and a pass over the links, four times a second, and no packet. A handover of the root group makes every node open a new session.

## What stands in the way

- Detection takes 2.3 s, so it cannot prevent the election that a [sudden cap](../bugs/sudden-cap.md) causes in its first seconds.
- In the seed that still fails, the root leader counted as slow from 7 s after the cap, and its request to campaign arrived 4 s later. A handover needs packets to pass the link that it is about.
- A slow follower still throttles the writes of its volumes once it lags by 1 MiB for a second. Without that, a fault of the other follower would [stall them for longer](../bugs/slow-follower.md).
- A machine that loses CPU time in slices of a few milliseconds, and whose link has no queue, has a low delay. A root leader there keeps its group.
