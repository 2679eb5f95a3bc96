"""Locates the built programs and runs commands."""

import os
import subprocess
from pathlib import Path
from typing import Any

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[3]
BUILD_DIRECTORY = Path(
    os.environ.get("RAMVOL_BUILD_DIRECTORY", REPOSITORY_DIRECTORY / "build")
).resolve()
RAMVOL = BUILD_DIRECTORY / "bin" / "ramvol"
RAMVOLD = BUILD_DIRECTORY / "bin" / "ramvold"
RAMVOL_ANCHOR = BUILD_DIRECTORY / "bin" / "ramvol-anchor"
API_DRIVER = BUILD_DIRECTORY / "tests" / "ramvol-api-driver"
HISTORY_RECORDER = BUILD_DIRECTORY / "tests" / "ramvol-record-history"
HISTORY_CHECKER = BUILD_DIRECTORY / "tests" / "ramvol-check-history"

EXIT_CODES = {
    "invalid_argument": 2,
    "not_found": 3,
    "already_exists": 3,
    "busy": 4,
    "expired": 5,
    "no_quorum": 6,
    "lost": 7,
    "unknown_outcome": 8,
    "no_space": 9,
    "permission_denied": 10,
    "read_only": 10,
}

CommandResult = subprocess.CompletedProcess[bytes]


def run_command(
    *arguments: object, check: bool = True, timeout: float = 120, **options: Any
) -> CommandResult:
    """Run a command and capture its output as bytes. `options` go to subprocess.run."""
    command = [str(argument) for argument in arguments]
    if "input" not in options:
        options.setdefault("stdin", subprocess.DEVNULL)
    result = subprocess.run(command, capture_output=True, timeout=timeout, **options)
    assert not check or result.returncode == 0, format_result(result)
    return result


def format_result(result: CommandResult) -> str:
    return (
        f"{' '.join(result.args)} exited with code {result.returncode}\n"
        f"stdout: {result.stdout[-1000:]!r}\n"
        f"stderr: {result.stderr[-4000:].decode(errors='replace')}"
    )


def assert_error(result: CommandResult, *error_names: str) -> str:
    """Assert that ramvol failed with one of `error_names` and its exit code. Return stderr."""
    message = result.stderr.decode(errors="replace")
    assert any(
        result.returncode == EXIT_CODES[name] and line.startswith(f"{name}:")
        for name in error_names
        for line in message.splitlines()
    ), f"expected one of {error_names}, but {format_result(result)}"
    return message
