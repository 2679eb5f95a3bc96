"""Which calls wait for the volume or the mount with `--lease-reads` and `--async`."""

import ctypes
import errno
import mmap
import os
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from harness.files import MIB, assert_errno, describe_tree
from harness.processes import pause_processes


def count_resident_pages(descriptor):
    with mmap.mmap(descriptor, 0, access=mmap.ACCESS_COPY) as mapping:
        address = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(mapping)))
        flags = ctypes.create_string_buffer(-(-len(mapping) // mmap.PAGESIZE))
        assert ctypes.CDLL(None).mincore(address, ctypes.c_size_t(len(mapping)), flags) == 0
    return sum(flag & 1 for flag in flags.raw)


def pause_replicas(cluster):
    return cluster.pause_daemons(*cluster.get_replica_nodes("files"))


@pytest.mark.parametrize("mount_options", [("--lease-reads",)])
def test_lease_reads_waits_only_for_changes(cluster, writer):
    (writer.path / "directory").mkdir()
    (writer.path / "directory/file").write_text("data")
    (writer.path / "link").symlink_to("directory/file")
    with open(writer.path / "log", "wb", buffering=0) as log, ThreadPoolExecutor() as executor:
        with pause_replicas(cluster):
            tree = describe_tree(writer.path)
            assert (writer.path / "link").read_text() == "data"
            assert not (writer.path / "missing").exists()
            futures = [executor.submit(log.write, b"x"), executor.submit((writer.path / "d").mkdir)]
            assert not wait(futures, timeout=0.3).done
        assert [future.result() for future in futures] == [1, None]
    assert set(tree[-1]) == {"directory", "link", "log"}


@pytest.mark.parametrize("mount_options", [("--lease-reads", "--async", "--write-back")])
def test_async_waits_only_for_fsync(cluster, writer, reader):
    synchronous = os.open(writer.path / "synchronous", os.O_WRONLY | os.O_CREAT | os.O_DSYNC)
    directory = os.open(writer.path, os.O_RDONLY)
    with ThreadPoolExecutor() as executor:
        with pause_replicas(cluster):
            (writer.path / "directory").mkdir()
            (writer.path / "directory/temporary").write_text("data")
            (writer.path / "directory/temporary").rename(writer.path / "file")
            (writer.path / "file").chmod(0o600)
            (writer.path / "directory").rmdir()
            assert (writer.path / "file").read_text() == "data"
            futures = [
                executor.submit(os.write, synchronous, b"x"),
                executor.submit(os.fsync, directory),
            ]
            assert not wait(futures, timeout=0.3).done
        assert [future.result() for future in futures] == [1, None]
    os.close(synchronous)
    os.close(directory)
    assert describe_tree(reader.path) == describe_tree(writer.path)


@pytest.mark.parametrize("mount_options", [("--async",)])
def test_open_fills_the_page_cache_of_the_kernel(writer):
    """The kernel itself does not cache a partly written page."""
    path, contents = writer.path / "file", os.urandom(5000)
    path.write_bytes(contents)
    with open(path, "rb") as file:
        assert count_resident_pages(file.fileno()) == 2
        assert file.read() == contents


@pytest.mark.parametrize("mount_options", [("--async",)])
def test_kernel_answers_no_query_without_the_mount(writer):
    """An answer from the kernel's cache could outlive the attachment."""
    path = writer.path / "file"
    path.write_bytes(b"data")
    os.utime(path)  # Gives the kernel the new modification time.
    with open(path, "rb") as file, ThreadPoolExecutor(4) as executor:
        calls = [
            lambda: os.pread(file.fileno(), 4, 0),
            lambda: os.fstat(file.fileno()),
            path.stat,
            (writer.path / "missing").exists,
        ]
        expected = [call() for call in calls]
        with pause_processes(writer.get_processes()):
            futures = [executor.submit(call) for call in calls]
            assert not wait(futures, timeout=0.3).done
        assert [future.result() for future in futures] == expected


@pytest.mark.parametrize("mount_options", [("--lease-reads",)])
def test_kernel_answers_nothing_after_the_attachment_is_released(writer):
    (writer.path / "file").touch()
    directory, file = (os.open(path, os.O_PATH) for path in (writer.path, writer.path / "file"))
    calls = [
        lambda: os.fstat(file),
        lambda: os.stat("file", dir_fd=directory),
        lambda: os.fstat(directory),
    ]
    for call in calls:
        call()
    assert writer.stop() == 0
    for call in calls:
        with assert_errno(errno.ENOTCONN):
            call()
    os.close(directory)
    os.close(file)


@pytest.mark.parametrize("mount_options", [("--async",)])
@pytest.mark.parametrize("closes_file, size", [(False, MIB), (True, MIB), (True, MIB // 4)])
def test_kernel_keeps_the_pages_of_a_written_file(writer, closes_file, size):
    """A thread that drops them could be preempted, and then drop the page of a later write."""
    path, contents = writer.path / "file", os.urandom(size)
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    os.utime(descriptor, (1, 1))
    os.write(descriptor, contents)
    if closes_file:
        os.close(descriptor)
        descriptor = os.open(path, os.O_RDONLY)
    statuses = {os.fstat(descriptor) for _ in range(20)}
    assert count_resident_pages(descriptor) == size // mmap.PAGESIZE
    assert os.pread(descriptor, size, 0) == contents
    assert statuses == {os.fstat(descriptor)}
    os.close(descriptor)
