# The retry of an operator's command undid a later one

**Found by** an independent tester, beside [the same fault of an update](retried-update-undid-a-later-one.md).

**Symptom.** A drain took effect, and its answer was lost. Another operator cancelled the drain, the first command's retry started it again, and both succeeded. The same held for upgrades and tenants.
A retry of `cache delete` deleted a later publication, if that came from a clone which was older than the call and did not watch the key.

**Cause.** The root applied these retries again.

**Fix.** The attempt fence remembers that an attempt of a call has started. It assumes so for a retry of a call that began before this leadership. At first, such a retry got `unknown_outcome` if it would change anything. The last section narrows that.
A client whose earlier attempts were all refused starts a new series of attempt numbers, so a mere redirect does not look like a retry. No record or message changes.

**Cost of the first fix.** If the leader failed after it had received such a command, and before it had committed it, the command gave `unknown_outcome`. Storing the call's id in each record would avoid that, but changes three formats.

**Tests.** `DelayedRequest.ARetryDoesNotRepeatACancelledDrain`, and the five tests after it.

## The fix failed an upgrade in a warm restart

In seed 5010159 of the simulator, the root leader's daemon restarted as it received the start of an upgrade, and the retry got `unknown_outcome`. A warm restart must fail no operation.
Only a later upgrade replaces the record of an earlier one. So that retry is now refused only if another upgrade has ended since the call began, or with `busy` while one runs. A finished record keeps the time of its end in the field for its next restart.
An upgrade that ends within the few milliseconds of such a retry still causes the error. The tests are `DelayedRequest.ARetryStartsAnUpgradeThatAWarmRestartHasLost` and the one after it.

## A new id let a copy of a refused attempt start

At first, such a client chose a new id for its call. The later attempts then no longer superseded the refused one. In seeds 6001585 and 6001997, a copy of that attempt drained a node after the cancellation of its drain.
The call now keeps its id, and its numbers only increase (`control/attempt_number.h`). The test is `DelayedRequest.ACopyOfARefusedAttemptDoesNotRepeatACancelledDrain`.

## The fix failed the other commands in every restart

An independent tester restarted the root leader's daemon 20 times beside four loops of `tenant update`, and 5 of 3,183 commands gave `unknown_outcome`. A plain `cluster upgrade` did the same, and a failover also failed `node drain`.
The check took "not in effect" for "overridden", although the first attempt had merely been lost with its leadership.

A retry is now refused only if the leader knows of a later change. No field is new:

- A deleted tenant keeps the key of its creation.
- An update compares the tenant's revision with the sequence from before its first attempt. The client sends that in the attempt's deadline, whose sequence no leader read before.
- The leader remembers which drains and which upgrade it has changed itself.
- The checks of `cache delete` and of an upgrade's start already needed a later change, and stay.

**Still open.** The records of a node and of a running upgrade have neither a sequence nor the time of the change. So a new leader cannot tell a lost attempt from one that its predecessor applied and another operator reversed, and it serves the retry.
That wrong answer needs two overlapping operators, a lost answer and a restart, in this order. Refusing instead fails commands in every upgrade. A full fix needs a new field in both records. A client of 0.4.0 has the same gap for a tenant's update.

**Tests.** `LostAttempt.*` loses the first attempt of seven commands in a warm restart and in a failover. Ten of its 14 cases failed before. `test_retry_of_a_cancelled_drain_after_a_restart` is the expected failure.
