"""Once a successor's change is acknowledged, no call on the old mount returns an older answer."""

import contextlib
import ctypes
import mmap
import os
import random
import time
from pathlib import Path

import psutil
import pytest

from harness.files import WRITER_MODES, requires_root
from harness.forked_calls import fork_call, wait_for_exit_code
from harness.front_ends import mount_volume
from harness.guest import requires_guest
from harness.processes import kill_processes, pause_processes
from harness.starvation import starve_processes
from harness.system_calls import LIBC, check_result
from harness.waiting import wait_until
from test_file_writer_limits import (
    PTRACE_DETACH, PTRACE_INTERRUPT, PTRACE_SEIZE, call_ptrace, run_until_fuse_reply
)

AT_EMPTY_PATH, AT_STATX_FORCE_SYNC = 0x1000, 0x2000
STATX_BASIC_STATS, STATX_BYTES, STATX_LINK_COUNT_OFFSET = 0x7FF, 256, 16
PTRACE_SINGLESTEP = 9
MAX_STEP_COUNT = 6000  # More than the instructions from one reply to the next.
# The indexes of the bytes that a test shares with its callers.
HAS_OLD_ANSWERS, HAS_SUCCESSOR = range(2)


def write_old_tree(root):
    (root / "directory/removed").mkdir(parents=True)
    (root / "directory/file").write_bytes(b"old")
    (root / "directory/link").symlink_to("old")
    os.setxattr(root / "directory/file", "user.state", b"old")


def write_new_tree(root):
    """The default mode acknowledges each call."""
    (root / "directory/removed").rmdir()
    (root / "directory/file").write_bytes(b"newer")
    (root / "directory/link").unlink()
    (root / "directory/added").touch()
    os.setxattr(root / "directory/file", "user.state", b"newer")


def raises_error(error_type, call):
    try:
        call()
    except error_type:
        return True
    return False


def read_uncached_link_count(descriptor):
    """The call sends a request even if the kernel has valid attributes."""
    status = ctypes.create_string_buffer(STATX_BYTES)
    flags = AT_EMPTY_PATH | AT_STATX_FORCE_SYNC
    check_result(LIBC.statx(descriptor, b"", flags, STATX_BASIC_STATS, status))
    return status[STATX_LINK_COUNT_OFFSET]


def create_queries(stack, root):
    """Return calls that are true for the old tree. Each avoids the root directory."""

    def open_descriptor(path, flags):
        descriptor = os.open(root / path, flags)
        stack.callback(os.closerange, descriptor, descriptor + 1)  # Ignores the error of close.
        return descriptor

    parent = open_descriptor("directory", os.O_PATH)
    path_handle = open_descriptor("directory/file", os.O_PATH)
    file = open_descriptor("directory/file", os.O_RDONLY)
    old_link_count = read_uncached_link_count(parent)
    return {
        "statx": lambda: read_uncached_link_count(parent) == old_link_count,
        "fstat": lambda: os.fstat(path_handle).st_size == 3,
        "stat": lambda: os.stat("file", dir_fd=parent).st_size == 3,
        "read": lambda: os.pread(file, 10, 0) == b"old",
        "read_at_end": lambda: os.pread(file, 10, 3) == b"",
        "seek": lambda: os.lseek(file, 0, os.SEEK_END) == 3,
        "getxattr": lambda: os.getxattr(file, "user.state") == b"old",
        "readlink": lambda: os.readlink("link", dir_fd=parent) == "old",
        "access": lambda: os.access("removed", os.F_OK, dir_fd=parent),
        "open_path": lambda: not os.close(os.open("removed", os.O_PATH, dir_fd=parent)),
        "list": lambda: "removed" in os.listdir(f"/proc/self/fd/{parent}"),
        "missing": lambda: raises_error(FileNotFoundError, lambda: os.stat("added", dir_fd=parent)),
        "exists": lambda: raises_error(FileExistsError, lambda: os.mkdir("removed", dir_fd=parent)),
    }


def run_query(name, query, flags):
    has_successor = flags[HAS_SUCCESSOR]
    with contextlib.suppress(OSError):
        assert not (query() and has_successor), f"query={name} returned an old answer"


