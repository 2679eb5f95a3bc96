"""Runs functions in forked processes, which can be killed, and share no interpreter lock."""

import contextlib
import os
import signal
import traceback
from collections.abc import Callable, Iterator


def fork_call(function: Callable[[], object]) -> int:
    """Return the pid of a process that calls `function`, and exits with 1 if that raises."""
    if pid := os.fork():
        return pid
    exit_code = 1
    try:
        function()
        exit_code = 0
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(exit_code)


def wait_for_exit_code(pid: int) -> int:
    return os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])


@contextlib.contextmanager
def repeat_in_processes(function: Callable[[], object], process_count: int) -> Iterator[None]:
    """Repeat `function` in each process during the block. Assert that it never raised."""

    def repeat_function() -> None:
        while True:
            function()

    pids = [fork_call(repeat_function) for _ in range(process_count)]
    try:
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        exit_codes = [wait_for_exit_code(pid) for pid in pids]
    assert exit_codes == [-signal.SIGKILL] * process_count
