"""The kernel serves mappings and sendfile from its page cache, which must follow the volume."""

import contextlib
import ctypes
import errno
import mmap
import os
import resource
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.async_reads import AioContext
from harness.files import MIB, assert_errno, read_mapping, requires_root
from harness.front_ends import FrontEnd, mount_volume
from harness.processes import pause_processes
from harness.waiting import FAILOVER_SECONDS, repeat_in_background, sleep_until, wait_until

LIBC = ctypes.CDLL(None, use_errno=True)


def map_file(file):
    """The mapping is private, which every kernel allows on a reader."""
    return mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY)


def send_file(file, offset=0):
    """Calls libc, because os.sendfile would hide EINTR."""
    position = ctypes.c_long(offset)
    with open(os.memfd_create("copy"), "rb") as copy:
        while length := LIBC.sendfile(copy.fileno(), file.fileno(), ctypes.byref(position), MIB):
            if length < 0:
                raise OSError(ctypes.get_errno(), "sendfile failed")
        return os.pread(copy.fileno(), MIB, 0)


def splice_file(file):
    pipe_output, pipe_input = os.pipe()
    with open(pipe_output, "rb") as copy:
        with open(pipe_input, "wb"):
            os.splice(file.fileno(), pipe_input, MIB, offset_src=0)
        return copy.read()


def copy_range(file, output):
    length = os.copy_file_range(file.fileno(), output.fileno(), MIB, 0, 0)
    return os.pread(output.fileno(), length, 0)


@requires_root
def test_earlier_descriptor_sees_every_acknowledged_write(writer, reader):
    with (
        open(writer.path / "file", "wb", buffering=0) as output,
        open(writer.path / "copy", "w+b") as copy,
        open(reader.path / "file", "rb") as file,
        contextlib.closing(AioContext()) as context,
    ):
        methods = [send_file, splice_file, lambda file: context.read_range(file.fileno(), MIB, 0)]
        for size, read_contents in enumerate(methods * 10, 1):
            for contents in (b"a" * size, b"b" * size):
                os.pwrite(output.fileno(), contents, 0)
                assert read_contents(file) == contents
            os.pwrite(output.fileno(), b"c" * size, 0)
            assert copy_range(file, copy) == b"c" * size


@requires_root
def test_more_sendfile_calls_can_wait_than_the_reader_has_descriptors(cluster, writer, reader):
    call_count = 400
    reader.process.rlimit(resource.RLIMIT_NOFILE, (call_count - 50,) * 2)
    (writer.path / "file").write_bytes(b"data")
    barrier = threading.Barrier(call_count + 1)
    with (
        open(reader.path / "file", "rb") as file,
        open(os.devnull, "wb") as sink,
        ThreadPoolExecutor(call_count) as executor,
    ):

        def send_data():
            barrier.wait()
            return os.sendfile(sink.fileno(), file.fileno(), 0, 4)

        futures = [executor.submit(send_data) for _ in range(call_count)]
        with cluster.pause_daemons(*cluster.get_replica_nodes("files")[:2]):
            barrier.wait()
            time.sleep(0.5)
        assert [future.result() for future in futures] == [4] * call_count


def test_changes_are_pushed_to_what_the_kernel_answers_alone(writer, reader):
    (writer.path / "file").write_bytes(b"0")
    with (
        open(writer.path / "file", "r+b", buffering=0) as output,
        open(writer.path / "copy", "w+b") as copy,
        open(reader.path / "file", "rb") as file,
        map_file(file) as mapping,
    ):
        checks = [
            lambda: read_mapping(mapping) == contents[:1],
            lambda: len(copy_range(file, copy)) == len(contents),
        ]
        for index, is_current in enumerate(checks * 10, 2):
            contents = bytes([index]) * index
            os.pwrite(output.fileno(), contents, 0)
            assert is_current()


@pytest.mark.parametrize("mount_options", [("--async",)])
@pytest.mark.parametrize("new_sizes", [[10_000], [10_000, 10_100], [200_000, 10_000]])
def test_bytes_before_the_new_end_survive_a_truncation(cluster, writer, reader, new_sizes):
    """The reader is paused, so the accesses reach it before any notice of the truncation.

    An acknowledgement would wait for it, so another reader shows that the change is stored.
    """
    contents = bytes(range(1, 256)) * 1000
    for index in range(5):
        (writer.path / str(index)).write_bytes(contents)
        with open(writer.path / str(index), "rb") as output:
            os.fsync(output.fileno())
        with (
            open(reader.path / str(index), "rb") as file,
            map_file(file) as mapping,
            repeat_in_background(lambda: os.fstat(file.fileno()), interval=0),
            ThreadPoolExecutor(2) as executor,
            mount_volume(cluster, "files", "--read-only") as observer,
        ):
            with pause_processes(reader.get_processes()):
                for size in new_sizes:
                    os.truncate(writer.path / str(index), size)
                wait_until(lambda: (observer.path / str(index)).stat().st_size == size, "stored")
                mapped = executor.submit(lambda: read_mapping(memoryview(mapping)[9000:10_000]))
                sent = executor.submit(send_file, file, 9000)
                time.sleep(0.02)
            assert mapped.result() == contents[9000:10_000]
            assert sent.result() in (contents[9000:10_000].ljust(size - 9000, b"\0")
                                     for size in (10_000, new_sizes[-1]))


