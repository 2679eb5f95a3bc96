# A client bypassed a stalled connection to the root leader only by chance

**Found by** a simulator test whose result changed with the order of timers.

**Symptom.** If the leader's machine accepted connections but passed no data, a call failed with `no_quorum` although other nodes reached the leader.

**Cause.** A client uses no proxy while it awaits a handshake, and each new connection started that wait again.

**Fix.** The wait counts from the start of the leader's silence.

**Test.** `RootBacklog.IsNotAssumedOfAnIdleLeader`.
