"""Settings, isolation, and the control of child processes."""

import contextlib
import os
import shlex
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

NAMESPACE_VARIABLE = "RAMVOL_BENCH_IN_NAMESPACES"
WORK_DIRECTORY = Path("/run/bench")  # On a tmpfs that only the benchmark's namespace has.
COMMAND_TIMEOUT_SECONDS = 1800
START_TIMEOUT_SECONDS = 60
STOP_TIMEOUT_SECONDS = 20
JOB_USER_ID = 65534
SERVICE_USER_ID = 65533


class BenchmarkError(Exception):
    """A command failed, or a result was wrong."""


@dataclass(frozen=True)
class Settings:
    rows: frozenset[str]
    build_directory: Path
    cpus: list[int]
    run_count: int
    seconds: int
    working_set_mib: int
    resident_mib: int
    has_peers: bool
    optional_peers: frozenset[str]

    def get_program(self, relative_path: str) -> Path:
        return get_program(self.build_directory, relative_path)


@dataclass(frozen=True)
class Mount:
    path: Path
    process: subprocess.Popen[bytes]

    def unmount(self) -> None:
        run_command("umount", self.path)
        with contextlib.suppress(subprocess.TimeoutExpired):
            self.process.wait(STOP_TIMEOUT_SECONDS)


def get_program(build_directory: Path, relative_path: str) -> Path:
    path = build_directory / relative_path
    if not path.exists():
        raise BenchmarkError(f"{path} does not exist; run `make bench-programs`")
    return path


def install_conda_package(package: str, directory: Path) -> None:
    if not (directory / "bin").exists():
        report_progress(f"installing {package} from conda-forge in {directory}")
        run_command("micromamba", "create", "-y", "-q", "-p", directory, "-c", "conda-forge",
                    package)


def build_user_prefix(user_id: int) -> list[str]:
    """Return the prefix that runs a command as that user."""
    if user_id == 0:
        return []
    return ["setpriv", f"--reuid={user_id}", f"--regid={user_id}", "--clear-groups"]


def report_progress(message: str) -> None:
    print(message, file=sys.stderr, flush=True)


def enter_namespaces(cpus: Sequence[int], has_private_network: bool = True) -> None:
    """Restart this program in its own mount and pid namespaces, on `cpus`.

    No process, mount or file outlives the benchmark. A private network has only loopback.
    """
    if NAMESPACE_VARIABLE not in os.environ:
        if os.geteuid() != 0:
            raise BenchmarkError("the benchmark creates namespaces and mounts; run it as root")
        os.environ[NAMESPACE_VARIABLE] = "1"
        # The shell is pid 1, and reaps the servers that detach from their parents.
        os.execvp("unshare", ["unshare", *["--net"] * has_private_network, "--mount-proc", "--pid",
                              "--kill-child", "bash", "-c", '"$@"; exit', "bash", sys.executable,
                              *sys.argv])
    os.sched_setaffinity(0, cpus)
    if has_private_network:
        run_command("ip", "link", "set", "lo", "up")
    run_command("mount", "-t", "tmpfs", "tmpfs", WORK_DIRECTORY.parent)
    WORK_DIRECTORY.mkdir()
    # In this namespace, /dev/fuse gets the mode that udev gives it on Debian.
    run_command("mknod", "--mode=666", WORK_DIRECTORY / "fuse", "c", 10, 229)
    run_command("mount", "--bind", WORK_DIRECTORY / "fuse", "/dev/fuse")


@contextlib.contextmanager
def restrict_cpus(cpus: Sequence[int]) -> Iterator[None]:
    """Processes that start within the block inherit `cpus`, and keep them."""
    previous_cpus = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cpus)
    try:
        yield
    finally:
        os.sched_setaffinity(0, previous_cpus)


def create_directory(stack: contextlib.ExitStack) -> Path:
    return Path(stack.enter_context(tempfile.TemporaryDirectory(dir=WORK_DIRECTORY)))


def run_command(*arguments: object, **options: Any) -> str:
    """Return the standard output. `options` go to subprocess.run."""
    command = [str(argument) for argument in arguments]
    try:
        result = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True,
                                timeout=COMMAND_TIMEOUT_SECONDS, **options)
    except (OSError, subprocess.TimeoutExpired) as error:
        raise BenchmarkError(str(error)) from error
    if result.returncode != 0:
        raise BenchmarkError(f"`{shlex.join(command)}` exited with code {result.returncode}: "
                             f"{result.stderr[-2000:]}")
    return str(result.stdout)


def wait_until(is_done: Callable[[], bool], description: str) -> None:
    deadline = time.monotonic() + START_TIMEOUT_SECONDS
    while not is_done():
        if time.monotonic() > deadline:
            raise BenchmarkError(f"timeout of {START_TIMEOUT_SECONDS} s before {description}")
        time.sleep(0.01)


def stop_process(process: subprocess.Popen[Any]) -> None:
    process.terminate()
    try:
        process.wait(STOP_TIMEOUT_SECONDS)
    except subprocess.TimeoutExpired:
        process.kill()
        process.wait()


def start_server(
    stack: contextlib.ExitStack, is_ready: Callable[[], bool], *arguments: object, **options: Any
) -> subprocess.Popen[bytes]:
    """Start a foreground process, wait until is_ready(), and stop it when `stack` closes."""
    command = [str(argument) for argument in arguments]
    log_file = stack.enter_context(tempfile.TemporaryFile(dir=WORK_DIRECTORY))
    try:
        process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log_file,
                                   stderr=log_file, **options)
    except OSError as error:
        raise BenchmarkError(str(error)) from error
    stack.callback(stop_process, process)
    wait_until(lambda: process.poll() is not None or is_ready(), f"{command[0]} was ready")
    if process.returncode is not None:
        log_file.seek(0)
        raise BenchmarkError(f"`{shlex.join(command)}` exited with code {process.returncode}: "
                             f"{log_file.read()[-2000:].decode(errors='replace')}")
    return process


def start_mount(stack: contextlib.ExitStack, *arguments: object, **options: Any) -> Mount:
    """Start a foreground FUSE server, with a new mount point as its last argument."""
    mount_point = Path(tempfile.mkdtemp(dir=WORK_DIRECTORY))
    process = start_server(stack, mount_point.is_mount, *arguments, mount_point, **options)
    return Mount(mount_point, process)
