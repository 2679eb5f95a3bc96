# A peer behind a broken path kept its node's whole budget

**Found by.** The project's simulator, in seed 34210.

**Symptom.** After the cut of one client's path, its leader sent no data to any client for over 20 s. Their reads neither completed nor failed.

**Cause.** Only an unanswered ping frees the grant of a peer. The client had answered the last one, which preceded the last chunk, and the node had no reason to send another.
That grant can be the whole budget while the budget is small: after a restart, or after losses.

**Fix.** While another connection waits for a grant, a peer that holds one is pinged once it has answered nothing for 0.2 to 0.4 s.

**Cost.** None was found. The fleet simulator's `cap-upgrade` had 1 error before this fix and 366 after it, but that is the spread between executions. These are the totals of seeds 1 to 21, with
`--nodes 100 --volumes 4000` at `aeee853`. "Without" also undoes the [rule for seed 2934](late-timeouts.md), which came in the same commit.

| | Failed seeds | Elections | Failed operations | In one seed |
|---|---|---|---|---|
| Without | 17 | 13 | 6,504 | 0 to 2,090 |
| With | 18 | 13 | 6,481 | 0 to 2,117 |

**Test.** `SilentPeer.HoldsNoBudgetAfterItHasAnsweredEveryPing`.
