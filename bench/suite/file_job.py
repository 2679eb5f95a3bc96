"""The steps of the file job. Each is timed on one mount, and verified through a second mount."""

import shlex
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from suite import job_inputs
from suite.environment import BenchmarkError, Settings, run_command, run_shell

JOB_COUNT = 8
READ_SCRIPT = "find . -type f -exec cksum {} +"
# Parallel, since it is not timed. The output of one cksum fits in one atomic write to the pipe.
VERIFY_SCRIPT = f"find . -type f -name '[!.]*' -print0 | xargs -0 -n 32 -P {JOB_COUNT} cksum"


@dataclass(frozen=True)
class Step:
    script: str  # Runs in an empty directory of the writable mount.
    verify_result: Callable[[Path], None]  # Gets that directory in the second mount.


def compute_checksums(directory: Path, script: str = VERIFY_SCRIPT) -> set[str]:
    return set(run_shell(script, directory).splitlines())


def check_checksums(directory: Path, actual: set[str], expected: set[str]) -> None:
    if actual != expected:
        raise BenchmarkError(f"{directory} differs from its source in {len(actual ^ expected)} "
                             f"lines of cksum, such as {min(actual ^ expected)!r}")


def create_tree_check(source: Path, relative_path: str) -> Callable[[Path], None]:
    expected = compute_checksums(source)
    return lambda directory: check_checksums(
        directory, compute_checksums(directory / relative_path), expected)


def create_program_check(expected_output: str) -> Callable[[Path], None]:
    def verify_program(directory: Path) -> None:
        output = run_command(directory / "program")
        if output != expected_output:
            raise BenchmarkError(f"{directory}/program printed {output!r}, "
                                 f"expected {expected_output!r}")

    return verify_program


class FileJob:
    def __init__(self, settings: Settings, inputs: Path) -> None:
        """Generate the inputs in the empty directory `inputs`."""
        generator = job_inputs.TextGenerator()
        job_inputs.create_tree(inputs / "tree", generator, settings.file_count, settings.is_flat)
        run_command("tar", "-cf", inputs / "tree.tar", "--sort=name", "-C", inputs / "tree", ".")
        self._tree_checksums = compute_checksums(inputs / "tree")
        job_inputs.create_repository(inputs / "git", generator, max(settings.file_count // 4, 1))
        job_inputs.create_npm_project(inputs / "npm", generator, settings.file_count // 8)
        verify_checkout = create_tree_check(inputs / "git" / "source", "source")

        def verify_clone(directory: Path) -> None:
            verify_checkout(directory)
            run_command("git", "-C", directory, "fsck", "--strict")

        source = shlex.quote(str(inputs))
        make = f"make -s -j{JOB_COUNT}"
        make_c = f"{make} -f {source}/c/Makefile SOURCE={source}/c"
        self._steps = {
            "tar": Step(f"tar -xf {source}/tree.tar --no-same-owner",
                        create_tree_check(inputs / "tree", ".")),
            "git": Step(f'git clone -q --no-local {source}/git .; test -z "$(git status -s)"',
                        verify_clone),
            "npm": Step(f"cp {source}/npm/package.json .; npm install --offline --cache .npm "
                        "--no-audit --no-fund --no-update-notifier --ignore-scripts",
                        create_tree_check(inputs / "npm" / "expected", "node_modules")),
            # One build that fills the cache, and one that hits it.
            "ccache": Step(f"export CCACHE_DIR=$PWD/cache; {make_c}; rm *.o *.d program; {make_c}",
                           create_program_check(job_inputs.create_program(inputs / "c", False))),
            "build": Step(f"{make} -f {source}/cxx/Makefile SOURCE={source}/cxx",
                          create_program_check(job_inputs.create_program(inputs / "cxx", True))),
        }

    def run_step(self, name: str, writer: Path) -> float:
        """Return the seconds that the step takes in writer/name."""
        (writer / name).mkdir()
        start_time = time.monotonic()
        run_shell(self._steps[name].script, writer / name)
        return time.monotonic() - start_time

    def verify_step(self, name: str, reader: Path) -> None:
        self._steps[name].verify_result(reader / name)

    def read_tree(self, reader: Path) -> float:
        """Return the seconds that it takes to read the result of the tar step, and verify it."""
        start_time = time.monotonic()
        checksums = compute_checksums(reader / "tar", READ_SCRIPT)
        seconds = time.monotonic() - start_time
        check_checksums(reader / "tar", checksums, self._tree_checksums)
        return seconds
