"""Mapped stores that do not fit into the volume fail their file, and not the mount."""

import contextlib
import errno
import mmap
import os
import shutil

import pytest

from harness.files import MIB, assert_errno, read_mapping
from harness.front_ends import mount_volume
from harness.mappings import map_without_descriptor
from harness.programs import EXIT_CODES

PAGE_SIZE = 4096


@pytest.fixture(params=[(), ("--write-back",), ("--async",)], ids="".join)
def mount_options(request):
    return request.param


@pytest.fixture
def writer(cluster, mount_options):
    with mount_volume(cluster, cluster.create_volume("files", size=MIB), *mount_options) as mount:
        yield mount


def store_after_close(path, size):
    """Write a file like the linker mold, which therefore gets no error from its close."""
    path.touch()
    os.truncate(path, size)
    with map_without_descriptor(path, size) as memory:
        memory[:] = b"s" * size


def test_job_can_remove_its_output_and_retry(writer, reader):
    (writer.path / "filler").write_bytes(bytes(MIB // 2))
    store_after_close(writer.path / "temporary", 3 * MIB // 4)
    for add_name in (os.rename, os.link):
        with assert_errno(errno.ENOSPC):
            add_name(writer.path / "temporary", writer.path / "output")
    for name in ("temporary", "filler"):
        (writer.path / name).unlink()
    store_after_close(writer.path / "temporary", 3 * MIB // 4)
    (writer.path / "temporary").rename(writer.path / "output")
    assert writer.stop() == 0
    assert (reader.path / "output").read_bytes() == b"s" * (3 * MIB // 4)


def test_every_close_and_fsync_fails_until_the_truncation(writer):
    path = writer.path / "file"
    with open(path, "w+b", buffering=0) as file:
        store_after_close(path, 2 * MIB)
        for _ in range(2):  # The kernel would report an error of its own only once.
            with assert_errno(errno.ENOSPC):
                os.fsync(file.fileno())
            with assert_errno(errno.ENOSPC):
                os.close(os.dup(file.fileno()))
        with assert_errno(errno.EIO):
            file.read(1)
        with assert_errno(errno.EIO):
            os.open(path, os.O_RDONLY)
        file.truncate(0)
        file.write(b"new")
    assert path.read_bytes() == b"new"
    assert writer.stop() == 0


def test_file_stays_unreadable_and_fails_each_writer_until_its_removal(cluster, writer, tmp_path):
    (writer.path / "directory").mkdir()
    store_after_close(writer.path / "directory/file", 2 * MIB)
    assert writer.stop() == EXIT_CODES["no_space"]
    assert "/directory/file" in writer.log_path.read_text()
    for options, exit_code in ((("--read-only",), 0), ((), EXIT_CODES["no_space"])):
        with mount_volume(cluster, "files", *options) as mount:
            path = mount.path / "directory/file"
            with assert_errno(errno.EIO):
                path.read_bytes()
            with pytest.raises(OSError):
                shutil.copyfile(path, tmp_path / "copy")
            with open(path, "rb") as file:  # Tools do not read the holes that these two show.
                assert file.seek(0, os.SEEK_HOLE) == path.stat().st_blocks * 512 == 2 * MIB
            assert mount.stop() == exit_code
    with mount_volume(cluster, "files") as successor:
        (successor.path / "directory/file").unlink()
        assert successor.stop() == 0


def test_occupied_pages_keep_their_data_and_no_hole_is_filled(cluster, writer):
    path = writer.path / "file"
    path.write_bytes(b"o" * 2 * PAGE_SIZE)
    os.truncate(path, 3 * PAGE_SIZE)
    with open(writer.path / "filler", "wb", buffering=0) as file, contextlib.suppress(OSError):
        while True:
            file.write(bytes(PAGE_SIZE))
    with map_without_descriptor(path, 3 * PAGE_SIZE) as memory:
        memory[PAGE_SIZE:] = b"s" * 2 * PAGE_SIZE
    (writer.path / "filler").unlink()
    writer.stop()
    with mount_volume(cluster, "files") as successor:
        with open(successor.path / "file", "r+b", buffering=0) as file:
            expected_data = b"o" * PAGE_SIZE + b"s" * PAGE_SIZE
            assert file.read(2 * PAGE_SIZE) == expected_data
            with assert_errno(errno.ENOSPC):
                file.write(b"part of the lost page")
            with assert_errno(errno.ENOSPC):
                os.posix_fallocate(file.fileno(), 2 * PAGE_SIZE, 1)
            with assert_errno(errno.EIO):
                file.read(1)
            file.truncate(2 * PAGE_SIZE)
        assert (successor.path / "file").read_bytes() == expected_data
        assert successor.stop() == 0


def test_mapping_on_a_reader_has_no_zeros_in_place_of_dropped_stores(writer, reader):
    path = writer.path / "file"
    with open(path, "wb") as output:
        output.truncate(2 * MIB)
        os.fsync(output.fileno())
    with (
        open(reader.path / "file", "rb") as file,
        mmap.mmap(file.fileno(), PAGE_SIZE, access=mmap.ACCESS_COPY, offset=MIB) as mapping,
    ):
        assert read_mapping(mapping) == bytes(PAGE_SIZE)
        with map_without_descriptor(path, 2 * MIB) as memory:
            memory[:] = b"s" * 2 * MIB
        assert writer.stop() == EXIT_CODES["no_space"]
        with assert_errno(errno.EIO):
            os.pread(file.fileno(), PAGE_SIZE, MIB)
        with assert_errno(errno.EFAULT):
            read_mapping(mapping)
