"""Marks the tests of the open bugs that docs/known-issues.md lists, with the name of each test."""

import pytest

from harness.programs import BUILD_DIRECTORY, run_command

GOOGLETEST_FAILURE = "[  FAILED  ]"  # An assertion of a C++ test, and no crash.


def mark_known_issue(
    reason: str, *, failure: str, is_affected: bool = True
) -> pytest.MarkDecorator:
    """If `is_affected`, expect the one failure whose statement or message contains `failure`.

    Many of these bugs are races, so a pass is no error.
    """
    return pytest.mark.xfail(is_affected, reason=reason, strict=False).with_args(failure=failure)


def is_known_failure(item: pytest.Item, call: pytest.CallInfo[None]) -> bool:
    """For a test with that mark, which has raised an exception."""
    assert call.excinfo
    statements = [str(entry.statement) for entry in call.excinfo.traceback]
    text = "\n".join([*statements, call.excinfo.exconly()])
    marks = item.iter_markers("xfail")
    return call.when == "call" and any(mark.kwargs["failure"] in text for mark in marks)


def run_disabled_test(program_name: str, test_name: str) -> None:
    """Run a GoogleTest case with the prefix DISABLED_, which ctest omits. Assert that it passes."""
    result = run_command(
        BUILD_DIRECTORY / "tests" / program_name,
        "--gtest_also_run_disabled_tests",
        f"--gtest_filter={test_name}",
        check=False,
        timeout=280,
    )
    if b"[ RUN      ]" not in result.stdout:
        pytest.exit(f"{program_name} has no test that matches {test_name}")
    assert result.returncode == 0, (result.stdout + result.stderr).decode(errors="replace")
