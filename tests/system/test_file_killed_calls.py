"""After a killed call, the pages of a mapped file agree with the volume, and lose no data."""

import contextlib
import ctypes
import fcntl
import mmap
import os
import signal
import time

import pytest

from harness.files import MIB
from harness.forked_calls import fork_call, wait_for_exit_code
from harness.front_ends import mount_volume
from harness.guest import scale_count
from harness.known_issues import mark_known_issue
from harness.mappings import (
    PAGE_FAULT_WAIT, kill_write, map_without_descriptor, pause_direct_read, wait_until_blocked_in,
)
from harness.processes import pause_processes
from harness.system_calls import KERNEL_VERSION, LIBC, check_result, close_on_exit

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


def test_direct_read_into_a_mapping_survives_a_killed_write_to_its_file(cluster, writer, reader):
    with contextlib.ExitStack() as exit_stack:
        output = exit_stack.enter_context(open(writer.path / "output", "w+b", buffering=0))
        output.write(b"x" * 2 * SIZE)
        mapping = exit_stack.enter_context(mmap.mmap(output.fileno(), SIZE))
        with pause_direct_read(cluster, mapping):
            with kill_write(cluster, writer, output, b"K" * SIZE, SIZE):
                pass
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


@mark_known_issue("before Linux 7.3, a fault on a dirty page can fail after a killed write",
                  failure="fault_after_killed_write(cluster, writer) == 0",
                  is_affected=KERNEL_VERSION < [7, 3])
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


def test_unrelated_kill_keeps_no_space_of_a_closed_file(cluster):
    with mount_volume(cluster, cluster.create_volume("files", size=2 * MIB), "--async") as writer:
        path = writer.path / "file"
        path.write_bytes(bytes(MIB))
        for _ in range(50):
            with map_without_descriptor(path, MIB):
                path.unlink()
                withdraw_request(writer)
                descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
            with close_on_exit(descriptor):
                os.posix_fallocate(descriptor, 0, MIB)


@mark_known_issue("before Linux 6.5, mincore visits every page", failure="- start_seconds < 1",
                  is_affected=KERNEL_VERSION < [6, 5])
def test_unrelated_kill_does_not_stall_a_sparse_file(writer):
    path = writer.path / "file"
    path.touch()
    os.truncate(path, scale_count(8192) << 30)
    with map_without_descriptor(path, SIZE), open(path, "rb", buffering=0) as file:
        start_seconds = sum(writer.process.cpu_times()[:4])
        withdraw_request(writer)
        assert file.read(1) == b"\0"
        assert sum(writer.process.cpu_times()[:4]) - start_seconds < 1


def read_after_killed_write(cluster, writer, reader, length, prepare_mapping):
    """Return the distinct contents of all views after a killed write over a file of SIZE bytes."""
    with open(writer.path / "file", "w+b", buffering=0) as file:
        file.write(b"A" * SIZE)
        with mmap.mmap(file.fileno(), 0) as mapping:
            prepare_mapping(file, mapping)
            with kill_write(cluster, writer, file, b"K" * length, 0):
                views = {os.pread(file.fileno(), 2 * SIZE, 0), mapping[:]}
                return views | {(reader.path / "file").read_bytes()}


def test_killed_write_under_a_write_lease_leaves_one_view(cluster, writer, reader):
    def take_lease(file, _):
        fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)

    views = read_after_killed_write(cluster, writer, reader, SIZE, take_lease)
    assert [len(set(view)) for view in views] == [1]


@mark_known_issue("before Linux 7.3, a mapping keeps a killed write under a write lease",
                  failure="assert set(mapping[:])",
                  is_affected=KERNEL_VERSION < [7, 3])
def test_mapping_equals_the_volume_after_a_killed_write_under_a_lease(cluster, writer, reader):
    with open(writer.path / "file", "w+b", buffering=0) as file:
        file.write(b"A" * SIZE)
        fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        with mmap.mmap(file.fileno(), 0) as mapping:
            assert b"K" not in mapping[:]
            with kill_write(cluster, writer, file, b"K" * SIZE, 0):
                os.fsync(file.fileno())
                assert set(mapping[:]) == set((reader.path / "file").read_bytes())


