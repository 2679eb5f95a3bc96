# A job's concurrent requests evicted keys, and left a volume

**Found by.** An independent tester, before any release had the fault.

**Symptom.** A job that got `already_exists` for its output had evicted its tenant's keys, and left an empty named volume. Near a quota, a job evicted keys that it named itself, and started cold.

**Cause.** The job had begun to send all its requests at once. The root places them in any order, and neither an eviction nor a named volume is undone if another request fails.

**Fix.** A named writer waits for all earlier volumes. A request beside others evicts nothing, and after `no_space` the job repeats its requests one after the other.

**Tests.** `test_refused_job_evicts_no_key_and_creates_no_volume`, `test_volume_evicts_no_key_for_the_space_of_a_later_clone`.

**Cost.** A job that needs an eviction has one refused round, and then serial ones. A root of 0.4.0 ignores the flag, and may evict as described until the daemons are upgraded.
