# Over 1,024 mapped files raised `SIGBUS` after two pauses

**Found by** an independent tester. A process had mapped 1,100 files, and its reader was paused twice for 2 s beside a writer. The next fault failed after 8 s.

**Cause.** A poll names at most 1,024 files, so with more the mount asks for the whole volume. After 3 s of delays the leader refuses that for 60 s, and the mount kept asking.

**Fix.** While the leader refuses, the mount drops the pages of the files without a waiting fault, and leases only the others. Caching without a lease was rejected, because a mapping could then be older than a completed `read`.

**Test.** `test_mappings_of_many_files_survive_the_revocation_of_their_lease`.

**Cost.** During that minute, a process that cycles through more than 1,024 mappings faults on each again.
