# Concurrent verifications reported silent voters

**Found by.** An independent, model-run test of the core.

**Symptom.** `volume verify` of a healthy volume exited with 8 beside other such commands.

**Cause.** A replica kept only its latest verification, and a client gives up after three that were missed.

**Fix.** A replica keeps every verification for as long as a client may ask for it. They share one scan, which repeats until each
has seen every page.

**Test.** `Verification.EveryVoterAnswersEachOfSeveralConcurrentCalls`.
