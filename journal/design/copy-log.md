# A voter that acknowledges entries while it copies

## Problem

The loss of a leader [stopped its group](../bugs/failover-waits-for-copy.md) for the 19 s that a returned follower still had to copy.
The obvious fix lets that follower acknowledge entries. Working through it showed two new faults that the old rule had prevented:

1. Leader A commits with the copying voter C while B is paused. A is lost. B lacks the entries and gets no vote, and C cannot serve.
2. In the same state B returns, is behind A's log, and starts a copy too. The loss of A then loses the volume, after a single permanent failure.

## Options

| Question | Choice | Rejected |
|---|---|---|
| When the follower takes entries | Only while the leader has no other quorum | Always: every copy would hold all writes of its duration in memory, reach that bound under load, and then not help in a failover |
| Where its log starts | At the leader's applied entry, sent with the configuration. This usually costs one more small pass | At the state that the pass has captured: the leader may have released those entries. At the leader's base: the configuration there is unknown |
| Fault 1 | C becomes a leader that only sends its log and hands over. This needs no new message | A request for entries between followers: it would need its own rules for conflicts and terms |
| Fault 2 | The leader pins those entries, in its segment | Telling B to wait for C: C may never return. A pin on the heap: after a restart, the leader would have to pin everything |
| Group sizes | Three voters. Then only the leader ever needs a pin | Any size: followers would need the pin too, in each append |

The first draft kept the log at the end of a pass and committed it through the floor, as an ordinary replica does after a restart. That is wrong
if the log predates the chunk that raised the floor, hence the rule that drops it. It was found by reading, before the model ran.

## Evidence

| Check | Result |
|---|---|
| Spin, 3 terms and 2 entries (in CI) | 3.9 million states, no violation, 19 s |
| Spin, 2 terms and 3 entries | 17.1 million states, no violation, 117 s |
| Eight planted bugs in the model | Each violates a property. Unpinning for any leader needs three terms |
| 3,001 random seeds | 291 started a copy log, 234 committed through it, 47 dropped one, and 9 supplied entries. None failed because of it |
| 6,000 more seeds, without a root | 506, 406, 83 and 25 of them did so. All passed |
| Real processes, with the follower's link at 1 MB/s | A write succeeds after the leader's loss, with over half of the copy left. With 0.3.0 it fails |

Two planted bugs in the code were at first not caught: no scenario had a write between the start of the pass and that of the log, and the third
voter's copy was too short to be seen. Only 34 seeds reach the supply, so that path rests mostly on the model and its scenarios. Membership changes are not in the model.
