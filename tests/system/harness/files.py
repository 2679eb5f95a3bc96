"""Helpers for tests of file system behavior."""

import contextlib
import ctypes
import errno
import mmap
import os
import platform
import re
import stat
from collections.abc import Iterator, Sequence
from pathlib import Path

import psutil
import pytest

MIB = 1 << 20
# The options of each writer's mode, for the fixture `mount_options`.
WRITER_MODES = [(), ("--lease-reads",), ("--write-back",), ("--async",)]
# In a private mount namespace, gives /dev/fuse the mode that udev gives it on Debian.
PROVIDE_FUSE = (
    *("unshare", "--mount", "sh", "-ec"),
    'mount -t tmpfs none /mnt; mknod -m 666 /mnt/fuse c 10 229; mount --bind /mnt/fuse /dev/fuse;'
    ' exec "$@"',
    "sh",
)

requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="switches between users")


def get_kernel_version() -> tuple[int, ...]:
    return tuple(map(int, re.findall(r"\d+", platform.release())[:2]))


# Whether an output of 256 MiB is a staged directory.
CAN_STAGE = (os.geteuid() == 0 and get_kernel_version() >= (6, 6)
             and psutil.virtual_memory().available >= 1200 * MIB)
requires_staging = pytest.mark.skipif(not CAN_STAGE, reason="needs root, Linux 6.6 and 1.2 GiB")


def supports_shared_mappings() -> bool:
    """Return whether the kernel allows MAP_SHARED on a read-only mount."""
    return get_kernel_version() >= (6, 6)


@contextlib.contextmanager
def assert_errno(*expected_errnos: int) -> Iterator[None]:
    with pytest.raises(OSError) as raised:
        yield
    assert raised.value.errno in expected_errnos, [errno.errorcode[n] for n in expected_errnos]


@contextlib.contextmanager
def switch_user(uid: int, gid: int, groups: Sequence[int] = ()) -> Iterator[None]:
    """Change the real and effective ids of this process, which must be root, within the block."""
    original_groups = os.getgroups()
    os.setgroups(groups)
    os.setresgid(gid, gid, 0)
    os.setresuid(uid, uid, 0)
    try:
        yield
    finally:
        os.setresuid(0, 0, 0)
        os.setresgid(0, 0, 0)
        os.setgroups(original_groups)


def punch_hole(descriptor: int, length: int, offset: int = 0) -> int:
    """Return 0 or the errno value."""
    flags = 3  # FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE
    offsets = (ctypes.c_long(offset), ctypes.c_long(length))
    result = ctypes.CDLL(None, use_errno=True).fallocate(descriptor, flags, *offsets)
    return 0 if result == 0 else ctypes.get_errno()


def read_mapping(mapping: mmap.mmap | memoryview) -> bytes:
    """Copy through a system call, which fails with EFAULT where a load would raise SIGBUS."""
    with open(os.memfd_create("copy"), "rb") as copy:
        return os.pread(copy.fileno(), os.write(copy.fileno(), mapping), 0)


def describe_status(status: os.stat_result) -> tuple[object, ...]:
    """Return the fields that are the same on every file system."""
    size = None if stat.S_ISDIR(status.st_mode) else status.st_size
    return stat.filemode(status.st_mode), status.st_nlink, status.st_uid, status.st_gid, size


def read_extended_attributes(path: Path) -> dict[str, bytes]:
    names = os.listxattr(path, follow_symlinks=False)
    return {name: os.getxattr(path, name, follow_symlinks=False) for name in names}


def describe_tree(path: Path, has_attributes: bool = True) -> tuple[object, ...]:
    """Return the status and contents of `path` and of everything below it."""
    status = path.lstat()
    contents: object = None
    if stat.S_ISDIR(status.st_mode):
        contents = {child.name: describe_tree(child, has_attributes) for child in path.iterdir()}
    elif stat.S_ISLNK(status.st_mode):
        contents = os.readlink(path)
    elif stat.S_ISREG(status.st_mode):
        contents = path.read_bytes()
    attributes = read_extended_attributes(path) if has_attributes else None
    return *describe_status(status), attributes, contents
