# A second reader's verdicts on replaced tests

A reader who wrote none of them read each change that removed or replaced lines of an existing test, from `0245c18` to `6bf13f4`. Of the planted bugs, only the one below was read.

## Weaker than the promise

| Test | Finding | Action |
|---|---|---|
| The history checker on a full volume | Takeovers, readers and writers with reserved space were checked again. But a writer without reserved space could still return any error at any time | Now such an error counts unless the mount has failed, which means that no later write succeeds. See `PermitsOtherErrorsOnFullVolumeOnlyIfTheMountHasFailed` |
| `test_lapsed_or_killed_run_neither_seals_nor_deletes_under_a_successor` | Its text is unchanged, but the successor of an `--rm` run now gets a new volume, which the lapsed run could not delete anyway | `test_lapsed_run_does_not_delete_its_volume_under_the_holder_of_a_token` restores the case |

## Changed with the product

| Test | Verdict |
|---|---|
| `reconfiguration_test.cc` | After the loss of a voter, a move needs a spare node, where it used to finish alone. That is the cost of [a fix for lost data](voter-swap.md). The bound on writes and the other cases are unchanged |
| `root_loss_test.cc` | The name can now be taken only if no old root voter survives, so the test removes them all. The 15 s are unchanged. `InheritedRecords.KeepTheNameOfAVolumeWhoseNodesStaySilent` covers a surviving voter |
| `sim/scenarios/clone_test.cc` | A recovery by a minority needs force; `test_recovery_by_a_minority_needs_force` checks the refusal. A resize that a replica has missed must no longer succeed, which is stricter |
| `test_file_write_back.py` | `fchmod` is no longer deferred, so it left the list of deferred calls |
| `root_rebuild_test.cc`, `segment_test.cc`, `fs/clone_test.cc` | The same faults and assertions, adapted to checksums and a renamed field |

## As strict, or stricter

| Test | Verdict |
|---|---|
| The checker's rule for a second outage | Kept. P4 bounds one outage, and an operation on a mount is several requests, each of which can meet one. The rule restarts the 10 s once, only on a mount, and only if the majority returned in time. Other clients have no such allowance |
| `cache_workload.py`, `cache_checker.py` | The mean gap between jobs is 3 s, not 4. Only a record that ends at a page boundary may be unreadable |
| `test_file_random.py`, `system_calls.py` | Stricter: tmpfs no longer imitates the mount's `chown` |
| `test_file_mappings.py` | Stricter: `EINTR` is neither retried nor expected |
| `segment_fuzzer.cc` | Stricter: the undo log is no longer exempt |
| `cache_test.cc` | The same assertion, for ten seeds, with waits for states in place of fixed delays |
| `saturated_link_test.cc` | Stricter: 32 s for writes and 14 s for reads, in place of 40 s. The link's rate forces 24 s and 12 s |
| `root_capped_link_test.cc`, `fleet_test.cc`, `test_fleet_run.py` | The old cases are unchanged. The restored ones were disabled or expected to fail, so they guard nothing until their bugs are fixed |
| `test_overload.py` | Stricter: it runs without `--full-size` |
| `mount_target.cc`, `shared_pages.cc` | They add kept descriptors, overlapping listings and a read after each refused write. Every second read still opens the file. A short write is still an unknown outcome |
| `test_released_upgrade.py`, `test_file_reader_access.py`, `test_file_confirmations.py`, `front_ends.py` | Code moved into helpers, and no assertion changed |
| `cache_negative_lookup_in_kernel.patch` | The same bug and check, in the function's new file |
| `test_limits.py` | The bound is unchanged. Only AddressSanitizer's quarantine is smaller |

## From `6bf13f4` to `10dc204`

Another reader, who wrote none of these changes, read them all.

