# Planted bugs

## Problem

Tens of thousands of random seeds passed. That shows little unless the same tests fail on code that
is wrong. So we broke one rule at a time, and looked at what noticed.

## Form

| Option | Verdict |
|---|---|
| Switches in the production code | One build, but every rule would carry its own violation, on the hot path too. |
| A mutation tool | Not tried. Most mutants break liveness at once, and the rules that matter need edits that no operator makes. |
| Patches with three lines of context | Any nearby edit makes them stale. |
| **Patches with only the context that makes them unique** | Chosen. Most are one line. `make test` notices a stale one in 0.2 s. |

Each patch names one check and the output that it must produce, and the check must pass without the
patch. The expected output matters: the first version of `skip_joint_configuration` was "caught" by
a test that merely waited for a third configuration entry.

## Results

At `2eaa9b6`, all 49 bugs are caught. With `--async`, the prefetcher and shared confirmations there are 59, and all are caught at `b974a6b`.
Each patch names its check. A prefetched read without a confirmation passed 70 s of recorded histories, so it has a deterministic test.

For each bug we first ran the scenarios that need no root group, and seeds 0 to 599 (40 to 100 s on
one loaded core). The last column is the first failing seed; it changes with every change of the
simulator. Every named scenario or unit test fails within 0.05 s, a system test within 0.6 s, and the
random seeds within 1.1 s on four cores. With a warm compiler cache a whole run took 5 minutes on five
cores, nearly all of it compiling.

