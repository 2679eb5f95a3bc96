"""A direct read goes on to fill the pages that it has pinned, so no other call may drop them."""

import mmap
import os

import pytest

from harness.files import punch_hole
from harness.known_issues import mark_known_issue
from harness.mappings import kill_write, pause_direct_read

READ_BYTES, FILE_BYTES = 9216, 10000


@pytest.mark.parametrize("call_name, expected_tail", [
    ("link", b"x" * 784),
    ("extend", b"x" * 784 + bytes(FILE_BYTES)),
    ("punch", b"x" * 684 + bytes(50) + b"x" * 50),
    ("kill_append", b"x" * 784 + bytes(FILE_BYTES)),
    pytest.param("shrink", b"x" * 783, marks=mark_known_issue(
        "a truncation that shrinks a file loses a concurrent direct read into its mapping"
    )),
], ids=lambda value: value if isinstance(value, str) else "")
def test_direct_read_into_a_mapping_survives(cluster, writer, reader, call_name, expected_tail):
    def kill_append():
        with kill_write(cluster, writer, file, b"K" * 100, FILE_BYTES):
            pass
        os.posix_fallocate(file.fileno(), 0, 2 * FILE_BYTES)

    calls = {
        "link": lambda: os.link(file.name, writer.path / "link"),
        "extend": lambda: file.truncate(2 * FILE_BYTES),
        "punch": lambda: punch_hole(file.fileno(), 50, offset=FILE_BYTES - 100),
        "kill_append": kill_append,
        "shrink": lambda: file.truncate(FILE_BYTES - 1),
    }
    with open(writer.path / "file", "w+b", buffering=0) as file:
        os.utime(file.name, (1, 1))
        file.write(b"x" * FILE_BYTES)
        with mmap.mmap(file.fileno(), READ_BYTES) as mapping:
            with pause_direct_read(cluster, mapping):
                calls[call_name]()
            mapping.flush()
    for mount in (writer, reader):
        data = (mount.path / "file").read_bytes()
        assert (data.count(b"D"), data[READ_BYTES:]) == (READ_BYTES, expected_tail)


@pytest.mark.parametrize("size", [5, 100, FILE_BYTES])
def test_extension_exposes_no_store_beyond_the_previous_end(writer, reader, size):
    with open(writer.path / "file", "w+b", buffering=0) as file:
        file.truncate(100)
        with mmap.mmap(file.fileno(), 0) as mapping:
            file.truncate(4)
            mapping[:] = b"S" * 100
            file.truncate(size)
            assert mapping[:5] == b"SSSS\0"
            mapping[4:5] = b"S"
    for mount in (writer, reader):
        assert (mount.path / "file").read_bytes() == b"SSSSS".ljust(size, b"\0")
