# The retry of an operator's command undid a later one

**Found by** an independent tester, beside [the same fault of an update](retried-update-undid-a-later-one.md).

**Symptom.** A drain took effect, and its answer was lost. Another operator cancelled the drain, the first command's retry started it again, and both succeeded. The same held for upgrades and tenants.
A retry of `cache delete` deleted a later publication, if that came from a clone which was older than the call and did not watch the key.

**Cause.** The root applied these retries again.

**Fix.** The attempt fence remembers that an attempt of a call has started. It assumes so for a retry of a call that began before this leadership. Such a retry gets `unknown_outcome` if it would change anything.
A client whose earlier attempts were all refused starts a new series of attempt numbers, so a mere redirect does not look like a retry. No record or message changes.

**Cost.** If the leader fails after it has received such a command, and before it has committed it, the command now gives `unknown_outcome`. Its retry used to succeed. Storing the call's id in each record would avoid that, but changes three formats.

**Tests.** `DelayedRequest.ARetryDoesNotRepeatACancelledDrain`, and the five tests after it.

## The fix failed an upgrade in a warm restart

In seed 5010159 of the simulator, the root leader's daemon restarted as it received the start of an upgrade, and the retry got `unknown_outcome`. A warm restart must fail no operation.
Only a later upgrade replaces the record of an earlier one. So that retry is now refused only if another upgrade has ended since the call began, or with `busy` while one runs. A finished record keeps the time of its end in the field for its next restart.
An upgrade that ends within the few milliseconds of such a retry still causes the error. The tests are `DelayedRequest.ARetryStartsAnUpgradeThatAWarmRestartHasLost` and the one after it.

## A new id let a copy of a refused attempt start

At first, such a client chose a new id for its call. The later attempts then no longer superseded the refused one. In seeds 6001585 and 6001997, a copy of that attempt drained a node after the cancellation of its drain.
The call now keeps its id, and its numbers only increase (`control/attempt_number.h`). The test is `DelayedRequest.ACopyOfARefusedAttemptDoesNotRepeatACancelledDrain`.