def test_killed_write_over_a_dirty_page_leaves_one_view(cluster, writer, reader):
    """Before Linux 7.3, the file keeps the part of the write that is in the dirty page."""
    with open(writer.path / "file", "w+b", buffering=0) as file:
        file.write(b"A" * SIZE)
        with mmap.mmap(file.fileno(), 1) as mapping:
            assert mapping[:] == b"A"
            with kill_write(cluster, writer, file, b"K" * SIZE, 0):
                mapping[:] = b"S"
                os.fsync(file.fileno())
    [view] = {(mount.path / "file").read_bytes() for mount in (writer, reader)}
    counts = (0, SIZE) if KERNEL_VERSION >= [7, 3] else (0, mmap.PAGESIZE, SIZE)
    assert view in [b"S" + (b"K" * count).ljust(SIZE, b"A")[1:] for count in counts]


def test_killed_write_that_extends_a_mapped_file_leaves_one_view(cluster, writer, reader):
    """As on ext4, the file can keep a part of the write."""
    [view] = read_after_killed_write(cluster, writer, reader, 2 * SIZE, lambda _, m: m.read())
    assert view in (b"A" * SIZE, b"K" * SIZE)


def test_close_of_a_lock_file_follows_the_repair_of_other_files(cluster, writer):
    path = writer.path / "file"
    path.write_bytes(b"A" * SIZE)
    with open(path, "rb") as source, open(os.open(path, os.O_WRONLY), "wb") as file:
        with mmap.mmap(source.fileno(), 0, prot=mmap.PROT_READ) as mapping:
            assert b"K" not in mapping[:]
            with kill_write(cluster, writer, file, b"K" * SIZE, 0):
                (writer.path / "lock").write_bytes(b"")
                assert b"K" not in mapping[:]


def test_killed_write_that_ends_in_an_uncached_page_leaves_one_view(cluster, writer, reader):
    """As on ext4, the file can keep a part of the write."""
    with open(writer.path / "file", "w+b", buffering=0) as file:
        file.write(b"A" * (SIZE + 200))
        with mmap.mmap(file.fileno(), SIZE) as mapping:
            assert b"K" not in mapping[:]
            with kill_write(cluster, writer, file, b"K" * (SIZE + 100), 0):
                os.fsync(file.fileno())
    [view] = {(mount.path / "file").read_bytes() for mount in (writer, reader)}
    assert view in [(b"K" * count).ljust(SIZE + 200, b"A") for count in (0, SIZE, SIZE + 100)]


def test_read_after_a_killed_write_waits_for_a_slow_holder_of_the_lock(cluster, writer, reader):
    """That holder is a write to another page, whose buffer is a mapping of a paused mount."""

    def read_first_bytes():
        result[:] = os.pread(file.fileno(), len(result), 0)

    (writer.path / "buffer").write_bytes(b"w")
    result = mmap.mmap(-1, 4)
    with (
        open(writer.path / "file", "w+b", buffering=0) as file,
        open(reader.path / "buffer", "rb") as buffer_file,
        mmap.mmap(buffer_file.fileno(), 0, access=mmap.ACCESS_COPY) as buffer,
    ):
        file.write(b"o" * SIZE)
        with kill_write(cluster, writer, file, b"KKKK", 0):
            with pause_processes(reader.get_processes()):
                pids = [fork_call(lambda: os.pwrite(file.fileno(), buffer, SIZE - 1))]
                wait_until_blocked_in(pids[0], PAGE_FAULT_WAIT)
                pids.append(fork_call(read_first_bytes))
                time.sleep(0.6)
            assert [wait_for_exit_code(pid) for pid in pids] == [0, 0]
    assert result[:] == (reader.path / "file").read_bytes()[:4]
