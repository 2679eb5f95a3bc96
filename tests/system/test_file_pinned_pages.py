"""A direct read goes on to fill the pages that it has pinned, so no other call may drop them."""

import ctypes
import fcntl
import mmap
import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.files import punch_hole, requires_root
from harness.forked_calls import fork_call, repeat_in_processes, wait_for_exit_code
from harness.guest import scale_count
from harness.known_issues import mark_known_issue
from harness.mappings import kill_write, pause_direct_read
from harness.private_mounts import NOBODY, mount_privately, run_python_as_owner
from harness.system_calls import KERNEL_VERSION, LIBC, close_on_exit

READ_BYTES, FILE_BYTES = 9216, 10000
IN_CLOSE_WRITE = 8


@pytest.mark.parametrize("call_name, expected_tail", [
    ("link", b"x" * 784),
    ("set_times", b"x" * 784),
    ("write_only", b"x" * 783 + b"w"),
    ("extend", b"x" * 784 + bytes(FILE_BYTES)),
    ("punch", b"x" * 684 + bytes(50) + b"x" * 50),
    ("kill_append", b"x" * 784 + bytes(FILE_BYTES)),
    ("extend_with_lease", b"x" * 784 + bytes(FILE_BYTES)),
    pytest.param("shrink", b"x" * 783, marks=mark_known_issue(
        "a truncation that shrinks a file loses a concurrent direct read into its mapping",
        failure='assert (data.count(b"D")'
    )),
    ("extend_after_store", b"x" * 784 + bytes(FILE_BYTES)),
    ("extend_after_kill", b"x" * 784 + bytes(FILE_BYTES)),
], ids=lambda value: value if isinstance(value, str) else "")
def test_direct_read_into_a_mapping_survives(cluster, writer, reader, call_name, expected_tail):
    def kill_append():
        with kill_write(cluster, writer, file, b"K" * 100, FILE_BYTES):
            pass
        os.posix_fallocate(file.fileno(), 0, 2 * FILE_BYTES)

    def extend_after_kill():
        with kill_write(cluster, writer, file, b"K" * 100, FILE_BYTES):
            file.truncate(2 * FILE_BYTES)

    def extend_with_lease():
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        file.truncate(2 * FILE_BYTES)

    def extend_after_store():
        ctypes.memset(ctypes.addressof(ctypes.c_char.from_buffer(mapping)) + FILE_BYTES, 1, 1)
        file.truncate(2 * FILE_BYTES)

    calls = {
        "extend_after_kill": extend_after_kill,
        "extend_after_store": extend_after_store,
        "extend_with_lease": extend_with_lease,
        "link": lambda: os.link(file.name, writer.path / "link"),
        "set_times": lambda: os.utime(file.name, (2, 2)),
        "write_only": lambda: os.pwrite(creator.fileno(), b"w", FILE_BYTES - 1),
        "extend": lambda: file.truncate(2 * FILE_BYTES),
        "punch": lambda: punch_hole(file.fileno(), 50, offset=FILE_BYTES - 100),
        "kill_append": kill_append,
        "shrink": lambda: file.truncate(FILE_BYTES - 1),
    }
    path = writer.path / "file"
    with open(path, "wb", buffering=0) as creator, open(path, "r+b", buffering=0) as file:
        if call_name != "write_only":  # A lease needs the only open file.
            creator.close()
        os.utime(file.name, (1, 1))
        file.write(b"x" * FILE_BYTES)
        with mmap.mmap(file.fileno(), READ_BYTES) as mapping:
            with pause_direct_read(cluster, mapping):
                calls[call_name]()
            mapping.flush()
    for mount in (writer, reader):
        data = (mount.path / "file").read_bytes()
        assert (data.count(b"D"), data[READ_BYTES:]) == (READ_BYTES, expected_tail)


@pytest.mark.skipif(os.uname().release.startswith("6.1."), reason="that kernel saves those stores")
@pytest.mark.parametrize("size, is_queried", [(5, False), (100, True), (FILE_BYTES, False)])
def test_extension_exposes_no_store_beyond_the_previous_end(writer, reader, size, is_queried):
    with open(writer.path / "file", "w+b", buffering=0) as file:
        file.truncate(100)
        with mmap.mmap(file.fileno(), 0) as mapping:
            file.truncate(4)
            mapping[:] = b"S" * 100
            if is_queried:  # The exit of a process would write the page back.
                with ThreadPoolExecutor() as executor:
                    executor.submit(os.stat, file.name).result()
            file.truncate(size)
            assert mapping[:5] == b"SSSS\0"
            mapping[4:5] = b"S"
    for mount in (writer, reader):
        assert (mount.path / "file").read_bytes() == b"SSSSS".ljust(size, b"\0")