def repeat_queries(queries, flags):
    """Return after a whole round that has begun after the successor's changes."""
    assert all(query() for query in queries.values())
    flags[HAS_OLD_ANSWERS] = 1
    is_late = False
    while not is_late:
        is_late = flags[HAS_SUCCESSOR]
        for name in random.Random().sample(list(queries), len(queries)):
            run_query("statx", queries["statx"], flags)  # Its late reply must not be cached.
            run_query(name, queries[name], flags)


@contextlib.contextmanager
def freeze_processes(processes):
    cgroup = Path(f"/sys/fs/cgroup/frozen-{processes[0].pid}")
    cgroup.mkdir()
    for process in processes:
        (cgroup / "cgroup.procs").write_text(str(process.pid))
    (cgroup / "cgroup.freeze").write_text("1")
    try:
        yield
    finally:
        (cgroup / "cgroup.freeze").write_text("0")


@contextlib.contextmanager
def stop_inside_request(process):
    """A signal nearly always finds the mount in a system call, so this steps through its code."""
    call_ptrace(PTRACE_SEIZE, process.pid)
    try:
        call_ptrace(PTRACE_INTERRUPT, process.pid)
        os.waitpid(process.pid, 0)
        run_until_fuse_reply(process.pid)
        for _ in range(random.choice([0, random.randrange(MAX_STEP_COUNT)])):
            call_ptrace(PTRACE_SINGLESTEP, process.pid)
            os.waitpid(process.pid, 0)
        process.suspend()  # For the other threads.
        yield
    finally:
        call_ptrace(PTRACE_DETACH, process.pid)
        process.resume()


def pause_writer(writer, fault):
    if fault == "freeze":
        return freeze_processes([*writer.mount.get_processes(), writer.caller])
    process = writer.mount.process
    return stop_inside_request(process) if fault == "step" else pause_processes([process])


class BusyWriter:
    """A mount of a new volume, and a process that repeats the queries on it."""

    def __init__(self, stack, cluster, mount_options):
        self.cluster = cluster
        self.volume_name = cluster.create_volume("files" + "".join(mount_options))
        self.mount = stack.enter_context(mount_volume(cluster, self.volume_name, *mount_options))
        write_old_tree(self.mount.path)
        with open(self.mount.path / "directory/file", "rb") as file:
            os.fsync(file.fileno())
        self.queries = create_queries(stack, self.mount.path)
        self.flags = stack.enter_context(mmap.mmap(-1, 2))
        self.pids = [fork_call(lambda: repeat_queries(self.queries, self.flags))]
        self.caller = psutil.Process(self.pids[0])
        stack.callback(kill_processes, [self.caller])
        wait_until(lambda: self.flags[HAS_OLD_ANSWERS], "the caller had the old answers")

    def take_over(self):
        """Also starts each query in a new process, which no earlier request blocks."""
        with mount_volume(self.cluster, self.volume_name, "--wait", "60s") as successor:
            write_new_tree(successor.path)
        self.flags[HAS_SUCCESSOR] = 1
        self.pids += [fork_call(lambda: run_query(name, query, self.flags))
                      for name, query in self.queries.items()]


@pytest.mark.long_fault
@pytest.mark.parametrize("fault", [
    "stop",
    pytest.param("step", marks=requires_root),
    pytest.param("starve", marks=requires_root),
    pytest.param("freeze", marks=requires_guest),
])
def test_writer_that_is_paused_at_a_random_instruction_gives_no_old_answer(cluster, fault):
    """A starved mount is slow before and after its pause, and so is its caller."""
    with contextlib.ExitStack() as stack:
        writers = [BusyWriter(stack, cluster, options) for options in WRITER_MODES]
        if fault == "starve":
            processes = [(writer.caller, writer.mount.process) for writer in writers]
            stack.enter_context(starve_processes(sum(processes, ())))
        with contextlib.ExitStack() as pauses:
            for writer in writers:
                time.sleep(random.uniform(0, 0.1))
                pauses.enter_context(pause_writer(writer, fault))
            for writer in writers:
                writer.take_over()
            time.sleep(0.5)  # The kernel would answer the queries meanwhile, if it could.
        assert {wait_for_exit_code(pid) for writer in writers for pid in writer.pids} == {0}
