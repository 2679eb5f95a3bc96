# The anchor's tests parsed a partly written line

**Found by** a loop of the system tests.

**Symptom.** `test_killed_daemons_are_restarted_without_backoff_on_the_same_segment` failed once with `JSONDecodeError`.

**Cause.** It read `starts.jsonl` while the fake daemon appended a line.

**Fix.** `get_starts` parses only complete lines. No assertion changed, and no test forces this race.
