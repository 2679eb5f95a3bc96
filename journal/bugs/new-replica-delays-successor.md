# A new replica delayed a successor after a restart

**Found by** an independent tester: a takeover took 15 s after an upgrade and a drain.

**Cause.** A successor waits 9.5 s on the leader's own clock from an upper bound of the last renewal's send time. A new replica derived that bound from the one for the grant, plus the attachment's age on the client's clock.
A copy source reports the grant's age [only since its latest stall](copied-grant-age-from-a-jumped-clock.md), and a restart is one. So the bound for the grant was late by the attachment's age at the restart, and so was the bound for each later renewal, up to that renewal's arrival.

**Fix.** A message with a renewal also has the part of its age that has passed since the sender's latest stall. The receiver believes that part, as it does in an entry or a copy, when it first stores that renewal.
The value is a trailer, which release 0.4.0 ignores, and whose absence means zero. So it needs no feature level.

**Test.** `RenewalRound.AdmitsASuccessorOnTimeAtANewReplicaAfterRestarts`: the successor was 6.5 s late without the fix.

**Cost.** 8 bytes in each such message. If the sender restarts after the last renewal, a replica that first learns of it afterwards still counts from that restart. The takeover then ends within 10 s of the last fault, but not of the writer's end.