| Bug | Named check | First failing seed |
|---|---|---|
| `acknowledge_before_majority` | `Fencing.NeverCompletesAWriteThatOnlyTheDeposedLeaderStored` | 0 |
| `send_before_publishing` | `WarmRestart.CommitsUncommittedEntriesInTheSameTermWithoutANewWrite` | 0 |
| `forget_vote_on_restart` | `WarmRestart.DoesNotVoteTwiceInOneTerm` (repaired) | none |
| `anchor_keeps_identity` | `test_anchor.py` | not simulated |
| `answer_for_previous_incarnation` | `MajorityLoss.IsReportedWhenTheRootIsLostToo` | none |
| `skip_expiry_check` | `Fencing.RefusesAWriteAfterTheLapseAlthoughNoSuccessorExists` | 13 |
| `reset_expiry_on_election` | `Fencing.RefusesAWriteAfterTheLapseAlthoughNoSuccessorExists` | 13 |
| `read_without_confirmation` | `Reads.FailOnALeaderWhoseClockWasFrozen` | 305 |
| `accept_previous_generation` | `Reads.AreNotConfirmedByRepliesToThePreviousDaemon` | none |
| `deduplicate_by_high_water_mark` | `WarmRestart.RepeatsARefusalThatALaterSuccessFollowed` | 3 |
| `omit_absent_ranges` | `PageState.LosesTheDiscardedPagesInACopyPass` (new) | 2 |
| `reuse_page_of_io_thread` | `PageState.KeepsAFreedPageUntilItsSendBarrierIsPassed` (new) | Not timed |
| `reuse_page_of_queued_send` | `PageState.KeepsAFreedPageUntilItsSendIsFlushed` (new) | 38 |
| `cache_negative_lookup_in_reader` | Random seeds | 0 |
| `cache_negative_lookup_in_kernel` | `test_file_coherence.py` | not simulated |
| `skip_confirmation_of_directories` | `test_file_coherence.py` (new) | not simulated |
| `use_file_data_of_older_read` | `Model.MatchesWithPipelinedCallersAndCrashes` | none up to 1,500 |
| `commit_entry_of_earlier_term` | `CommitRules.DoNotCommitAnEntryOfAnEarlierTermThatAMajorityHolds` (new) | none |
| `read_before_no_op` | `CommitRules.ServeNoReadBeforeTheNoOpOfTheSuccessorCommits` (new) | 212 |
| `skip_joint_configuration` | `Reconfiguration.CommitsNothingWithoutAMajorityOfTheOldVoters` (new) | none |
| `vote_for_shorter_log` | `Elections.SucceedWhenOneSurvivorHasTheHigherTermAndTheOtherTheLongerLog` | 13 |
| `ignore_copy_floor` | `PageState.IsNotCompleteUntilTheLogIsReplayedOverTheCopy` (new) | none |
| `copy_without_source_term` | `CopyTarget.AdoptsTheTermOfItsSource` (new) | none |
| `trust_group_time_alone` | `CommitRules.AdmitNoSuccessorEarlyAfterAJumpInGroupTime` (new) | none |
| `expose_partly_applied_batch` | `InterruptedApply.IsCompletedByRecovery` (new) | none |
| `confirm_follower_read_alone` | `FiveVoters.ServeNoReadThroughAFollowerOfADeposedLeader` (new) | none |
| `serve_corrupt_page` | `PageState.IsRepairedBeforeAPartOfACorruptPageIsServed` (new) | 55 |
| `repair_with_another_version` | `PageState.IsNotRepairedWithAnotherVersionOfThePage` (new) | none |
| `serve_cached_read_without_key`, `keep_expired_permit`, `share_permit_between_tokens` | `NodeCacheAccess` | Not run |
| `join_fetch_of_higher_tier`, `serve_unverified_cached_page` | `NodeCacheOwners` | Not run |
| `keep_bytes_of_reused_page` | Random seeds | 0 |
| `report_timeout_as_refusal` | `CommitRules.ReportAWriteWithoutAResponseAsUnknown` (new) | 44 |
| `commit_unmatched_entries` | Random seeds | 0 |
| `apply_write_after_gap` | `AttachmentTest.RepeatsEachVerdictAlsoAfterATakeover` | 100 |
| `leak_truncated_pages` | `Fencing.KeepsALiveWriterAttachedThroughALongPauseOfTheLeader` | 20 |
| `write_with_read_only_token` | `TokenHolder.CannotWriteWithAReadOnlyToken` (new) | none |
| `read_with_token_of_other_volume` | `TokenHolder.CannotAttachAnotherVolume` (new) | none |
| `write_with_read_key` | `Tokens.UseOnlyTheVolumesAndTheAccessOfTheirKeys` (new) | none |
| `keep_connections_of_revoked_token` | `Tokens.AreRevokedAtTheNodeBehindAProxyThatHasNotHeardOfIt` (new) | none |
| `replay_create_command` | `CommitRules.CreateNoReplicaFromARepeatedCommand` (new) | none |
| `renew_from_arrival` | `AttachmentTest.CountsARenewalFromTheEarlierOfItsEstimateAndStamp` | none |
| `read_under_lapsed_attachment` | `CommitRules.RefuseTheReadOfAWriterThatHasASuccessor` (new) | none |
| `answer_from_previous_leadership` | Random seeds | 56 |
| `ignore_term_of_witness` | `CommitRules.ServeNoReadThatAWitnessWithALaterTermContradicts` (new) | none |
| `witness_in_old_configuration` | `CommitRules.ServeNoReadThatARemovedVoterWitnesses` (new) | 551 |
| `ignore_log_of_witness` | `ReadRouting.AcceptsNoReadFromAFollowerThatLacksAnEntryOfItsWitness` | not tried |
| `witness_unapplied_log` | `ReadRouting.AcceptsNoReadFromAFollowerThatHasNotAppliedItsLog` | not tried |
| `validate_changed_page` | `CachedReads.SeeAWriteToOneOfTheirPages` | 20 of the first 41 |
| `validate_discarded_page` | `CachedReads.SeeADiscard` | not tried |
| `validate_newest_cached_page` | `CachedReads.SeeAWriteThatIsOlderThanTheCopyOfAnotherPage` | not tried |
| `read_after_unlogged_lapse` | `CommitRules.RefuseTheReadOfAWriterWhoseLapseIsNotYetInTheLog` | not tried |
| `trust_renewal_estimate` | `CommitRules.DoNotMistakeAJumpInGroupTimeForADelayedRenewal` | not tried |
| `wait_from_renewal_arrival` | `Fencing.AdmitsASuccessorInTimeAlthough*` | not tried |
| `complete_fsync_before_acknowledgement` | Random seeds | 8 |
| `send_journal_before_data` | Random seeds | 13 |
| `evict_unacknowledged_data` | Random seeds | 14 |
| `accept_stale_unconfirmed_read` | `ReadRouting.AcceptsAnUnconfirmedReadOnlyFromItsMinimumIndex` | not tried |
| `delete_visible_orphan_at_once` | `AsyncTest.KeepsAnUnlinkedFileThatAReaderCanHaveOpened` | not tried |
| `omit_change_from_checkpoint` | `CheckpointEncoder.BuildsTheTreeThatChangedDuringTheScan` | not tried |
| `follow_discarded_journal` | `CheckpointTest.IsLoadedByReaderThatMissedTheRetiredJournal` | not tried |
| `write_part_of_inherited_page` | `CloneInMode.MergesPartlyChangedPages` | not tried |
| `overtake_waiting_write` | `CloneInMode.RenameDoesNotOvertakeAWriteThatWaitsForItsPage` | not tried |
| `read_lost_layer_as_zeros` | `Clone.FailsInsteadOfShowingZerosForALostLayer` | not tried |
| `use_read_from_before_page_copy` | `Clone.ReaderRetriesAReadThatPrecededTheCopyOfItsPage` | not tried |
| `flatten_over_changed_pages` | `Flattening.SkipsWhatTheJobChangesMeanwhile` | not tried |
| `drop_layers_of_partial_copy` | `Clone.IsNoCompleteCopyWhileItsJournalContinuesAnother`; the model test missed it | not tried |

