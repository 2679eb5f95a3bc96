# `--wait` failed without a fault

**Found by** independent, model-run tests of the core and of caches.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Beside 100 waiting jobs, a write near the quota timed out | The exact quota check waited until no entry was unapplied, and the waiting jobs' grants were always in the log | It waits only for entries with operations | `WaitingWriters.DoNotDelayAWriteNearTheQuota` |
| A retry in the directory of its predecessor could not mount | It had opened the predecessor's mount as its directory | It waits for the directory, and opens it again after the grant | `test_waiting_retry_mounts_the_directory_of_its_predecessor` |
| The fourth queued `--rm` job got `not_found` | The creation was tried three times, and each predecessor used up one | It is repeated until the deadline | `test_each_queued_rm_job_gets_an_empty_volume` |

**Cost.** A job that waits for a `--rm` volume asks the root four times a second. The wait for the directories counts against `--wait`.

**Later find.** An independent, model-run test found that `run --wait` on a directory inside another job's exited 2 if that job ended during the lookup of the path.
An entry of a disconnected mount now counts as missing, so the run goes on to wait. The test is `test_job_waits_inside_the_directory_of_an_ending_job`.
The lookup still has no timeout while the other job is paused; `test_paused_job_does_not_block_a_job_inside_its_directory` is expected to fail.