@mark_known_issue(
    "if no probe can map a file, its extension exposes stores beyond the old end",
    failure="mapping[:5]", is_affected=KERNEL_VERSION < [6, 17],
)
def test_extension_under_a_lease_exposes_no_store_beyond_the_previous_end(writer):
    with open(writer.path / "file", "w+b", buffering=0) as file:
        file.truncate(100)
        with mmap.mmap(file.fileno(), 0) as mapping:
            file.truncate(4)
            mapping[:] = b"S" * 100
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
            file.truncate(100)
            assert mapping[:5] == b"SSSS\0"


UNTRACEABLE_EXTENSION_SOURCE = """
import ctypes, mmap, sys
PR_SET_DUMPABLE = 4
with open(sys.argv[1] + "/file", "w+b", buffering=0) as file:
    file.truncate(100)
    with mmap.mmap(file.fileno(), 0) as mapping:
        file.truncate(4)
        mapping[:] = b"S" * 100
        assert ctypes.CDLL(None).prctl(PR_SET_DUMPABLE, ctypes.c_ulong(0)) == 0
        file.truncate(100)
        sys.stdout.buffer.write(mapping[:5])
"""


@requires_root
@mark_known_issue("the extension of an untraceable caller exposes stores beyond the old end",
                  failure='== b"SSSS')
def test_untraceable_extension_exposes_no_store_beyond_the_previous_end(cluster):
    cluster.create_volume("files")
    with mount_privately(cluster, NOBODY) as mount:
        assert run_python_as_owner(mount, UNTRACEABLE_EXTENSION_SOURCE) == b"SSSS\0"


@pytest.mark.parametrize("mount_options", [("--async",)], ids="".join)
def test_store_survives_the_extension_whose_size_it_has_seen(writer, reader):
    def extend_file():
        for end in ends:
            file.truncate(end)
            while progress[0] != end % 256:
                os.sched_yield()

    ends, progress = range(100, scale_count(30000) + 1, 100), mmap.mmap(-1, 1)
    with open(writer.path / "file", "w+b", buffering=0) as file:
        file.truncate(ends[-1])
        with mmap.mmap(file.fileno(), 0) as mapping, repeat_in_processes(writer.path.stat, 3):
            file.truncate(0)
            pid = fork_call(extend_file)
            for end in ends:
                while not os.pread(file.fileno(), 1, end - 1):
                    pass
                mapping[end - 100:end] = b"x" * 100
                progress[0] = end % 256
            assert wait_for_exit_code(pid) == 0
            mapping.flush()
    assert (reader.path / "file").read_bytes().count(b"x") == ends[-1]


def test_hole_reports_no_close_of_its_file(writer):
    with open(writer.path / "file", "w+b", buffering=0) as file:
        file.write(b"x" * FILE_BYTES)
        with close_on_exit(LIBC.inotify_init1(os.O_NONBLOCK)) as events:
            assert LIBC.inotify_add_watch(events, os.fsencode(file.name), IN_CLOSE_WRITE) > 0
            assert punch_hole(file.fileno(), 50, offset=100) == 0
            with pytest.raises(BlockingIOError):
                os.read(events, 4096)


@mark_known_issue("Linux 6.1 does not zero the cached gap",
                  failure="assert os.pread(", is_affected=KERNEL_VERSION < [6, 12])
def test_append_after_a_gap_exposes_no_store_beyond_the_previous_end(writer, reader):
    with open(writer.path / "file", "w+b", buffering=0) as file:
        file.truncate(100)
        with mmap.mmap(file.fileno(), 0) as mapping:
            file.truncate(4)
            mapping[:] = b"S" * 100
            mapping.flush()
            os.pwrite(file.fileno(), b"W", 8)
            assert os.pread(file.fileno(), 9, 0) == (reader.path / "file").read_bytes()
