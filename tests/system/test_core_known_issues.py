"""The open bugs of Raft, the links and the transport."""

import pytest

from harness.known_issues import mark_known_issue
from harness.programs import BUILD_DIRECTORY, REPOSITORY_DIRECTORY, run_command


@pytest.mark.long_fault
@mark_known_issue("after several faults, an operation can take longer than 10 s")
def test_seeds_with_late_operations():
    seed_path = REPOSITORY_DIRECTORY / "tests" / "sim" / "late_seeds.txt"
    run_command(BUILD_DIRECTORY / "tests" / "ramvol-sim", "--seed-file", seed_path)