| Test | Verdict |
|---|---|
| `test_listing_and_open_fill_the_caches_of_the_kernel`, deleted | **Weaker.** The kernel now caches no attributes, and its successor rightly asserts that. But it was also the only test that `open` stores a small file's pages. `test_open_fills_the_page_cache_of_the_kernel` restores that |
| `test_kernel_keeps_the_pages_of_a_written_file` | Changed with the product: a read now needs the mount. `mincore` still checks every page |
| `time_push_queue_test.cc`, deleted | Its class is gone. `test_stat_never_returns_the_time_before_a_write` must now pass |
| `RootBacklog.IsNotAssumedOfAnIdleLeader` | Stricter: success within 9 s, in place of `no_quorum` within 12 s. A client that waited for a backlog would fail it |
| `SecondRecovery.KeepsARename`, `KeepsAVolumeWhoseNameWasTakenWhileItsNodesWereSilent` | The set-up needs `release_names`. Every assertion remains, and the refusal is a new one |
| `InheritedRecords.KeepTheNameOfAVolumeWhoseNodesStaySilent` | Unchanged with a surviving voter. Without one it was disabled; it now runs, and expects a refusal with `no_quorum` |
| `CorruptLeader.CommitsWithAFollowerThatNeedsACopy` | Stricter: moved, enabled, and it also reads the page |
| `call_generator.py` | Stricter: setgid is also drawn without group execute permission |
| `pause_writer_after_copy` | It accepts a second kernel name for the same page fault, and still waits for `request_wait_answer` |
| `test_run_isolation.py`, `test_run_nesting.py`, `test_guest_mount_growth.py`, `test_released_*.py`, `test_file_store_order.py`, `test_file_killed_*.py`, `test_file_writer_limits.py` | Stricter: cases were added, and expected failures must now pass. The old cases are unchanged |
| `availability.cc` | Stricter, as described above |
| `test_file_page_cache.py` | Changed and reverted, so identical |
| The recorder, `conftest.py`, `system_call_counter_test.cc`, `salvage_test.cc`, `test_connector_errors.py` | No assertion changed |

## After `10dc204`

The same reader, for the changes of the other developers. The planted bugs were not read.

| Test | Verdict |
|---|---|
| `test_refused_write_to_an_unreadable_file_fails_only_that_call` | **Weaker.** Its successor has more obstacles, but no write-only descriptor. The original is restored, and must pass |
| `CorruptLeader.CommitsWithAFollowerThatNeedsACopy` | Expected to fail again, because its fix could lose a page and was undone. It is a known issue |
| `test_planning_an_update_takes_linear_time` | Stricter for the planning: 1 s, not 2.5 s. The total is now bounded only by half of the system time, which allows more. The old measure was 1.1 to 1.2 s in four runs, so this hides no regression |
| `test_earlier_mapping_of_a_reader_sees_every_acknowledged_write`, `--unordered-mappings` | The old case stays as an expected failure. Only the added case, which must pass, uses the weaker rule |
| `test_sendfile_of_a_deleted_file_fails_no_other_file`, `test_descriptor_of_a_read_only_token_is_stale_once_its_space_is_reused` | Only the reader of a read-only token still loses a file, so they use one. The assertions are unchanged |
| `test_bytes_before_the_new_end_survive_a_truncation` | It needs `--async` to truncate beside a paused reader. The order and assertions are unchanged |
| `test_append_survives_a_write_back_before_the_mount_reads_it` | The store moved to the child, where it may block. The assertions are unchanged |
| `InheritedRecords.KeepADeletionThatEveryNodeHasMissed` | The deletion now reports `unknown_outcome`, and must still take effect |
| `test_changes_are_pushed_to_what_the_kernel_answers_alone` | Stricter: no lag is allowed |
| `test_salvage.py`, `test_lossy_leader.py`, `test_file_killed_calls.py`, `test_file_unlinked_inodes.py`, `clock_step_test.cc`, `slow_majority_test.cc` | As strict or stricter: helpers, added cases, and expected failures that must now pass |
| `test_path_takes_one_confirmation`, `system_call_counter_test.cc`, deleted | Their optimization is gone. Both tests of correctness in that file keep their assertions, and must pass |
| `test_released_update_reports_no_false_ttl` | Expected to fail again, because its fix refused working commands and was undone |
| `open_fault_test.cc` | Stricter: both tests are enabled. `RepairedPath` has the same cluster, and ten seeds |

## Restored since

