"""A killed call makes the writer drop the pages of a mapped file only if it may be a write."""

import ctypes
import mmap
import os
import signal

import pytest

from harness.forked_calls import fork_call, wait_for_exit_code
from harness.known_issues import mark_known_issue
from harness.mappings import wait_until_blocked_in
from harness.processes import pause_processes
from harness.system_calls import LIBC, check_result

SIZE = 64 << 10
REQUEST_WAIT = "request_wait_answer"


def count_cached_pages(mapping):
    flags = ctypes.create_string_buffer(len(mapping) // mmap.PAGESIZE)
    address = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(mapping)))
    check_result(LIBC.mincore(address, ctypes.c_size_t(len(mapping)), flags))
    return sum(flag & 1 for flag in flags.raw)


def withdraw_request(writer):
    """Kill a process while the kernel has its request in the queue."""
    directory = os.open(writer.path, os.O_PATH)
    with pause_processes([writer.process]):
        pid = fork_call(lambda: os.statvfs(directory))
        wait_until_blocked_in(pid, REQUEST_WAIT)
        os.kill(pid, signal.SIGKILL)
        assert wait_for_exit_code(pid) == -signal.SIGKILL
    os.close(directory)


@pytest.mark.parametrize("is_child_killed", [False, pytest.param(True, marks=mark_known_issue(
    "a direct read into a mapping is lost if a process with that file open is killed meanwhile"
))])
def test_mapped_pages_survive_an_unrelated_kill(writer, is_child_killed):
    """A direct read would go on to fill the pages that it has pinned, also after their drop."""

    def kill_query():
        """The killed process inherits no descriptor of the file."""
        mapping.close()
        output.close()
        withdraw_request(writer)

    with open(writer.path / "output", "w+b", buffering=0) as output:
        output.write(b"x" * SIZE)
        with mmap.mmap(output.fileno(), 0) as mapping:
            assert mapping[:] == b"x" * SIZE
            assert wait_for_exit_code(fork_call(kill_query)) == 0
            child_pid = fork_call(lambda: is_child_killed and os.kill(os.getpid(), signal.SIGKILL))
            wait_for_exit_code(child_pid)
            assert count_cached_pages(mapping) == SIZE // mmap.PAGESIZE
