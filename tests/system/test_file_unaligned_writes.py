"""A write that starts inside a page is one change, and loading that page harms nothing."""

import errno
import fcntl
import itertools
import os
import threading
import time

import pytest

from harness.files import MIB, assert_errno
from harness.forked_calls import fork_call, repeat_in_processes, wait_for_exit_code
from harness.guest import scale_count
from harness.known_issues import mark_known_issue
from harness.mappings import (
    PAGE_FAULT_WAIT, map_source_file, map_without_descriptor, wait_until_blocked_in
)
from harness.processes import pause_processes
from harness.system_calls import LIBC, close_on_exit

PAGE_SIZE = 4096
IN_ACCESS, IN_CLOSE_NOWRITE, IN_OPEN = 0x1, 0x10, 0x20


@pytest.mark.parametrize("flags", [os.O_WRONLY, os.O_WRONLY | os.O_DIRECT, os.O_RDWR | os.O_DIRECT])
def test_reader_sees_all_or_nothing_of_an_unaligned_write(writer, reader, flags):
    offset, length, values = 100, 8192, itertools.cycle(range(1, 256))

    def overwrite_range():
        os.pwrite(output.fileno(), bytes([next(values)]) * length, offset)

    with open(os.open(writer.path / "file", flags | os.O_CREAT), "wb") as output:
        output.truncate(2 * length)
        with open(reader.path / "file", "rb") as file, repeat_in_processes(overwrite_range, 1):
            for _ in range(scale_count(2000)):
                assert len(set(os.pread(file.fileno(), length, offset))) == 1


