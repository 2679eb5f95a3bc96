"""After a killed call, the pages of a mapped file agree with the volume, and lose no data."""

import contextlib
import ctypes
import fcntl
import mmap
import os
import signal
import threading
from pathlib import Path

import pytest

from harness.files import MIB
from harness.forked_calls import fork_call, wait_for_exit_code
from harness.front_ends import mount_volume
from harness.known_issues import mark_known_issue
from harness.mappings import pause_writer_after_copy, wait_until_blocked_in
from harness.processes import pause_processes
from harness.system_calls import LIBC, check_result
from harness.waiting import wait_until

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


@pytest.mark.parametrize("is_child_killed", [False, True])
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


@contextlib.contextmanager
def kill_write(cluster, writer, file, data, offset):
    """Kill a pwrite after its copy, by execve. Its process closes no file until the block ends."""

    def execute_program():
        os.read(trigger_output, 1)
        os.execvp("sleep", ["sleep", "600"])

    def write_data(source):
        for name in os.listdir("/proc/self/fd"):
            with contextlib.suppress(OSError):
                os.set_inheritable(int(name), True)
        threading.Thread(target=execute_program).start()
        os.pwrite(file.fileno(), source, offset)

    trigger_output, trigger_input = os.pipe()
    with pause_writer_after_copy(cluster, writer, data, write_data) as pid:
        os.write(trigger_input, b"x")
        wait_until(lambda: Path(f"/proc/{pid}/comm").read_text() == "sleep\n", "execve returned")
    try:
        yield
    finally:
        os.kill(pid, signal.SIGKILL)
        wait_for_exit_code(pid)
        os.close(trigger_output)
        os.close(trigger_input)


def test_direct_read_into_a_mapping_survives_a_killed_write_to_its_file(cluster, writer, reader):
    """A sealed mount gets no request before the direct one, so the read waits with pinned pages."""

    def read_into_mapping():
        source = os.open(mount.path / "file", os.O_RDONLY | os.O_DIRECT)
        os.kill(os.getpid(), signal.SIGSTOP)
        assert os.preadv(source, [mapping], 0) == SIZE

    name = cluster.create_volume("input")
    with mount_volume(cluster, name) as mount:
        (mount.path / "file").write_bytes(b"D" * SIZE)
    cluster.run("volume", "seal", name)
    with mount_volume(cluster, name, "--read-only") as mount, contextlib.ExitStack() as exit_stack:
        output = exit_stack.enter_context(open(writer.path / "output", "w+b", buffering=0))
        output.write(b"x" * 2 * SIZE)
        mapping = exit_stack.enter_context(mmap.mmap(output.fileno(), SIZE))
        pid = fork_call(read_into_mapping)
        os.waitpid(pid, os.WUNTRACED)
        with pause_processes(mount.get_processes()):
            os.kill(pid, signal.SIGCONT)
            wait_until_blocked_in(pid, REQUEST_WAIT)
            with kill_write(cluster, writer, output, b"K" * SIZE, SIZE):
                pass
        assert wait_for_exit_code(pid) == 0
        mapping.flush()
        assert set((reader.path / "output").read_bytes()[:SIZE]) == set(b"D")


@pytest.mark.parametrize("mapped_length", [0, 1, 3 * MIB])
def test_every_view_has_all_or_nothing_of_a_killed_write(cluster, writer, reader, mapped_length):
    old_data, offset = b"A" * 3 * MIB, MIB // 2
    new_data = (old_data[:offset] + b"K" * MIB).ljust(len(old_data), b"A")
    with open(writer.path / "file", "w+b", buffering=0) as file:
        file.write(old_data)
        with mmap.mmap(file.fileno(), 0) as mapping:
            assert b"K" not in mapping[offset:offset + mapped_length]
            with kill_write(cluster, writer, file, b"K" * MIB, offset):
                views = {os.pread(file.fileno(), len(old_data), 0), mapping[:]}
                views.add((reader.path / "file").read_bytes())
    assert [view in (old_data, new_data) for view in views] == [True]


def test_extension_does_not_expose_a_killed_append(cluster, writer):
    with open(writer.path / "file", "w+b", buffering=0) as file:
        file.write(b"head")
        with mmap.mmap(file.fileno(), 0) as mapping:
            assert mapping[:] == b"head"
            with kill_write(cluster, writer, file, b"K" * SIZE, len(mapping)):
                pass
            os.posix_fallocate(file.fileno(), 0, 2 * SIZE)
            assert os.pread(file.fileno(), 2 * SIZE, 0).rstrip(b"\0") == b"head"


def test_killed_write_that_does_not_fit_is_removed_from_a_mapping(cluster):
    with mount_volume(cluster, cluster.create_volume("files", size=2 * MIB)) as writer:
        with open(writer.path / "file", "w+b", buffering=0) as file:
            file.truncate(MIB)
            (writer.path / "filler").write_bytes(bytes(3 * MIB // 2))
            with mmap.mmap(file.fileno(), 0) as mapping:
                assert mapping[:].count(0) == MIB
                with kill_write(cluster, writer, file, b"K" * MIB, 0):
                    os.fsync(file.fileno())
                    assert mapping[:].count(0) == MIB
        assert writer.stop() == 0


def fault_after_killed_write(cluster, writer):
    """Return the exit code of a process whose fault has Linux 6.1 and 6.12 read a dirty page."""

    def load_byte():
        os.kill(os.getpid(), signal.SIGSTOP)
        assert mapping[:5] == b"store"

    with open(writer.path / "file", "w+b", buffering=0) as file:
        file.write(bytes(SIZE))
        with mmap.mmap(file.fileno(), 0) as mapping:
            pid = fork_call(load_byte)
            os.waitpid(pid, os.WUNTRACED)
            assert mapping[0] == 0
            with kill_write(cluster, writer, file, b"K" * 100, 2000):
                mapping[:5] = b"store"
                os.kill(pid, signal.SIGCONT)
                return wait_for_exit_code(pid)


def test_fault_after_a_killed_write_keeps_the_stores_in_its_page(cluster, writer, reader):
    assert fault_after_killed_write(cluster, writer) in (0, -signal.SIGBUS)
    assert (reader.path / "file").read_bytes()[:5] == b"store"


@mark_known_issue("on Linux 6.1 and 6.12, a fault on a dirty page can fail after a killed write")
def test_fault_after_a_killed_write_succeeds(cluster, writer):
    assert fault_after_killed_write(cluster, writer) == 0


def test_unrelated_kill_breaks_no_write_lease(writer):
    def read_with_lease():
        descriptor = os.open(writer.path / "file", os.O_RDWR | os.O_CREAT)
        os.write(descriptor, b"data")
        fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        os.kill(os.getpid(), signal.SIGSTOP)
        assert os.pread(descriptor, 4, 0) == b"data"

    pid = fork_call(read_with_lease)
    os.waitpid(pid, os.WUNTRACED)
    withdraw_request(writer)
    os.kill(pid, signal.SIGCONT)
    assert wait_for_exit_code(pid) == 0
