# Writers behind a sudden cap lost their attachments

**Found by** the simulator's `Roles/CappedLink.*/2`, which had been [disabled](sudden-cap.md#writers-behind-the-cap-lose-their-attachments). All figures here are simulated.

**Symptom.** A machine with 72 writers gets a quarter of the rate that they need. On 3 of 24 seeds a write timed out, which ended its attachment.

**Cause.** A writer has one data connection. Its budget falls only with lost pings, and it has one ping open, behind its payload. In the trace, a writer still had 128 KiB five seconds after the cap.
Meanwhile each writer handed whole writes to TCP, so the link dropped packets for 5 to 8 s. One connection reached TCP's exponential backoff and was replaced. The write then started again with 2 s left,
while the closed connection still delivered its 490 KB.

**Options.** Each row has 16 seeds. A near miss is a write that reached 9.5 s with under 3 s of progress.

| Option | Failed seeds | Near misses | Mean drops |
|---|---|---|---|
| None | 3 | 12 | 6,959 |
| Reset a connection at its close | 2 | 5 | 6,569 |
| Count the control connection's round trips for the budget | 0 | 8 | 6,084 |
| 8 KiB once TCP repeats a payload and the control connection answers | 0 | 3 | 5,361 |
| The last, and the reset | 0 | 2 | 5,297 |
| **Those two, also after progress of the data connection, and no payload on a stalled connection** | 0 | 0 | 4,012 |
| 8 KiB whenever TCP repeats a late payload | 0 | 0 | 4,308 |
| That, the reset, a replacement after 1.25 s, and 1 KiB instead of 8 | 0 | 0 | 2,825; the link was only 93% used |

The unconditional rule would throttle every writer whose leader dies. The early replacement would keep a client from finding a proxy for a path that drops large packets.
For that reason the new rule does not mark the link as saturated either. Applying it to nodes too changed the drops of two other cases by under 10%, so only clients have it.

**Result.** The case is enabled again, and passes on its own seed and on 40 others. The cases with leaders, with all roles, and with all roles and restarts each passed on 12 other seeds.

**Readers** cannot see the retransmissions of their input. For them the same rule applies if the data connection is stalled while the control connection answers. With 72 readers, that lowered the mean drops from 5,560 to 4,797.
One of 24 seeds had an election without it, and none of 32 with it.

**Why a timeout still ends the attachment.** A write does not time out while its data moves; here it had not moved for 7 s. Once a write has an unknown outcome, no later write of that attachment can be ordered after it.

**Cost.** A client whose payload is dropped while all its round trips are late has a floor of 8 KiB for 4 s. The budget itself grows again with each timely round trip.
Closing a socket takes one more system call. A reset can be lost, and the other end then notices the close at its next send, or after a minute.
