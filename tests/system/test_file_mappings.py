"""On the writer, mapped stores combine with every other call as on ext4, and none is lost."""

import contextlib
import errno
import itertools
import mmap
import os
import shutil
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from harness.files import MIB, assert_errno, punch_hole
from harness.front_ends import mount_volume
from harness.processes import pause_processes
from harness.programs import run_command

PAGE_SIZE = 4096


@pytest.fixture(params=[(), ("--write-back",), ("--async",)], ids="".join)
def mount_options(request):
    return request.param


@pytest.fixture
def small_writer(cluster, mount_options):
    with mount_volume(cluster, cluster.create_volume("files", size=MIB), *mount_options) as mount:
        yield mount


@contextlib.contextmanager
def map_new_file(path, size):
    """Yield a descriptor and a shared mapping of a sparse file. Errors of close are ignored."""
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    try:
        os.ftruncate(descriptor, size)
        with mmap.mmap(descriptor, size) as mapping:
            yield descriptor, mapping
    finally:
        with contextlib.suppress(OSError):
            os.close(descriptor)


def read_saved_file(cluster, name):
    with mount_volume(cluster, "files", "--read-only") as reader:
        return (reader.path / name).read_bytes()


def test_write_survives_concurrent_store_to_its_page(writer, reader):
    """The source of the write's second page is a mapping of the paused reader, so it blocks."""
    (writer.path / "source").write_bytes(b"second")
    run_command("sync", writer.path / "source")
    with open(reader.path / "source", "rb") as file:
        source = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY)
    with source, map_new_file(writer.path / "file", 2 * PAGE_SIZE) as (descriptor, mapping):
        os.utime(descriptor, (1, 1))
        os.pwrite(descriptor, b"a new modification time", PAGE_SIZE + 100)
        with ThreadPoolExecutor(1) as executor, pause_processes(reader.get_processes()):
            future = executor.submit(os.pwritev, descriptor, [b"w" * PAGE_SIZE, source], 0)
            assert not wait([future], timeout=0.3).done
            assert os.fstat(descriptor).st_mtime != 1
            mapping[PAGE_SIZE - 1] = ord("w")
        assert future.result() == PAGE_SIZE + 6
        mapping.flush()
    for mount in (writer, reader):
        assert (mount.path / "file").read_bytes().startswith(b"w" * PAGE_SIZE + b"second")


@pytest.mark.parametrize("mount_options", [()])
def test_punched_hole_survives_concurrent_store_to_its_page(cluster, writer, reader):
    """Unmapping writes the page back, while the paused replicas delay the reply to fallocate."""
    with map_new_file(writer.path / "file", PAGE_SIZE) as (descriptor, mapping):
        other_mapping = mmap.mmap(descriptor, PAGE_SIZE)
        mapping[:] = b"o" * PAGE_SIZE
        mapping.flush()
        with ThreadPoolExecutor() as executor:
            with cluster.pause_daemons(*cluster.get_replica_nodes("files")):
                punch = executor.submit(punch_hole, descriptor, 100)
                assert not wait([punch], timeout=0.3).done
                mapping[-1] = ord("s")
                wait([executor.submit(other_mapping.close)], timeout=0.3)
            assert punch.result() == 0
    expected = bytes(100) + b"o" * (PAGE_SIZE - 101) + b"s"
    assert [(mount.path / "file").read_bytes() for mount in (writer, reader)] == [expected] * 2


@pytest.mark.parametrize("mount_options", [()])
def test_punching_does_not_deadlock_with_renames(writer):
    (writer.path / "0").write_bytes(b"o" * PAGE_SIZE)
    with open(writer.path / "0", "r+b") as file, ThreadPoolExecutor(1) as executor:
        future = executor.submit(lambda: [punch_hole(file.fileno(), 1) for _ in range(3)])
        for index in itertools.takewhile(lambda _: not future.done(), itertools.count()):
            os.rename(writer.path / str(index), writer.path / str(index + 1))
        assert future.result() == [0] * 3
        assert file.read(2) == b"\0o"