| Test | Result |
|---|---|
| `RootCappedLink` with filled volumes | Passes for 16 of 16 seeds, and is enabled. The size of 300 nodes did not end within 15 minutes on a busy machine |
| The rack test with 400 volumes | Enabled. Of 120 seeds, 112 rebuild the rack. The other 8 never get there: the last slots below 90% are in two failure domains, so a creation gets a correct `no_space` |
| A mount's 10 s across two outages | `test_call_on_a_mount_ends_within_10_s_across_two_outages` asserts the checker's earlier rule. It is expected to fail, and a known issue. No fix was tried: FUSE does not say which requests belong to one call |
| An upgrade during the fleet's attaches | The fleet's plan is unchanged. `test_upgrade_during_a_burst_of_attaches_holds_no_election` has that overlap in CI, with 8 local nodes. With `--full-size`, 40 nodes passed 4 of 5 runs on 32 CPUs at a load of 70 to 115, and 3 of 4 without the upgrade. The elections on 100 machines remain unexplained |
| The cache history | CI runs 10 s with lost layers. In 90 s each with those and with node faults, no volume or reservation leaked. The long history was not repeated with segments of 1 GiB |

A run without faults reported one `FileExistsError`, in a job whose mount was killed 25 ms after the command's start. `os.makedirs` raises that if its `stat` fails, so the job now uses `mkdir`.

## The build through crashes, and three weaker tests

`test_tar_git_and_ccache_succeed_and_reader_sees_identical_tree` repeated its build until two kills had met it. A repetition had only cache hits and took 40 ms, between
comparisons of 3 s, so the test could time out. Each repetition now builds with misses and then with hits. A model-run second reader found that the objects of the misses were no
longer compared, which is restored. A kill meets the hits less often than before;
neither version
  requires that
    .

    The tests that those readers found weaker have been tightened :

    |
    Test | Finding | Now | | -- -| -- -| -- -| | `Fleet.RebuildsARackIntoTheLastReplicaSlots` |
    It could skip three of its four seeds |
    All four must rebuild.A set - up that gets `no_space` places its last volumes again,
    up to three times | | `harness / cache_job.py` |
        A directory that had become a file counted as `io_error` |
        That and the reverse are a mismatch | | `test_planning_an_update_takes_linear_time` |
        Its total had no fixed bound | It has its 2.5 s again,
    beside the later bounds.Five runs on a busy machine took 1.1 to 1.4 s |

        ##The planted bugs,
    from `10dc204` to `ca9dd1b`

        A reader who wrote none of the three changes.

        | Patch | Verdict | | -- -| -- -| | `share_confirmation_between_calls`,
    deleted | Right : the code that it changed is gone,
    and every request is now confirmed | | `leak_truncated_pages` | As strict : the same change,
    and the same expected report of a leaked page.The new check forces a truncation,
    which the old one met only by timing | | `omit_layers_from_replica` |
        As strict : the same change.One case of the new check loses every root voter,
    so the layers can come only from the replicas.Like the old one,
    it accepts any failed assertion |

        ##After `ca9dd1b`

        These verdicts are by a model as second reader,
    which wrote none of the changes.It read every change to an existing file in `tests /`,
    and did not rerun the planted bugs.

        The three tightened tests:

| Test | Verdict | | -- -| -- -| | `Fleet.RebuildsARackIntoTheLastReplicaSlots` |
    As strict as `0245c18`,
    whose case with 440 volumes is unchanged.Each of the four seeds has the same assertions.Only the
            set -
        up is retried,
    before the fault | | `harness / cache_job.py` |
        Stricter than `0245c18`.A directory that has become a file is a mismatch again,
    and now also the reverse | | `test_planning_an_update_takes_linear_time` |
        Stricter than its first version,
    which is later than `0245c18`: the same workload and 2.5 s, and two more bounds. Up to 4 s were once measured under load, so it may fail on a busy machine |

The other changes:

| Test | Verdict |
|---|---|
| `ReaderTableTest.NewLeaderWaitsForNoExpiredLease` | Changed with the product. Its second half, that an old digest causes no wait, asserted [the bug](clock-jump-ends-reader-lease.md). Its successor is enabled, and bounds the wait on both sides |
| `test_call_waits_for_deferred_changes` | Stricter: moved with the same timing, and two expected failures must now pass. So must `syncfs`, which is skipped before Linux 6.18 or without loop devices. `test_syncfs_waits_without_a_loop_device` keeps that expected failure |
| `test_watchdog_drops_more_files_than_its_descriptor_limit` | Stricter: it must pass, and every mapping must fault, so it needs no overwrite |
| `test_large_write_from_non_resident_pages_is_not_late` | Stricter: it must pass, with 48 MiB in place of 16, and also with `writev`. The limit is longer only under emulation |
| `test_removed_directory_has_a_status`, deleted | Stricter: its successor must pass, and also lists the directory and reuses its space |
| `test_direct_read_into_a_mapping_survives` | Stricter: `extend_with_lease` must pass. Its fix exposes stores beyond the old end, which is a new expected failure and a known issue |
| `test_file_killed_writer.py`, `test_file_reader_privileges.py`, `test_second_faults.py` | Stricter: the old cases must now pass. Only added cases are expected to fail |
| `test_run_isolation.py`, `test_run_processes.py`, `root_backlog_test.cc` | As strict: the old cases are unchanged. Only added cases are expected to fail |
| `test_mapping_of_a_killed_reader_has_no_old_data` | As strict, and still expected to fail. It pauses the mount first, which would now notice its watchdog's death |
| `ServeNoReadThatARemovedVoterWitnesses`, `IsRestoredAheadOfTheInventoriesOfOtherNodes` | Stricter: the same assertions, with set-ups that reach their rules again |
| `omit_layers_from_replica.patch`, `refuse_repeated_publication.patch` | The same bugs. The check of the first is now a test that asserts the layers |
| `capped_neighbour_test.cc` | As strict: the same seed and bounds. The shortest delay is 1 ns, because 0 was undefined behaviour. That changes the random sequence |
| `test_file_history.py`, `test_file_store_order.py`, `test_guest_memory_cgroup.py`, `front_ends.py` | No assertion changed |

The simulated fleet required every deletion to succeed, which failed `pause-5-percent` once [deletions waited for a majority](deleted-volume-accepts-writes.md). A deletion must now give
`unknown_outcome` while its majority is paused, and succeed otherwise.

The second reader's verdicts on that change, and on the later ones:

| Test | Verdict |
|---|---|
| `job_load.cc` | Changed with the product. It accepts `unknown_outcome` only while a majority is paused, and now refuses a success then |
| `cache_workload.cc` | **Weaker.** A job with a clone had 60 s to end and be collected. It now has 90 s to end, and then those 60 s |
| `ReaderTableTest.WidenedRangesPinNoFile`, deleted | **Weaker, with the product.** That rule lost open files. The `ENOSPC` that it prevented is now an expected failure and a known issue |
| `test_writer_exits_if_killed_while_a_notification_awaits_a_page` | **Weaker in its timing.** It waits for the watchdog's start, so it omits an earlier kill, which [can still hang](killed-writer-never-exited.md) |
| `test_unrelated_kill_does_not_stall_a_sparse_file`, `test_large_reads_on_a_slow_link_expire_no_page` | As strict at native speed. Emulated guests run the first with a tenth of the size, and skip the second |
| `seeds.txt`, `late_seeds.txt` | Stricter: 19 late seeds must now pass, and none was dropped. The four new late seeds were in neither list |
| `read_lost_layer_as_zeros`, `read_under_lapsed_attachment`, `send_journal_before_data` | The same planted bugs and checks, anchored to their lines |
| `reader_lease_test.cc` | As strict. Its reader is no longer isolated, but reports only when the test calls it |
| `test_removed_directory_has_no_earlier_parent` | **Weaker.** One case is now expected to fail, and a known issue. Both accept any error for the moved directory, not only `ENOENT` |
| `test_job_fails_after_an_undone_rename_while_run_was_paused` | Stricter: it pauses `run` itself. Two added cases are expected to fail |
| `test_append_after_a_gap_exposes_no_store_beyond_the_previous_end`, `test_file_that_is_opened_just_after_a_list_is_kept` | Stricter: the first must also pass on Linux 6.12, and the second fills the volume |

Two of these have since been tightened. `cache_workload.cc` keeps its first 60 s before the new wait, and `test_removed_directory_has_no_earlier_parent`
accepts only `ENOENT` and `ESTALE`.

## After `b46536d`

These verdicts are by a model as second reader, which wrote none of the changes that it judged.