## What we learned

- **600 random seeds missed 17 of the 36 simulated bugs, and 14 of those had no scenario that failed
  for the right reason.** (We did not run the system tests on them; two concern tokens, which those
  cover.) Random faults find the bugs that one fault exposes. These need three or four faults in a
  fixed order, or leave a wrong state that heals before anyone reads it. Their new scenarios stop the
  group in that state and inspect it.
- The scenario for a forgotten vote could not fail. After the restart, the first candidate repeated
  its request before the second one, and so restored the vote.
- No test had ever resumed an apply. Two different bugs in that code left the fingerprint of 600 seeds
  unchanged. Even a write of 1 MiB is one transaction; it takes many insertions at the front of a leaf.
- Restarting an interrupted batch from its first operation changes no result that we could construct,
  because replay is idempotent. We dropped that patch.
- Our first `reuse_page_of_queued_send` reordered the steps of `Replica::process()` and survived: the
  sends of those steps never refer to a page that is freed and allocated before the flush. Only a
  response from a frame handler (a witnessed read, a repair, a salvage) needs the delayed reuse.

## After the fixes of version 0.3.0

Of the 73 bugs whose check is a named test, 69 were caught. `leak_truncated_pages` and `omit_layers_from_replica` fail other tests, which are now their checks.
The original check of the second had begun to learn the layers from a surviving root voter, so it has a variant without one.
`witness_in_old_configuration` and `skip_unreported_version` survived, because their tests no longer reached the rule. Every reader now renews, and so learned the new
configuration; the test now pauses it. Nodes without a replica need no inventory page; the test now gives them replicas. Both bugs are caught again.
The seven bugs that need seeds 0 to 2,999 are caught, since seed 2934 passes without a bug. The patch of `send_journal_before_data` named only a line number, and
no longer compiled. Every patch now replaces a line.

## During the fixes of version 0.5.0

At `ba0519de`, 111 of the 114 bugs whose check is a named test were caught. The other three are caught again:

| Bug | Why it survived | Change |
|---|---|---|
| `grant_lease_without_round` | The writer's first attempt reached the deposed leader, which revoked the page | The test cuts the writer from that leader |
| `hide_lost_layer` | The state in a report now comes from a second function | The patch changes both |
| `retire_sealed_output` | The followers refuse that retirement too, so the leader's own check only saves a round | The patch removes both checks, and a new test withholds the publication from all replicas |

So nothing shows that the loss of only one check of the last two is caught. The ten bugs that need seeds 0 to 2,999 were not run, because one of those seeds failed without a bug: 560 at that commit, and 2837 at `38d3329c`.