@pytest.mark.parametrize("call_name", [
    "write", "append", "writev", "pwritev2", "sendfile", pytest.param(
        "beyond_end", marks=mark_known_issue("an unaligned write beyond the last page can be torn",
                                             failure="size % len(record)")
    )
])
def test_reader_sees_only_whole_records(writer, reader, tmp_path, call_name):
    def write_record():
        calls[call_name](output.fileno())
        os.posix_fadvise(output.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    path, record = writer.path / "file", b"x" * 9001
    calls = {
        "write": lambda descriptor: os.write(descriptor, record),
        "append": lambda descriptor: (output.seek(0), os.write(descriptor, record)),
        "writev": lambda descriptor: os.writev(descriptor, [record[:10], record[10:]]),
        "pwritev2": lambda descriptor: os.pwritev(descriptor, [record], 0, os.RWF_APPEND),
        "sendfile": lambda descriptor: os.sendfile(descriptor, source.fileno(), 0, len(record)),
        "beyond_end": lambda _: (output.seek(4096, os.SEEK_CUR), output.write(record[4096:])),
    }
    (tmp_path / "source").write_bytes(record)
    mode = "ab" if call_name == "append" else "wb"
    with open(path, mode, 0) as output, open(tmp_path / "source", "rb") as source:
        pid = fork_call(lambda: [write_record() for _ in range(scale_count(1000))])
        with open(reader.path / "file", "rb") as file:
            sizes = set()
            while not os.waitid(os.P_PID, pid, os.WEXITED | os.WNOHANG | os.WNOWAIT):
                sizes.add(os.fstat(file.fileno()).st_size)
        assert wait_for_exit_code(pid) == 0
    assert not any(size % len(record) for size in sizes)


@pytest.mark.long_fault
def test_unaligned_write_of_a_preempted_caller_is_whole(writer, reader):
    """/proc shows a call only once its thread sleeps, which needs a CPU."""

    def write_records():
        os.sched_setaffinity(0, cpus)
        os.sched_setaffinity(writer.process.pid, cpus)
        os.nice(19)
        while time.monotonic() < deadline and output.tell() < 32 * MIB:
            output.write(record)

    cpus, record = [max(os.sched_getaffinity(0))], b"x" * 4099
    with open(writer.path / "file", "wb", 0) as output, open(reader.path / "file", "rb") as file:
        with repeat_in_processes(lambda: os.sched_setaffinity(0, cpus), 2):
            sizes, deadline = set(), time.monotonic() + 4
            pid = fork_call(write_records)
            while time.monotonic() < deadline:
                sizes.add(os.fstat(file.fileno()).st_size)
        assert wait_for_exit_code(pid) == 0
    assert not any(size % len(record) for size in sizes)


def test_reader_sees_only_whole_records_of_a_leased_file(writer, reader):
    def write_records():
        with open(writer.path / "file", "wb", 0) as output:
            fcntl.fcntl(output, fcntl.F_SETLEASE, fcntl.F_WRLCK)  # SIGIO would end this process.
            for _ in range(scale_count(1000)):
                output.write(record)

    record, sizes = b"x" * 9001, set()
    (writer.path / "file").touch()
    with open(reader.path / "file", "rb") as file:
        pid = fork_call(write_records)
        while not os.waitid(os.P_PID, pid, os.WEXITED | os.WNOHANG | os.WNOWAIT):
            sizes.add(os.fstat(file.fileno()).st_size)
    assert wait_for_exit_code(pid) == 0
    assert not any(size % len(record) for size in sizes)


@pytest.mark.parametrize("mode", ["wb", "w+b"])
def test_appends_to_a_small_file_need_no_inspection_of_their_caller(writer, mode):
    with (
        open(writer.path / "file", mode, buffering=0) as file,
        close_on_exit(LIBC.inotify_init1(os.O_NONBLOCK)) as events,
    ):
        path = f"/proc/{threading.get_native_id()}/syscall"
        assert LIBC.inotify_add_watch(events, path.encode(), IN_OPEN) > 0
        for _ in range(10):
            file.write(b"x" * 9001)
        with pytest.raises(BlockingIOError):
            os.read(events, 4096)


def test_overwrite_of_an_evicted_page_of_a_small_file_is_whole(writer, reader):
    """The kernel keeps the pages before and after it."""
    offset, length, values = PAGE_SIZE + 100, 2 * PAGE_SIZE, itertools.cycle(range(1, 256))

    def overwrite_range():
        os.posix_fadvise(output.fileno(), PAGE_SIZE, PAGE_SIZE, os.POSIX_FADV_DONTNEED)
        os.pwrite(output.fileno(), bytes([next(values)]) * length, offset)

    with open(writer.path / "file", "wb", buffering=0) as output:
        output.write(bytes(5 * PAGE_SIZE + 1))
        with open(reader.path / "file", "rb") as file, repeat_in_processes(overwrite_range, 1):
            for _ in range(scale_count(1000)):
                assert len(set(os.pread(file.fileno(), length, offset))) == 1


@pytest.mark.parametrize("mode", ["wb", "ab", "w+b"])
def test_unaligned_writes_report_no_open_of_their_file(writer, mode):
    record = b"x" * 9001
    with open(writer.path / "file", mode, buffering=0) as file:
        file.truncate(len(record))
        with close_on_exit(LIBC.inotify_init1(os.O_NONBLOCK)) as events:
            mask = IN_ACCESS | IN_CLOSE_NOWRITE | IN_OPEN
            assert LIBC.inotify_add_watch(events, os.fsencode(file.name), mask) > 0
            file.seek(100)
            for _ in range(3):  # Each by another process.
                assert wait_for_exit_code(fork_call(lambda: file.write(record))) == 0
            with pytest.raises(BlockingIOError):
                os.read(events, 4096)


def test_query_without_the_inode_lock_keeps_a_write_in_progress(cluster, writer, reader):
    """overlayfs sends the same request as getxattr before it takes that lock."""
    with open(writer.path / "file", "wb", buffering=0) as file:
        file.write(b"o" * 100)
        with map_source_file(cluster, b"end") as (mount, source):
            with pause_processes(mount.get_processes()):
                pid = fork_call(lambda: os.pwritev(file.fileno(), [b"n" * PAGE_SIZE, source], 0))
                wait_until_blocked_in(pid, PAGE_FAULT_WAIT)
                with assert_errno(errno.ENODATA):
                    os.getxattr(file.fileno(), "security.capability")
            assert wait_for_exit_code(pid) == 0
    for mount in (writer, reader):
        assert (mount.path / "file").read_bytes() == b"n" * PAGE_SIZE + b"end"


@pytest.mark.parametrize("mount_options", [("--async",)], ids="".join)
def test_loading_a_page_keeps_a_store_whose_fault_holds_its_lock(writer):
    def store_byte():
        memory[0] = ord("S")

    path, head, tail = writer.path / "file", b"h" * 100, b"t" * PAGE_SIZE
    for _ in range(scale_count(30)):
        path.write_bytes(head)  # The kernel does not cache a partly written page.
        with open(path, "ab", 0) as file, map_without_descriptor(path, len(head)) as memory:
            with pause_processes([writer.process]):
                pids = [fork_call(lambda: file.write(tail))]
                wait_until_blocked_in(pids[0], "request_wait_answer")
                pids.append(fork_call(store_byte))
                wait_until_blocked_in(pids[1], PAGE_FAULT_WAIT + "|request_wait_answer")
            assert [wait_for_exit_code(pid) for pid in pids] == [0, 0]
        assert path.read_bytes() == b"S" + head[1:] + tail
        path.unlink()
