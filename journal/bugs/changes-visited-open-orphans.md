# Each change visited every open, unlinked file

**Found by** an independent tester of limits, in 0.4.0. Opening 10,000 temporary files took 4.6 s, and 1,000 appends beside them took 1 s instead of 0.02 s.

**Cause.** Each transaction summed the sizes of all orphans in use for the usage record, and each wait for an acknowledgement searched all unnamed files for an unused one.

**Fix.** The mount reports each change of an inode's use. `UsedOrphans` keeps the sums, and `OrphanQueue` checks only the unnamed files with such a report. The same steps now take 0.5 s and 0.01 s (one run).
On a nearly full volume, each change also searched for an orphan to delete. That search now sets aside those that are in use, until their next report.

**Test.** `OpenOrphans.AreNotVisitedByTheChangesOfOtherFiles` counts the visits.
