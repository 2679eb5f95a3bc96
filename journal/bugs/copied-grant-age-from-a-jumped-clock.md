# A copy from a node whose clock had jumped admitted a successor early

A copy chunk and an entry carry the age of a grant, so that a replica which stores it late does not delay a successor. The sender computed that age on its own clock. If that clock had jumped, the receiver
took the grant for old, and as a leader admitted a successor while the first writer still relied on its attachment: 8.0 s early in `RenewalRound.DelaysASuccessorAlthoughTheClockOfACopySourceJumps`.

| Option | Result |
|---|---|
| The receiver ignores the age | Delays a successor by up to 9.5 s after every copy. Not built |
| The receiver ignores it after a skip of group time | A new replica has not seen the skip. Not built |
| The sender counts only the time since its latest stall | Chosen |

The first analysis looked only at the receiver, and concluded that no cheap fix exists. But the sender already measures its stalls for failure detection, and a jump looks like one.
The cost is a successor that waits for up to 9.5 s from the sender's stall or restart, and only if the receiver becomes the leader in that time. A jump below 100 ms is not noticed.
All scenarios and 1,501 new random seeds passed, with their bounds on takeovers.
