# A cache's warning named a time that had not passed

**Found by** an independent tester. After the first cache of a job had timed out in 2 s, the warning for its second said that the cluster had provided no clone "within 10s".

**Cause.** A job does not wait again after one timeout, but the message named the whole timeout. Likewise, the message for a version that does not load named the whole timeout, although the wait for the clone counts against it.

**Fix.** The first message names the other cache's timeout as its cause, and the second has both waits.

**Test.** `test_warning_of_a_second_cache_names_no_time_that_has_not_passed`.