| Test | Verdict |
|---|---|
| `cache_workload.cc` | Stricter than `ca9dd1b`. Its collection within 60 s comes first, unchanged. Every job must then end, and a second collection follows |
| `test_removed_directory_has_no_earlier_parent` | Stricter than the version that accepted any error, but **weaker than its first**, with the product: it also accepts `ESTALE`, and one case is still expected to fail |
| `test_file_that_is_opened_just_after_a_list_is_kept` | As strict, and still expected to fail. A refused allocation now forces the list. It failed at its last read, with `ESTALE`, in 5 of 5 runs |
| `test_large_reads_on_a_slow_link_expire_no_page` | **Weaker.** A miss of its unchanged time bound is now an expected failure. An error or a wrong byte still fails CI. [Two causes are fixed and two are open](report-behind-large-reads.md). `StalledDataConnection.*` guards the two fixes in the client library, without a mount |
| `test_job_fails_after_an_undone_rename_while_run_was_paused`, `test_job_fails_after_an_undone_rename_of_a_link` | As strict: the same changes and assertions. Only the mounts of concurrent tests are hidden. The case with 64 other mounts stays an expected failure |
| `test_concurrent_ccache_builds_hit_while_daemons_and_a_node_are_killed` | As strict at native speed. Only the timeouts of its set-up and jobs are longer under emulation |
| `host_checks_test.cc`, `late_seeds.txt` | No assertion or seed changed |
| `test_planning_an_update_takes_linear_time` | The same workload and bounds, but **an easier set-up**: on one CPU the reader's requests take about a third of the user time. A quadratic scan costs the same there, so it is still caught |
| `test_voter_that_fails_during_a_drain_is_replaced` | Stricter: a rate limit forces the fault into the copy, and ends before the unchanged waits. It now needs root |
| The tests that call `wait_after_unmount` | As strict: the same timeouts and exit codes. Its `rmdir` fails if the directory is still mounted in the test's namespace |
| `test_file_writer_calls.py`, `test_file_pinned_pages.py` | Stricter: two expected failures with setgid must now pass. No case that had to pass is marked |
| `test_syncfs_after_a_lazy_unmount_waits_for_no_probe` | Stricter than its first version, with eight probes and 10 s. It now runs only in guests, so CI omits it |
| `reader_table_test.cc`, `test_exchanged_directory_always_exists` | No assertion changed |
| `test_job_fails_after_a_brief_cover_in_a_large_mount_table` | **Weaker in its timing.** The cover outlasts 0.5 s while the watcher runs or waits in the kernel. A watcher that sleeps still fails it. The cause of its one failure is [probable, not measured](test-cover-races-with-lock.md) |
| `harness/processes.py`, `harness/history.py`, `test_run_nesting.py` | As strict: only the detection of an exit and a cleanup changed |

The authors' notes on these changes:

`test_voter_that_fails_during_a_drain_is_replaced` raced with a copy of 0.4 s. Once, on a busy machine, the drain ended before the fault, and the cluster then had no node for a third voter.
The spare node's link is now limited until the fault. The limit and the assertions are unchanged, and both cases fail at `f988d36`, before their fixes.

`test_history.py` failed once in 68 runs because psutil raised `FileNotFoundError` for a process that was being reaped. The harness now treats that as the process's exit. No test changed otherwise.

`test_merged_history_orders_the_clients_of_two_machines` failed once because one recorder started 7 s late, after the other had ended. Both now wait for the reference, which the test pauses until they have started.

`test_history.py` is **weaker**: [two known issues](consecutive-waits.md) now make it an expected failure, after all its other assertions.

Another model as second reader, which ran nothing, judged the last changes:

| Test | Verdict |
|---|---|
| `test_history_under_faults_violates_no_promise` | **Weaker, in timing only.** It excuses any NBD request of up to 20 s across two outages behind an earlier request, and a takeover under 2 s late beside a reader that has just stopped. Both rules check a coincidence, not its cause. A lost write, a stale read or a request that never ends still fails it |
| `checker/availability.cc`, `harness/history.py` | As strict for every other caller: the same violations and exit code, with two new rule names |
| `test_exit_code_is_0_after_umount_with_a_queued_release` | Unchanged on Linux 6.16 and later. On earlier kernels it is **weaker, with the product**: it requires `EBUSY`, and then exit code 0 after a lazy unmount |
| `test_merged_history_orders_the_clients_of_two_machines` | As strict: the same load, duration and assertions |
| `test_anchor.py` | As strict: it ignores only an unterminated last line |
| `KernelMemoryCountsUpToAnEighthOfTheLimit` | As strict: the same expected values. Its fixture now marks that memory as reclaimable, and a new case covers unreclaimable memory |
| `late_seeds.txt` | More seeds are expected to fail. None was removed from `seeds.txt` |
| `LibraryTest.DescribesVolume` | As strict on what is promised. It failed once beside stalled daemons, probably because an attach needs only two replicas. It now waits up to 10 s for the third |
| The recorder's listing | As strict: still one `getdents64`, and [the same checker](test-recorder-short-listing.md) |
| `test_no_write_is_lost_beside_mappings` | As strict at native speed. Its wait for a full volume is ten times longer under emulation |

