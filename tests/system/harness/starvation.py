"""Withholds nearly all CPU time from processes, without stopping them. Needs root."""

import contextlib
import os
import subprocess
from collections.abc import Iterator, Sequence
from pathlib import Path

import psutil

from harness.processes import EXITED_PROCESS_ERRORS

MAX_NICE_VALUE = 19


def set_session_nice_value(process: psutil.Process, value: int) -> None:
    """With autogroups, the nice value of a thread only counts within its session."""
    if os.getsid(process.pid) != os.getsid(0):
        with contextlib.suppress(FileNotFoundError):
            Path(f"/proc/{process.pid}/autogroup").write_text(str(value))


def restore_thread(thread_id: int, cpus: set[int], nice_value: int) -> None:
    with contextlib.suppress(ProcessLookupError):
        os.sched_setaffinity(thread_id, cpus)
        os.setpriority(os.PRIO_PROCESS, thread_id, nice_value)


def restore_session(process: psutil.Process) -> None:
    with contextlib.suppress(ProcessLookupError, *EXITED_PROCESS_ERRORS):
        set_session_nice_value(process, 0)


@contextlib.contextmanager
def starve_processes(processes: Sequence[psutil.Process]) -> Iterator[None]:
    """Move `processes` to one CPU, where each gets about 1.5% beside a spinning process."""
    cpus = os.sched_getaffinity(0)
    shared_cpu = sorted(cpus)[os.getpid() % len(cpus)]
    with contextlib.ExitStack() as stack:
        spinner = stack.enter_context(subprocess.Popen(["sh", "-c", "while :; do :; done"]))
        stack.callback(spinner.kill)
        os.sched_setaffinity(spinner.pid, {shared_cpu})
        for process in processes:
            stack.callback(restore_session, process)
            set_session_nice_value(process, MAX_NICE_VALUE)
            for thread in process.threads():
                with contextlib.suppress(ProcessLookupError):
                    nice_value = os.getpriority(os.PRIO_PROCESS, thread.id)
                    stack.callback(restore_thread, thread.id, cpus, nice_value)
                    os.sched_setaffinity(thread.id, {shared_cpu})
                    os.setpriority(os.PRIO_PROCESS, thread.id, MAX_NICE_VALUE)
        yield