@pytest.mark.parametrize("mount_options", [()])
def test_hole_is_punched_while_the_root_directory_is_locked(writer, reader):
    """A write from a mapping of the paused reader holds the lock of `blocked`. So its removal holds
    the lock of the root directory."""
    for name in ("source", "file"):
        (writer.path / name).write_bytes(b"old")
    with open(reader.path / "source", "rb") as file:
        source = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY)
    with source, open(writer.path / "blocked", "wb") as blocked, ThreadPoolExecutor() as executor:
        with open(writer.path / "file", "r+b", buffering=0) as file:
            with pause_processes(reader.get_processes()):
                for call in [(os.write, blocked.fileno(), source), (os.unlink, blocked.name)]:
                    assert not wait([executor.submit(*call)], timeout=0.3).done
                assert punch_hole(file.fileno(), 1) == 0
    assert [(mount.path / "file").read_bytes() for mount in (writer, reader)] == [b"\0ld"] * 2


@pytest.mark.parametrize("mount_options", [("--async",)])
def test_punching_completes_beside_stat_calls(writer):
    def repeat_stat():
        while not future.done():
            os.fstat(descriptor)

    with map_new_file(writer.path / "file", PAGE_SIZE) as (descriptor, _):
        with ThreadPoolExecutor(9) as executor:
            future = executor.submit(lambda: [punch_hole(descriptor, 1) for _ in range(50)])
            for _ in range(8):
                executor.submit(repeat_stat)
            assert future.result() == [0] * 50


def test_mapped_file_has_no_holes_until_it_is_released(writer):
    path = writer.path / "file"
    path.touch()
    os.truncate(path, MIB)
    assert path.stat().st_blocks == 0
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[MIB // 2] = 1
        assert os.lseek(file.fileno(), 0, os.SEEK_DATA) <= MIB // 2
        assert os.lseek(file.fileno(), MIB // 2, os.SEEK_HOLE) > MIB // 2
        assert path.stat().st_blocks > 0
    with open(path, "rb") as file:
        assert os.lseek(file.fileno(), 0, os.SEEK_DATA) == MIB // 2
        assert path.stat().st_blocks == PAGE_SIZE // 512


def test_write_back_keeps_only_an_explicit_modification_time(writer, reader):
    with map_new_file(writer.path / "file", PAGE_SIZE) as (descriptor, mapping):
        mapping[0] = 1
        os.utime(descriptor, (1, 1))
        mapping.flush()
    assert [(mount.path / "file").stat().st_mtime for mount in (writer, reader)] == [1, 1]
    with open(writer.path / "file", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[0] = 2
        mapping.flush()
    assert all((mount.path / "file").stat().st_mtime > 1 for mount in (writer, reader))


def test_refused_append_keeps_the_stores_to_its_first_page(cluster, small_writer):
    with map_new_file(small_writer.path / "file", 100) as (descriptor, mapping):
        mapping[:] = b"s" * 100
        assert os.pwrite(descriptor, b"w" * (MIB - 100), 100) == PAGE_SIZE - 100
        with assert_errno(errno.ENOSPC):
            os.pwrite(descriptor, b"w" * MIB, PAGE_SIZE)
        assert shutil.disk_usage(small_writer.path).free > 0
        assert os.pread(descriptor, 100, 0) == b"s" * 100
    assert small_writer.stop() == 0
    assert read_saved_file(cluster, "file") == b"s" * 100 + b"w" * (PAGE_SIZE - 100)


def test_termination_saves_the_stores_of_a_running_process(cluster, writer):
    with map_new_file(writer.path / "file", 2 * MIB) as (_, mapping):
        mapping[:] = data = os.urandom(2 * MIB)
        assert writer.stop() == 0
    assert read_saved_file(cluster, "file") == data


def test_exit_code_is_not_0_unless_the_stores_of_a_detached_mount_are_saved(cluster, writer):
    with map_new_file(writer.path / "file", PAGE_SIZE) as (_, mapping):
        run_command("fusermount3", "-u", "-z", writer.path)
        mapping[:5] = b"store"
        exit_code = writer.stop()
    assert exit_code == 8 or (exit_code, read_saved_file(cluster, "file")[:5]) == (0, b"store")