`test_marker_follows_the_stores_to_a_file_that_another_thread_synchronizes` hung in 4 of 4 guests after a certain sequence of tests: its store waited for a write-back to the mount that it had paused.
It now sets the mount's `min_ratio`, and passed that sequence on 6.1 and 6.12. That change had no second reader.

## The last fixes of 0.5.0

A reader who wrote none of them read each change of an existing test or checker since `4a1d4e0f`. A verdict comes from reading, unless it names a run.

| Test | Verdict |
|---|---|
| Seed 7984, and seed 245 of `CappedLink` | **Restored.** They had been deleted with their expected failures. Both must now pass |
| `RenewalsThroughProxy` | **Restored.** Its second volume had been moved to other nodes for a new test, which now has its own fixture |
| `CopyLog.SuppliesCommittedEntriesThatAreCorruptOnTheLeader` | **Restored.** An outage of the copying node had been added to it, which is now a second test |
| `ARetryDoesNotRepeatACancelledDrainInALaterLeadership` | **Weaker.** It is an expected failure, because [the fix that passed it](retried-command-undid-a-later-one.md) failed commands in a warm restart |
| Seed 1202109 | **Weaker.** It is an expected failure again, because [its bug was never fixed](../design/simulator.md#new-seeds-for-050) |
| The fleet report | **Weaker.** It accepts the [documented handovers](../../docs/design/slow-nodes.md) of a slow node, but any number of them for the rest of the run. An election without a transfer still fails it |
| `test_saturated_link_causes_no_error_or_election` | A handover of every volume now also proves the saturation. Errors and elections still fail it |
| `test_limits.py`, `test_library_lifetime.py` | They are weaker only under ThreadSanitizer |
| The simulator's check of held files | It asks the leader instead of a lease that a frozen clock extends. The planted bug `free_held_orphan` still fails it, on seeds 1 and 3 |
| `RootLease.IsOutwaitedByARecoveryBeforeItServesNames` | As strict. It failed when the recovery's wait was removed |
| `RootLease.IsConfirmedForTheNextLeaderByOneRound`, `BusyLeader`, `LateTimeoutOfSaturatedClient`, `test_file_readahead.py` | They assert the new behavior: a round of grants for each answer, an earlier timeout, and a writer's synchronous readahead. The bound on other reports is unchanged |
| `CappedLink.count_elections`, `StoredCluster` | As strict. They no longer underflow or use unaligned memory |
| `DelayedRequest`, `RootOverload`, `FailingPeers`, `OneWayCuts`, `MinimalBudget`, and the tests of read leases, killed writers, `syncfs`, queued NBD reads, early orphans and staged outputs | Stricter. They have tighter bounds, more cases, or no expected failure |

The new and changed tests of mounts, jobs and commands ran 20 times, with 10 or 12 at once on four CPUs. `test_run_containers.py` had three races, which are removed. The last two were found by reading.

- The expected failure of the case `setpriv` left its second job running. The teardown killed that job, and failed on the mount that it left in 3 of 40 runs.
- One test could kill its writer before the write that it expected.
- Another read the command line of every process on the machine. That can block on another test's mount, and psutil can fail on a process that exits.

Only tests in a guest call `sync`, so none waits for another test's paused writer. The new tests of a corrupt free page and of a drain beside a lost volume both fail with the programs of `4a1d4e0f`.

### A reader of 0.4.0 that has missed the finalization

`test_mounts_of_0_4_0_continue_although_they_have_missed_the_finalization` failed once with `EBUSY` in an `open`. Such a reader gets `busy` once, which [can fail one call](../../docs/design/feature-levels.md#refused-releases).
The test assumed that a preceding `access` always took that failure. It now accepts one `EBUSY` from the `open`, and no other error, and keeps its checks of the data. Without the `access`, 3 of 36 runs took that path, and all passed.
