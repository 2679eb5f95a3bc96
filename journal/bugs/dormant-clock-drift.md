# Clock drift in a dormant group ended the next attachment

**Found by** an independent tester, from the code, and reproduced in the simulator. No release had dormant groups.

**Symptom.** A follower's clock runs 10% fast while its group is dormant for 100 s. A writer attaches, and its first write gives `expired`.

**Cause.** Group time follows the fastest member, and an awake group adopts that member's lead in small steps. A dormant group exchanges no time. The leader stamped the grant with its own time, and then adopted the whole lead of 10 s from the follower's first message.

| Option | Result |
|---|---|
| The grant waits for the time of every member | A silent member would delay each attach. Not built |
| A shorter refresh interval | It only raises the tolerated rate, and costs the CPU time that dormancy saves. Not built |
| The follower takes the leader's time at the first append | Not enough: a follower that wakes first has already sent its own time |
| The same, and until then its messages have the time at which it became dormant | Chosen |

Setting a follower's group time back is safe for the same reason as a backward step of its clock: a leader never stamps an entry earlier than the previous one.

**Test.** `DormantClockDrift.DoesNotEndTheNextAttachment`, for each replica and both orders of waking. It failed for both followers without the fix.

**Cost.** One store of the hard state when a follower wakes. The state is on the heap, so a daemon that restarts reports its own time. It restarts awake, and so has usually done that before the next grant.
