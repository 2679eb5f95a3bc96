# A follower that was paused during an attach delayed the successor

**Found by** an independent, model-run test of availability.

**Symptom.** A takeover took 15.6 s. A follower had been paused for 6 s while the first writer attached, and led the volume afterwards.

**Cause.** The grant waited in the follower's socket, so the age that it carried was 6 s too low when it was read. A replica accepted another's bound only for a later renewal, and a writer that dies early has none.

**Fix.** A vote carries the grant if the attachment has had no renewal, and a bound for the same version replaces a later one.

**Why that admits nobody early.** Each replica has an upper bound of the time at which the client sent that version, and the lower of two upper bounds is one too. The sender reports only the age since its own latest stall, so a
[jump of its clock](copied-grant-age-from-a-jumped-clock.md) does not count. Had the follower's message been lost instead of delayed, it would already have taken the same kind of age from whichever voter led next. So no new assumption is needed.
Only an applied grant is sent, and only from feature level 3 on.

**Tests.** `test_takeover_under_a_resumed_follower_ends_within_10_s`, and `RenewalRound.AdmitsASuccessorOnTimeAtAFollowerThatWasPausedDuringTheGrant`, which also fails for an early successor.
