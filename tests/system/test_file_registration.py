"""A change to a file that a reader has open waits until that reader's kernel has dropped it."""

import errno
import fcntl
import os
import struct
import termios
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.files import WRITER_MODES, assert_errno, read_mapping
from harness.front_ends import mount_volume
from harness.guest import EMULATION_FACTOR
from harness.processes import kill_processes, pause_processes
from harness.waiting import FAILOVER_SECONDS, assert_duration_below
from test_file_page_cache import cache_file, copy_range, map_file

NO_WAIT_SECONDS = min(3 * EMULATION_FACTOR, 7)  # A wait for an expiry takes over 8 s.


def overwrite_file(path, contents):
    with open(path, "r+b", buffering=0) as file:
        file.write(contents)
        os.fsync(file.fileno())


@pytest.mark.parametrize("mount_options", WRITER_MODES, ids="".join)
def test_mapping_and_sizes_follow_every_acknowledged_change(cluster, writer):
    (writer.path / "file").write_bytes(b"0")
    with (
        mount_volume(cluster.use_token("files", "--read-only"), "files", "--read-only") as reader,
        open(writer.path / "file", "r+b", buffering=0) as output,
        open(writer.path / "copy", "w+b") as copy,
        open(reader.path / "file", "rb") as file,
        map_file(file) as mapping,
    ):
        for value in range(1, 200):
            os.pwrite(output.fileno(), bytes([value]), 0)
            os.fsync(output.fileno())
            assert mapping[0] == value
            size = 1 + value * 7919 % 20_000
            output.truncate(size)
            os.fsync(output.fileno())
            assert struct.unpack("i", fcntl.ioctl(file, termios.FIONREAD, bytes(4))) == (size,)
            assert len(copy_range(file, copy)) == size
            assert mapping[0] == value


@pytest.mark.parametrize("fault", ["none", "kill_daemons", "kill_anchors"])
def test_only_a_registered_file_waits_for_a_paused_reader(cluster, writer, reader, fault):
    """The reader cannot report to the next leader, which must know that it exists."""
    (writer.path / "file").write_bytes(b"old")
    (writer.path / "published").write_bytes(b"old")
    with (
        cache_file(reader.path / "file") as (read_mapped_data, *_),
        cache_file(reader.path / "published"),
        ThreadPoolExecutor(1) as executor,
    ):
        with pause_processes(reader.get_processes()):
            if fault != "none":
                getattr(cluster, fault)(cluster.get_leader("files"))
                (writer.path / "after_failover").mkdir()
            future = executor.submit(overwrite_file, writer.path / "file", b"new")
            with assert_duration_below(NO_WAIT_SECONDS, "publishing by rename"):
                (writer.path / "temporary").write_bytes(b"new")
                (writer.path / "temporary").rename(writer.path / "published")
            time.sleep(0.5)
            assert not future.done()
        future.result(timeout=NO_WAIT_SECONDS)
        assert read_mapped_data() == b"new"


def test_restart_of_the_leader_waits_for_no_expiry(cluster, writer, reader):
    (writer.path / "file").write_bytes(b"old")
    with mount_volume(cluster, "files", "--read-only") as ended_reader:
        with open(ended_reader.path / "file", "rb"):
            assert ended_reader.stop() == 0
    with cache_file(reader.path / "file") as (read_mapped_data, *_):
        for contents in (b"one", b"two"):
            cluster.kill_daemons(cluster.get_leader("files"))
            (writer.path / contents.decode()).mkdir()
            with assert_duration_below(NO_WAIT_SECONDS, "a write after the restart"):
                overwrite_file(writer.path / "file", contents)
            assert read_mapped_data() == contents


@pytest.mark.long_fault
def test_dead_reader_delays_the_writer_once(writer, reader):
    (writer.path / "file").write_bytes(b"old")
    with open(reader.path / "file", "rb", buffering=0) as file:
        kill_processes(reader.get_processes())
        with assert_duration_below(FAILOVER_SECONDS * EMULATION_FACTOR, "three writes"):
            for contents in (b"one", b"two", b"new"):
                overwrite_file(writer.path / "file", contents)
        with assert_errno(errno.ENOTCONN):
            file.read(3)
    assert writer.stop() == 0
