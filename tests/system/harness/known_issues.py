"""Marks the tests of the open bugs that docs/known-issues.md lists, with the name of each test."""

import pytest

from harness.programs import BUILD_DIRECTORY, run_command


def mark_known_issue(reason: str, is_affected: bool = True) -> pytest.MarkDecorator:
    """Expect a failure if `is_affected`. Many of these bugs are races, so a pass is no error."""
    return pytest.mark.xfail(is_affected, reason=reason, strict=False)


def run_disabled_test(program_name: str, test_name: str) -> None:
    """Run a GoogleTest case with the prefix DISABLED_, which ctest omits. Assert that it passes."""
    result = run_command(
        BUILD_DIRECTORY / "tests" / program_name,
        "--gtest_also_run_disabled_tests",
        f"--gtest_filter={test_name}",
        timeout=280,
    )
    if b"[ RUN      ]" not in result.stdout:
        pytest.exit(f"{program_name} has no test that matches {test_name}")
