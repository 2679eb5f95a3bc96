"""The open bugs of Raft, the root group, the links and the transport."""

import pytest

from harness.known_issues import GOOGLETEST_FAILURE, mark_known_issue, run_disabled_test
from harness.programs import BUILD_DIRECTORY, run_command


@mark_known_issue("a leader whose clock is too fast ends a lease before its reader drops the pages",
                  failure="measure_lease_duration(2)")
def test_reader_lease_with_a_doubled_clock_rate():
    run_disabled_test("sim_test", "*ReaderLease.DISABLED_OutlastsThePagesDespiteADoubled*/1")


@mark_known_issue("on a slow link, a reader that checkpoints overtake gets EIO after over 10 s",
                  failure=GOOGLETEST_FAILURE)
def test_overtaken_reader_on_a_slow_link():
    run_disabled_test("fs_test", "CheckpointTest.DISABLED_FailsTheCallOfAReaderOnASlowLinkInTime")


def run_capped_link(case, seed):
    run_command(
        BUILD_DIRECTORY / "tests" / "sim_test",
        f"--gtest_filter=Roles/CappedLink.*/{case}",
        f"--gtest_random_seed={seed}",
    )


@pytest.mark.long_fault
@pytest.mark.parametrize(("case", "seed"), [(3, 5), (3, 245), (5, 106), (3, 3022)],
                         ids=["cap", "second-cap", "upgrade", "late-answers"])
def test_capped_link_on_a_seed_that_once_failed(case, seed):
    run_capped_link(case, seed)


@mark_known_issue("a successor's large transfers add to its wait for the attachment",
                  failure="has no successful write")
def test_takeover_with_large_transfers_on_a_small_budget():
    run_command(BUILD_DIRECTORY / "tests" / "ramvol-sim", "--seed", 1202109)


@mark_known_issue("the link between two pages of a log has no checksum", failure="owns page_count=")
def test_corrupt_link_of_a_log_page_stops_its_replica():
    run_command(BUILD_DIRECTORY / "tests" / "ramvol-sim", "--seed", 7036149)


@mark_known_issue("a cut between two machines can cause an election", failure="expected at most 2")
def test_cut_pair_causes_no_election():
    run_command(BUILD_DIRECTORY / "tests" / "ramvol-sim", "--seed", 7015759)


@mark_known_issue("writes wait for the end of a copy once its log is full",
                  failure="writer.write_bytes(")
def test_writes_beyond_a_full_copy_log():
    run_disabled_test("sim_test", "CopyLog.DISABLED_TakesMoreWritesThanFitItsShareOfThePool")


@mark_known_issue("a new leader confirms no renewal until its only follower has stored its lag",
                  failure="failed_job_count")
def test_attachments_survive_a_pause_beside_a_lagging_follower():
    run_disabled_test("sim_test", "LaggingFollower.DISABLED_*")


@mark_known_issue("a page that is corrupt on every remaining replica blocks a rebuild",
                  failure="wait_until_rebuilt()")
def test_rebuild_with_an_irreparable_page():
    run_disabled_test("sim_test", "IrreparablePage.DISABLED_DoesNotBlockARebuild")


@mark_known_issue("a corrupt uncommitted entry on the only current replica stops its group",
                  failure="no_quorum")
def test_corrupt_uncommitted_entry():
    run_disabled_test("sim_test", "GroupTest.DISABLED_ServesAfterACorruptEntryOfAnEarlierDaemon")


@mark_known_issue("two root groups can serve names if an assumption of the lease fails",
                  failure=GOOGLETEST_FAILURE)
def test_only_one_root_serves_names():
    run_disabled_test("sim_test", "RootLease.DISABLED_*")


@mark_known_issue("a tenant with few volumes gets less than an equal part of a full link",
                  failure="(flood_bytes + other_bytes) * 2 / 5")
def test_tenants_share_a_full_link_equally():
    run_disabled_test("sim_test", "*LinkFairness.DISABLED_GivesEachTenantTwoFifths/*")


@mark_known_issue("two losses during a swap of voters lose a volume", failure="has_leader")
def test_volume_survives_two_losses_during_a_swap():
    run_disabled_test("sim_test", "VoterSwap.DISABLED_SurvivesTheLossOfTheLeaderAndTheNewReplica")


@mark_known_issue("a node that reaches no other one accepts a revoked token",
                  failure="is_accepted_by(red, isolated_node)")
def test_isolated_node_refuses_a_revoked_token():
    run_disabled_test("sim_test", "Tokens.DISABLED_AreRevokedOnANodeThatOnlyClientsReach")


@mark_known_issue("an overloaded root leader delays or fails new jobs", failure=GOOGLETEST_FAILURE)
def test_jobs_beside_a_failover_of_an_overloaded_root(is_full_size):
    if not is_full_size:
        pytest.skip("needs --full-size")
    run_disabled_test("sim_test", "RootOverload.DISABLED_*")


@mark_known_issue("after a change of the root leader, a retry can undo a concurrent command",
                  failure="the node drains again")
def test_retry_of_a_cancelled_drain_after_a_restart():
    run_disabled_test("sim_test",
                      "*.DISABLED_ARetryDoesNotRepeatACancelledDrainInALaterLeadership/0")


@mark_known_issue("a node needs seconds to replace a broken session with the root leader",
                  failure="unknown_outcome")
def test_deletion_while_two_root_sessions_are_broken():
    run_disabled_test("sim_test", "*.DISABLED_ToTwoNodesOfAVolumeFailsNoDeletion/*")