@contextlib.contextmanager
def cache_file(path):
    """Yield calls that the kernel can answer alone: two for the data, and one for its end."""
    with open(path, "rb") as file, map_file(file) as mapping:
        calls = [lambda: read_mapping(mapping), lambda: send_file(file), lambda: send_file(file, 3)]
        assert [call() for call in calls] == [b"old", b"old", b""]
        yield calls


def test_cached_pages_end_within_the_bound_without_a_majority(cluster, writer, reader):
    (writer.path / "file").write_bytes(b"old")
    with (
        cache_file(writer.path / "file") as writer_calls,
        cache_file(reader.path / "file") as reader_calls,
        ThreadPoolExecutor(6) as executor,
    ):
        with cluster.pause_daemons(*cluster.get_replica_nodes("files")[:2]):
            sleep_until(time.monotonic() + FAILOVER_SECONDS)
            for call in writer_calls:
                with assert_errno(errno.ESTALE, errno.EIO, errno.EFAULT):
                    call()
            futures = [executor.submit(call) for call in reader_calls]
            time.sleep(0.3)
            assert all(future.exception() for future in futures if future.done())
        with mount_volume(cluster, "files", "--wait", "30s") as successor:
            with open(successor.path / "file", "r+b") as output:
                output.write(b"newer")
        wait_until(lambda: os.access(reader.path / "file", os.R_OK), "the reader resumed")
        wait_until(lambda: reader_calls[0]() == b"new", "the mapping was updated")
        assert [call() for call in reader_calls[1:]] == [b"newer", b"er"]


@pytest.mark.long_fault
def test_fault_fails_during_a_long_outage_and_succeeds_afterwards(cluster, writer, reader):
    (writer.path / "file").write_bytes(b"contents")
    with open(reader.path / "file", "rb") as file, map_file(file) as mapping:
        with cluster.pause_daemons(*cluster.get_replica_nodes("files")):
            with assert_errno(errno.EFAULT):
                read_mapping(mapping)
        wait_until(lambda: os.access(reader.path / "file", os.R_OK), "the reader resumed")
        assert read_mapping(mapping) == b"contents"


@pytest.mark.parametrize("mount_name", ["writer", "reader"])
def test_mapping_fails_after_its_mount_has_ended(writer, reader, mount_name):
    (writer.path / "file").write_bytes(b"old")
    mount = {"writer": writer, "reader": reader}[mount_name]
    with cache_file(mount.path / "file") as (read_mapped_data, *_):
        assert mount.stop() == 0
        with assert_errno(errno.EFAULT):
            read_mapped_data()


@requires_root
def test_sendfile_is_current_on_file_opened_while_reader_starts(cluster, writer):
    (writer.path / "file").write_bytes(b"initial")
    for _ in range(8):
        directory = cluster.make_path("mount")
        directory.mkdir()
        process, log_path = cluster.spawn("mount", "files", directory, "--read-only")
        path, deadline, file = str(directory / "file"), time.monotonic() + 60, None
        try:
            while file is None:
                assert time.monotonic() < deadline, log_path.read_text()
                with contextlib.suppress(FileNotFoundError):
                    file = open(path, "rb", buffering=0)
            with file, open(writer.path / "file", "r+b", buffering=0) as target:
                for index in range(10):
                    expected = b"%7d" % index
                    os.pwrite(target.fileno(), expected, 0)
                    assert send_file(file) == expected
        finally:
            FrontEnd(directory, process, log_path).stop()


def test_mapping_is_not_older_than_a_read_on_another_mount(cluster, writer, reader):
    def overwrite_file():
        with open(writer.path / "file", "r+b", buffering=0) as output:
            output.write(b"new")

    (writer.path / "file").write_bytes(b"old")
    with (
        mount_volume(cluster, "files", "--read-only") as other_reader,
        cache_file(reader.path / "file") as (read_mapped_data, *_),
        ThreadPoolExecutor(2) as executor,
    ):
        with pause_processes([reader.process]):
            executor.submit(overwrite_file)
            wait_until(lambda: (other_reader.path / "file").read_bytes() == b"new",
                       "the write was stored")
            future = executor.submit(read_mapped_data)
            time.sleep(0.2)
        assert future.result() == b"new"
