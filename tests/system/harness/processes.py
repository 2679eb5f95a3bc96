"""Process control. psutil.Process objects are used because they detect a reused pid."""

import contextlib
import glob
import itertools
import os
import signal
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

import psutil

from harness.system_calls import LIBC, check_result
from harness.waiting import wait_until

PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207
AUXILIARY_PROCESS_NAMES = ("ramvol-populate", "ramvol-unmap")
# psutil 5.9 raises FileNotFoundError if /proc/PID still exists after /proc/PID/stat has gone.
EXITED_PROCESS_ERRORS = (psutil.NoSuchProcess, FileNotFoundError)


def is_alive(process: psutil.Process) -> bool:
    try:
        return bool(process.is_running() and process.status() != psutil.STATUS_ZOMBIE)
    except EXITED_PROCESS_ERRORS:
        return False


def is_alive_and_not_auxiliary(process: psutil.Process) -> bool:
    """A daemon's auxiliary processes have its command line, and briefly outlive it."""
    try:
        return is_alive(process) and process.name() not in AUXILIARY_PROCESS_NAMES
    except EXITED_PROCESS_ERRORS:
        return False


def read_thread_files(process: psutil.Process, name: str) -> list[str]:
    """Return /proc/PID/task/*/`name`, without the threads that exit meanwhile."""
    contents = []
    for path in glob.glob(f"/proc/{process.pid}/task/*/{name}"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            contents.append(Path(path).read_text())
    return contents


def list_children(process: psutil.Process) -> list[psutil.Process]:
    """Unlike psutil, this does not scan every process, which takes seconds from many threads."""
    children = []
    for path in glob.glob(f"/proc/{process.pid}/task/*/children"):
        with contextlib.suppress(OSError):
            for pid in Path(path).read_text().split():
                with contextlib.suppress(*EXITED_PROCESS_ERRORS):
                    children.append(psutil.Process(int(pid)))
    return children


def list_process_tree(process: psutil.Process) -> list[psutil.Process]:
    subtrees = map(list_process_tree, list_children(process))
    return [process, *itertools.chain.from_iterable(subtrees)]


def send_signal(processes: Iterable[psutil.Process], signal_number: signal.Signals) -> None:
    for process in processes:
        with contextlib.suppress(*EXITED_PROCESS_ERRORS):
            process.send_signal(signal_number)


def wait_for_exit(processes: Sequence[psutil.Process]) -> None:
    wait_until(lambda: not any(map(is_alive, processes)), f"{processes} exited", interval=0.002)


def kill_processes(processes: Sequence[psutil.Process]) -> None:
    """Send SIGKILL to all of `processes`, then wait until they have exited."""
    send_signal(processes, signal.SIGKILL)
    wait_for_exit(processes)


@contextlib.contextmanager
def block_thread(thread_id: int) -> Iterator[None]:
    """Stop one thread. SIGSTOP would stop all threads of its process."""
    check_result(LIBC.ptrace(PTRACE_SEIZE, thread_id, None, None))
    try:
        check_result(LIBC.ptrace(PTRACE_INTERRUPT, thread_id, None, None))
        os.waitpid(thread_id, 0)
        yield
    finally:
        check_result(LIBC.ptrace(PTRACE_DETACH, thread_id, None, None))


@contextlib.contextmanager
def pause_processes(processes: Sequence[psutil.Process], may_exit: bool = False) -> Iterator[None]:
    """Keep `processes` stopped by SIGSTOP for the duration of the block.

    The watchdog of a reader continues by itself."""

    def is_stopped(process: psutil.Process) -> bool:
        return process.status() in statuses or process.name() == "ramvol-watchdog"

    statuses = (psutil.STATUS_STOPPED, psutil.STATUS_ZOMBIE if may_exit else None)
    send_signal(processes, signal.SIGSTOP)
    try:
        wait_until(
            lambda: all(map(is_stopped, processes)),
            f"{processes} stopped",
            interval=0.002,
        )
        yield
    finally:
        send_signal(processes, signal.SIGCONT)
