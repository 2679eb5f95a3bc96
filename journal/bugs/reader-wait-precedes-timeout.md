# A wait for readers preceded a whole timeout

**Found by.** The project's recorded histories, which had about 0.2 s of margin.

**Symptom.** Without a majority, a call on a writer's mount failed only after 9.75 s. A busy machine could take it beyond 10 s.

**Cause.** The call waited 1.75 s for readers that could no longer report. Its next request then had a timeout of 8 s of its own.

**Fix.** While a query for readers is open, a writer's request counts from the start of the stall of its attachment, by at most 1.75 s. A renewal
shows that stall within 1.25 s, so the call fails 8 to 9.25 s after the outage began. It still survives 8 s in which nothing can commit.
If a paused reader causes the wait and the outage begins only at its end, the call still takes 9.75 s, of which the outage is 8 s.

**Test.** `TimeoutAfterReaderWait.*`.
