"""Listings of one directory that overlap each other, and changes of that directory."""

import ctypes
import itertools
import os
import struct

import pytest

from harness.files import WRITER_MODES
from harness.front_ends import mount_volume
from harness.system_calls import check_result, close_on_exit

NAME_OFFSET = 19  # In struct linux_dirent64.

pytestmark = pytest.mark.parametrize("mount_options", WRITER_MODES, ids="".join)


def create_files(directory, file_count):
    names = [f"{index:04}.o" for index in range(file_count)]
    for name in names:
        os.mknod(directory / name)
    return names


def list_inode_numbers(directory):
    """Unlike os.scandir, this includes "." and ".."."""
    buffer, inode_numbers = ctypes.create_string_buffer(32768), {}
    descriptor = os.open(directory, os.O_RDONLY)
    getdents = ctypes.CDLL(None, use_errno=True).getdents64
    while data := buffer[:check_result(getdents(descriptor, buffer, len(buffer)))]:
        while data:
            inode_number, _, length = struct.unpack_from("<QqH", data)
            inode_numbers[data[NAME_OFFSET:length].split(b"\0")[0]] = inode_number
            data = data[length:]
    os.close(descriptor)
    return inode_numbers


def test_listing_returns_every_name_while_the_directory_is_listed_again(writer):
    """After the first getdents, the remaining entries would fill whole pages of a kernel cache."""
    names = create_files(writer.path, 2172)
    os.listdir(writer.path)
    listed_names = []
    for entry in os.scandir(writer.path):
        listed_names.append(entry.name)
        os.unlink(entry.path)
        if len(listed_names) % 1023 in (0, 1, 1022):
            os.listdir(writer.path)
    assert sorted(listed_names) == names


def test_listing_omits_names_that_were_removed_after_a_partial_listing(writer):
    names = create_files(writer.path, 2000)
    with os.scandir(writer.path) as listing:
        list(itertools.islice(listing, 1500))
    for name in names[1000:1500]:
        os.unlink(writer.path / name)
    del names[1000:1500]
    with os.scandir(writer.path) as listing:
        first_name = next(listing).name
        assert sorted(os.listdir(writer.path)) == names
        assert sorted([first_name, *(entry.name for entry in listing)]) == names


def test_listing_of_a_moved_directory_has_its_new_parent(writer):
    (writer.path / "old/child").mkdir(parents=True)
    (writer.path / "new").mkdir()
    os.listdir(writer.path / "old/child")
    child = (writer.path / "old/child").rename(writer.path / "new/child")
    assert list_inode_numbers(child)[b".."] == child.parent.stat().st_ino


def test_listing_omits_a_name_that_a_successor_adds(cluster, writer, reader):
    names = [f"{index:0200}" for index in range(1000)]
    with close_on_exit(os.open(writer.path, os.O_RDONLY)) as root:
        for name in names:
            os.mknod(name, dir_fd=root)
        os.fsync(root)
        listing = os.scandir(reader.path)
        next(listing)
        for name in names[1:]:
            os.unlink(name, dir_fd=root)
        for _ in range(2500):  # Causes a checkpoint.
            os.setxattr(root, "user.filler", bytes(1024))
    assert writer.stop() == 0
    with listing, mount_volume(cluster, "files") as successor:
        (successor.path / "added").touch()
        assert "added" not in [entry.name for entry in listing]
