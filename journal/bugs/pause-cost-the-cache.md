# A pause of `run` cost a job its cache

**Found** as a lead of [an earlier fix](pause-failed-root-request.md).

**Symptom.** A job that was paused while it waited for its clone started with an empty local directory, and published nothing, although the cluster had answered.

**Cause.** The waits for a clone and for its metadata counted the time in which `run` could not read an answer.

**Fix.** Both waits check the time regularly, and take a gap of 0.5 s for a pause. The wait for a clone still counts 0.25 s of each gap, so a job that is paused again and again still times out.

**Test.** `test_pause_of_a_job_does_not_count_against_its_cache_timeout`. No test pauses the load of the metadata.

## Another lead: a cache whose attachment lapses

Such a job fails, and the lead was that a new clone could still take its tree. It cannot: a cache's mount keeps only a bounded buffer, and the rest of its files is in the clone that it has lost, which its ttl then deletes.
Nothing was changed.
