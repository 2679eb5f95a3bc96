"""Shows that the tests can fail: plants each bug in a copy of the tree, and runs its check.

A bug is a file NAME.patch in this directory. The text before the diff has two fields:

    Check: a test program and its arguments, or `pytest` and a system test
    Expected: a regular expression that the output of the failing check must contain

A check counts only if it passes without the patch, and fails with the expected output with it.
"""

import argparse
import contextlib
import dataclasses
import filecmp
import os
import re
import shlex
import shutil
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

PATCH_DIRECTORY = Path(__file__).resolve().parent
PROJECT_DIRECTORY = PATCH_DIRECTORY.parents[1]
COPIED_DIRECTORIES = ("bench", "include", "packaging", "src", "tests")
CHECK_TIMEOUT_SECONDS = 900


@dataclasses.dataclass(frozen=True)
class Bug:
    patch_path: Path
    check: tuple[str, ...]
    expected_pattern: str


def load_bug(patch_path: Path) -> Bug:
    fields = dict(re.findall(r"^(Check|Expected): (.+)$", patch_path.read_text(), re.MULTILINE))
    return Bug(patch_path, tuple(shlex.split(fields["Check"])), fields["Expected"])


def run_command(
    command: list[str], directory: Path, timeout: float | None = None
) -> subprocess.CompletedProcess[str]:
    return subprocess.run(
        command, cwd=directory, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True,
        errors="replace", timeout=timeout, check=False,
        env={**os.environ, "RAMVOL_BUILD_DIRECTORY": str(directory / "build")})


def require_success(result: subprocess.CompletedProcess[str]) -> None:
    if result.returncode != 0:
        sys.exit(f"{result.stdout}\n`{shlex.join(result.args)}` has status={result.returncode}")


def apply_patch(bug: Bug, directory: Path, *options: str) -> subprocess.CompletedProcess[str]:
    return run_command(["patch", "--strip=1", "--force", "--fuzz=0", "--no-backup-if-mismatch",
                        f"--input={bug.patch_path}", *options], directory)


class TreeCopy:
    """A copy of the sources with its own build, which later runs reuse."""

    def __init__(self, directory: Path, job_count: int) -> None:
        self.directory = directory
        self.job_count = job_count
        self.restore_sources()
        require_success(run_command(["cmake", "-G", "Ninja", "-B", "build"], directory))

    def restore_sources(self) -> None:
        """Writes only the files that differ, so that the others are not compiled again."""
        source_paths = list_sources(PROJECT_DIRECTORY)
        for path in list_sources(self.directory) - source_paths:
            (self.directory / path).unlink()
        filecmp.clear_cache()
        for path in source_paths:
            source, copy = PROJECT_DIRECTORY / path, self.directory / path
            if not (copy.exists() and filecmp.cmp(source, copy, shallow=False)):
                copy.parent.mkdir(parents=True, exist_ok=True)
                shutil.copy(source, copy)

    @contextlib.contextmanager
    def plant_bug(self, bug: Bug) -> Iterator[None]:
        try:
            require_success(apply_patch(bug, self.directory))
            yield
        finally:
            self.restore_sources()

    def run_check(self, check: tuple[str, ...]) -> tuple[subprocess.CompletedProcess[str], float]:
        """Returns the result of the check, and its duration in seconds without the build."""
        program, *arguments = check
        if program == "pytest":
            target, command = "programs", [sys.executable, "-m", *check]
        else:
            target, command = program, [f"build/tests/{program}", *arguments]
        require_success(run_command(
            ["cmake", "--build", "build", "--parallel", str(self.job_count), "--target", target],
            self.directory))
        start_time = time.monotonic()
        result = run_command(command, self.directory, CHECK_TIMEOUT_SECONDS)
        return result, time.monotonic() - start_time


def list_sources(directory: Path) -> set[Path]:
    paths = [*directory.glob("CMakeLists.txt"),
             *(path for name in COPIED_DIRECTORIES for path in (directory / name).rglob("*"))]
    return {path.relative_to(directory) for path in paths if path.is_file()}


def is_caught(bug: Bug, tree: TreeCopy) -> bool:
    with tree.plant_bug(bug):
        result, seconds = tree.run_check(bug.check)
    if result.returncode == 0:
        outcome = "SURVIVED"
    elif re.search(bug.expected_pattern, result.stdout):
        outcome = "caught"
    else:
        print(result.stdout)
        outcome = "UNEXPECTED FAILURE"
    print(f"{bug.patch_path.stem:34} {outcome} in {seconds:5.2f} s: {shlex.join(bug.check)}",
          flush=True)
    return outcome == "caught"


def verify_patches(bugs: list[Bug]) -> int:
    stale_count = 0
    for bug in bugs:
        result = apply_patch(bug, PROJECT_DIRECTORY, "--dry-run")
        if result.returncode != 0:
            stale_count += 1
            print(f"{bug.patch_path} no longer applies; adapt it to the code:\n{result.stdout}")
    return 1 if stale_count else 0


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("names", nargs="*", metavar="NAME", help="default: every bug")
    parser.add_argument("--jobs", type=int, default=os.cpu_count(), help="parallel compilers")
    parser.add_argument("--dry-run", action="store_true", help="only check that the patches apply")
    options = parser.parse_args()
    patch_paths = {path.stem: path for path in sorted(PATCH_DIRECTORY.glob("*.patch"))}
    if unknown_names := set(options.names) - set(patch_paths):
        parser.error(f"{PATCH_DIRECTORY} has no patch named {', '.join(sorted(unknown_names))}")
    bugs = [load_bug(patch_paths[name]) for name in options.names or patch_paths]
    if (status := verify_patches(bugs)) != 0 or options.dry_run:
        return status

    print("Building a copy of the tree, and running each check without its bug", flush=True)
    tree = TreeCopy(PROJECT_DIRECTORY / "build-planted-bugs", options.jobs)
    for check in dict.fromkeys(bug.check for bug in bugs):
        require_success(tree.run_check(check)[0])
    caught_count = sum(is_caught(bug, tree) for bug in bugs)
    print(f"{caught_count} of {len(bugs)} planted bugs were caught")
    return 0 if caught_count == len(bugs) else 1


if __name__ == "__main__":
    sys.exit(main())
