"""The open bugs of Raft, the links and the transport."""

import pytest

from harness.known_issues import mark_known_issue, run_disabled_test
from harness.programs import BUILD_DIRECTORY, run_command


@mark_known_issue("a leader whose clock is too fast ends a lease before its reader drops the pages")
def test_reader_lease_with_a_doubled_clock_rate():
    run_disabled_test("sim_test", "*ReaderLease.DISABLED_OutlastsThePagesDespiteADoubled*/1")


@mark_known_issue("on a slow link, a reader that checkpoints overtake gets EIO after over 10 s")
def test_overtaken_reader_on_a_slow_link():
    run_disabled_test("fs_test", "CheckpointTest.DISABLED_FailsTheCallOfAReaderOnASlowLinkInTime")


@pytest.mark.long_fault
@mark_known_issue("a sudden cap of a link can cause an election")
def test_sudden_cap_on_further_seeds():
    for seed in range(1, 9):
        run_command(
            BUILD_DIRECTORY / "tests" / "sim_test",
            "--gtest_filter=Roles/CappedLink.*/5",
            f"--gtest_random_seed={seed}",
        )


@pytest.mark.long_fault
@pytest.mark.parametrize(("case", "seed"), [(3, 5), (5, 106)], ids=["cap", "upgrade"])
@mark_known_issue("a sudden cap of a link can cause an election")
def test_capped_link_on_a_failing_seed(case, seed):
    run_command(
        BUILD_DIRECTORY / "tests" / "sim_test",
        f"--gtest_filter=Roles/CappedLink.*/{case}",
        f"--gtest_random_seed={seed}",
    )


@mark_known_issue("a copy waits for the repair of a page whose only intact replica is down")
def test_copy_from_a_corrupt_leader():
    run_disabled_test("sim_test", "CorruptLeader.DISABLED_CommitsWithAFollowerThatNeedsACopy")


@mark_known_issue("a page that is corrupt on every remaining replica blocks a rebuild")
def test_rebuild_with_an_irreparable_page():
    run_disabled_test("sim_test", "IrreparablePage.DISABLED_DoesNotBlockARebuild")


@mark_known_issue("a corrupt uncommitted entry on the only current replica stops its group")
def test_corrupt_uncommitted_entry():
    run_disabled_test("sim_test", "GroupTest.DISABLED_ServesAfterACorruptUncommittedEntry")
