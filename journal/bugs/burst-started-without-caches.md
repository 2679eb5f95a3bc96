# In a burst, most jobs started without their cache

**Found by.** An independent tester, in a run of 30,000 jobs on 800 nodes.

**Symptom.** With the default `--cache-timeout`, 20,208 of the jobs got an empty local directory, just when the fleet was busiest.

**Cause.** A job made four root requests in series, and waited seconds for each. The timeout of 2 s counted all of that wait, although the root was answering and told its clients so every 0.4 s.

**Fix.** A job's requests now share two rounds. By default the 2 s count from the root's last answer or queue notice, and only while the job waits for the root. All waits for optional caches together end after 10 s. A timeout that the user sets is a total, as before.

**Tests.** `test_no_job_of_a_burst_starts_cold_while_a_slow_root_answers`, `test_timeout_of_the_user_also_ends_while_the_root_answers`.

**Cost.** If the root answers but the nodes of a version or of a clone do not, a job starts cold after up to 10 s instead of 2 s.
