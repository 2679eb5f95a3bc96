# A copying voter kept handing over to one that could not lead

**Found by** seed 560 of the simulator at `ba0519de`.

**Symptom.** A volume with three running replicas answered no read for 10 s, and had an election about every second.

**Cause.** The voter with the longest log had corrupt entries, and stepped down in each of its terms. The second voter lacked entries of the third, which was copying. That one was elected to
[supply its log](../../docs/design/copy-log.md), but handed over at the first answer, which came from the corrupt voter. So the second voter never got the entries that it needed to be elected.

**Fix.** A supplier hands over only from its next heartbeat on, and supplies both voters until then.

**Cost.** A failover that needs a supplier takes up to 275 ms longer.

**Test.** `CopyLog.SuppliesBothVotersIfTheLongerLogHasACorruptEntry`.

## Clients repeated their reads without a delay

In seed 5009216, a client sent a read every 150 µs while a supplier led. The supplier refused each read as if it did not lead, and answered the client's next probe as the leader, which ends the client's delay.
It now asks for a retry, as it does for other requests. The test is `CopyLog.MakesNoClientRepeatItsReadWithoutADelayWhileItSupplies`.
