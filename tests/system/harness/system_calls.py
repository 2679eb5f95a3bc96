"""The calls of the differential test. Each returns only what is the same on every file system."""

import collections
import contextlib
import ctypes
import dataclasses
import errno
import fcntl
import mmap
import os
import re
import random
import socket
import stat
import struct
import zlib
from collections.abc import Iterator, Sequence
from typing import TypeVar

from harness.files import describe_status

KERNEL_VERSION = [int(part) for part in re.findall(r"\d+", os.uname().release)[:3]]
LIBC = ctypes.CDLL(None, use_errno=True)
LIBC.mmap.restype = ctypes.c_long
AT_FDCWD = -100
AT_SYMLINK_NOFOLLOW, AT_EMPTY_PATH, AT_STATX_DONT_SYNC = 0x100, 0x1000, 0x4000
STATX_MODE_OFFSET = 28
MS_SYNC = 4
DESCRIPTOR_COUNT = 4
MAPPING_COUNT = 2
MAPPING_SIZE = 64 << 10
MAX_EXPLICIT_TIME_NS = 10**18  # Any later mtime comes from a clock.

T = TypeVar("T")
Location = tuple[int | None, str]  # The index of a descriptor, or None, and a path relative to it.


def check_result(result: int) -> int:
    if result == -1:
        raise OSError(ctypes.get_errno(), "")
    return result


def select_item(index: int, items: Sequence[T]) -> T:
    if not items:
        raise OSError(errno.EBADF, "")
    return items[index % len(items)]


def describe_data(data: bytes) -> tuple[int, int]:
    return len(data), zlib.crc32(data)


def describe_status_and_time(status: os.stat_result) -> tuple[object, ...]:
    mtime = status.st_mtime_ns if status.st_mtime_ns < MAX_EXPLICIT_TIME_NS else "from a clock"
    return *describe_status(status), mtime


def get_file_type(descriptor: int) -> int:
    """Unlike fstat, this does not refresh the kernel's attributes, which could hide a fault."""
    status = ctypes.create_string_buffer(256)
    check_result(LIBC.statx(descriptor, b"", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, 1, status))
    return stat.S_IFMT(struct.unpack_from("H", status, STATX_MODE_OFFSET)[0])


def generate_data(size: int) -> bytes:
    return random.Random(size).randbytes(size)


@contextlib.contextmanager
def close_on_exit(descriptor: int) -> Iterator[int]:
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def map_file(descriptor: int, protection: int, flags: int) -> int:
    size, offset = ctypes.c_size_t(MAPPING_SIZE), ctypes.c_long(0)
    return check_result(LIBC.mmap(None, size, protection, flags, descriptor, offset))


def unmap_file(address: int) -> None:
    check_result(LIBC.munmap(ctypes.c_void_p(address), ctypes.c_size_t(MAPPING_SIZE)))


def prepare_store(descriptor: int, offset: int, size: int) -> bytes:
    """Return data that ends within the file. Sets mtime, as file systems differ in when a store
    does."""
    os.utime(descriptor)
    return generate_data(size)[: max(0, min(os.fstat(descriptor).st_size, MAPPING_SIZE) - offset)]


@dataclasses.dataclass(frozen=True)
class FileMapping:
    address: int
    descriptor: int


class SystemCalls:
    """The state of one process. CallGenerator draws each argument by its parameter's name.

    A method named query_* has the same result on a read-only mount; one named call_* may not.
    """

    def __init__(self, direct_flag: int) -> None:
        self._direct_flag = direct_flag
        self._descriptors: list[int] = []
        self._mappings: list[FileMapping] = []
        self._listeners: collections.deque[socket.socket] = collections.deque(maxlen=16)

    def _get_descriptor(self, index: int) -> int:
        return select_item(index, self._descriptors)

    def _get_regular_file(self, index: int) -> int:
        """Offsets and data of other types of files are not comparable."""
        files = [file for file in self._descriptors if get_file_type(file) == stat.S_IFREG]
        return select_item(index, files)

    def _get_directory(self, location: Location) -> int:
        return AT_FDCWD if location[0] is None else self._get_descriptor(location[0])

    def _get_mapping(self, index: int) -> FileMapping:
        return select_item(index, self._mappings)

    def _open_location(self, location: Location, flags: int, mode: int = 0) -> int:
        buffered_flags = flags & ~os.O_DIRECT | os.O_NONBLOCK
        directory = self._get_directory(location)
        descriptor = os.open(location[1], buffered_flags, mode, dir_fd=directory)
        if flags & self._direct_flag and get_file_type(descriptor) == stat.S_IFREG:
            fcntl.fcntl(descriptor, fcntl.F_SETFL, flags)
        return descriptor

    def _store_descriptor(self, index: int, descriptor: int) -> None:
        if len(self._descriptors) == DESCRIPTOR_COUNT:
            self.call_close(index)
        self._descriptors.append(descriptor)

    def sync_mappings(self) -> None:
        for index in range(len(self._mappings)):
            self.call_msync(index)

    def find_removed_directories(self) -> list[int]:
        """Return the indexes of their descriptors, and AT_FDCWD for the working directory."""
        indexes = [
            index
            for index, file in enumerate(self._descriptors)
            if get_file_type(file) == stat.S_IFDIR and os.fstat(file).st_nlink == 0
        ]
        try:
            os.getcwd()
        except FileNotFoundError:
            indexes.append(AT_FDCWD)
        return indexes

    def leave_directories(self, indexes: Sequence[int]) -> None:
        for index in reversed(indexes):
            if index == AT_FDCWD:
                os.chdir("/")
            else:
                self.call_close(index)

    # Descriptors

    def call_open(self, index: int, location: Location, open_flags: int, mode: int) -> None:
        self._store_descriptor(index, self._open_location(location, open_flags, mode))

    def query_open(self, index: int, location: Location, read_flags: int) -> None:
        descriptor = self._open_location(location, read_flags)
        if get_file_type(descriptor) == stat.S_IFIFO:  # Its other end would be on another mount.
            os.close(descriptor)
        else:
            self._store_descriptor(index, descriptor)

    def call_open_unnamed(self, index: int, path: str, open_flags: int, mode: int) -> None:
        flags = open_flags & ~os.O_CREAT | os.O_TMPFILE
        location = None, os.path.dirname(path) or "."
        self._store_descriptor(index, self._open_location(location, flags, mode))

    def call_close(self, index: int) -> None:
        descriptor = self._get_descriptor(index)
        self._descriptors.remove(descriptor)
        os.close(descriptor)

    def call_fsync(self, index: int) -> None:
        os.fsync(self._get_descriptor(index))

    def call_flock(self, index: int, lock_operation: int) -> None:
        fcntl.flock(self._get_descriptor(index), lock_operation | fcntl.LOCK_NB)

    # Data

    def call_write(self, index: int, size: int) -> int:
        return os.write(self._get_regular_file(index), generate_data(size))

    def call_pwrite(self, index: int, size: int, offset: int) -> int:
        return os.pwrite(self._get_regular_file(index), generate_data(size), offset)

    def call_ftruncate(self, index: int, size: int) -> None:
        os.ftruncate(self._get_descriptor(index), size)

    def call_truncate(self, path: str, size: int) -> None:
        os.truncate(path, size)

    def touch_file(self, path: str) -> None:
        os.utime(path)

    def call_fallocate(self, index: int, fallocate_mode: int, offset: int, size: int) -> None:
        extent = ctypes.c_long(offset), ctypes.c_long(size)
        check_result(LIBC.fallocate(self._get_descriptor(index), fallocate_mode, *extent))

    def call_sendfile(self, index: int, size: int) -> int:
        with close_on_exit(os.memfd_create("source")) as source:
            os.write(source, generate_data(size))
            return os.sendfile(self._get_regular_file(index), source, 0, size)

    def call_copy_file_range(self, index: int, other_index: int, size: int, offset: int) -> int:
        source, target = self._get_regular_file(index), self._get_regular_file(other_index)
        return os.copy_file_range(source, target, size, 0, offset)

    def call_read_with_sendfile(self, index: int, size: int, offset: int) -> object:
        return self._read_with_sendfile(self._get_regular_file(index), size, offset)

    def _read_with_sendfile(self, descriptor: int, size: int, offset: int) -> object:
        with close_on_exit(os.memfd_create("copy")) as copy:
            return describe_data(os.pread(copy, os.sendfile(copy, descriptor, offset, size), 0))

    def query_open_and_sendfile(self, location: Location, size: int) -> object:
        with close_on_exit(self._open_location(location, os.O_RDONLY)) as descriptor:
            is_regular = get_file_type(descriptor) == stat.S_IFREG
            return is_regular and self._read_with_sendfile(descriptor, size, 0)

    def query_read(self, index: int, size: int) -> object:
        return describe_data(os.read(self._get_regular_file(index), size))

    def query_pread(self, index: int, size: int, offset: int) -> object:
        return describe_data(os.pread(self._get_regular_file(index), size, offset))

    def query_lseek(self, index: int, offset: int, whence: int) -> int:
        return os.lseek(self._get_regular_file(index), offset, whence)

    def query_sparse_copy(self, index: int) -> object:
        """Any range may be reported as data, so this compares the copy that `cp` would make."""
        descriptor = self._get_regular_file(index)
        extents, end = [], 0
        with contextlib.suppress(OSError):  # ENXIO follows the last extent.
            while True:
                start = os.lseek(descriptor, end, os.SEEK_DATA)
                end = os.lseek(descriptor, start, os.SEEK_HOLE)
                extents.append((start, end))
        copy = bytearray(os.lseek(descriptor, 0, os.SEEK_END))
        os.pread(descriptor, 0, 0)  # Fails without read access, even if there is no extent.
        for start, end in extents:
            copy[start:end] = os.pread(descriptor, end - start, start)
        return describe_data(bytes(copy))

    # Mappings

    def call_mmap(self, mapping_index: int, index: int, mapping_flags: int) -> None:
        descriptor = self._get_regular_file(index)
        address = map_file(descriptor, mmap.PROT_READ | mmap.PROT_WRITE, mapping_flags)
        if len(self._mappings) == MAPPING_COUNT:
            self.call_munmap(mapping_index)
        self._mappings.append(FileMapping(address, os.dup(descriptor)))

    def call_munmap(self, mapping_index: int) -> None:
        mapping = self._get_mapping(mapping_index)
        self._mappings.remove(mapping)
        unmap_file(mapping.address)
        os.close(mapping.descriptor)

    def call_msync(self, mapping_index: int) -> None:
        address = ctypes.c_void_p(self._get_mapping(mapping_index).address)
        check_result(LIBC.msync(address, ctypes.c_size_t(MAPPING_SIZE), MS_SYNC))

    def call_store(self, mapping_index: int, offset: int, size: int) -> int:
        mapping = self._get_mapping(mapping_index)
        data = prepare_store(mapping.descriptor, offset, size)
        ctypes.memmove(mapping.address + offset, data, len(data))
        return len(data)

    def call_store_after_close(self, location: Location, offset: int, size: int) -> int:
        with close_on_exit(self._open_location(location, os.O_RDWR)) as descriptor:
            data = prepare_store(descriptor, offset, size)
            address = map_file(descriptor, mmap.PROT_WRITE, mmap.MAP_SHARED)
        ctypes.memmove(address + offset, data, len(data))
        unmap_file(address)
        return len(data)

    def call_load(self, mapping_index: int) -> object:
        """The kernel copies the mapping, so a page beyond the end gives no SIGBUS."""
        address = ctypes.c_void_p(self._get_mapping(mapping_index).address)
        with close_on_exit(os.memfd_create("copy")) as copy:
            size = check_result(LIBC.write(copy, address, ctypes.c_size_t(MAPPING_SIZE)))
            return describe_data(os.pread(copy, size, 0))

    # Attributes

    def query_stat(self, location: Location, follows: bool) -> object:
        directory = self._get_directory(location)
        return describe_status_and_time(
            os.stat(location[1], dir_fd=directory, follow_symlinks=follows)
        )

    def query_fstat(self, index: int) -> object:
        return describe_status_and_time(os.fstat(self._get_descriptor(index)))

    def query_access(self, location: Location, access_mode: int, access_flags: int) -> None:
        self.call_access(location, access_mode & ~os.W_OK, access_flags)

    def call_access(self, location: Location, access_mode: int, access_flags: int) -> None:
        directory, path = self._get_directory(location), location[1].encode()
        check_result(LIBC.faccessat(directory, path, access_mode, access_flags))

    def call_chmod(self, location: Location, mode: int) -> None:
        os.chmod(location[1], mode, dir_fd=self._get_directory(location))

    def call_fchmod(self, index: int, mode: int) -> None:
        os.fchmod(self._get_descriptor(index), mode)

    def call_chown(self, location: Location, uid: int, gid: int, follows: bool) -> None:
        directory = self._get_directory(location)
        os.chown(location[1], uid, gid, dir_fd=directory, follow_symlinks=follows)

    def call_fchown(self, index: int, uid: int, gid: int) -> None:
        os.fchown(self._get_descriptor(index), uid, gid)

    def call_utimensat(self, location: Location, times: tuple[int, ...], follows: bool) -> None:
        flags = 0 if follows else AT_SYMLINK_NOFOLLOW
        directory, path = self._get_directory(location), location[1].encode()
        check_result(LIBC.utimensat(directory, path, (ctypes.c_long * 4)(*times), flags))

    def call_futimens(self, index: int, times: tuple[int, ...]) -> None:
        check_result(LIBC.futimens(self._get_descriptor(index), (ctypes.c_long * 4)(*times)))

    def call_umask(self, umask: int) -> None:
        os.umask(umask)

    # Extended attributes

    def call_setxattr(
        self, path: str, attribute_name: str, attribute_size: int, attribute_flags: int,
        follows: bool,
    ) -> None:
        value = generate_data(attribute_size)
        os.setxattr(path, attribute_name, value, attribute_flags, follow_symlinks=follows)

    def call_fsetxattr(self, index: int, attribute_name: str, attribute_size: int) -> None:
        os.setxattr(self._get_descriptor(index), attribute_name, generate_data(attribute_size))

    def call_removexattr(self, path: str, attribute_name: str, follows: bool) -> None:
        os.removexattr(path, attribute_name, follow_symlinks=follows)

    def query_getxattr(self, path: str, attribute_name: str, follows: bool) -> object:
        return describe_data(os.getxattr(path, attribute_name, follow_symlinks=follows))

    def query_read_extended_attributes(self, index: int) -> object:
        """A mount lists trusted attributes for uid 0, even if that may not read them."""
        descriptor, attributes = self._get_descriptor(index), {}
        for name in os.listxattr(descriptor):
            try:
                attributes[name] = describe_data(os.getxattr(descriptor, name))
            except OSError as error:
                if (error.errno, os.geteuid()) != (errno.ENODATA, 0):
                    raise
        return attributes

    # Names

    def query_chdir(self, path: str) -> None:
        os.chdir(path)

    def query_fchdir(self, index: int) -> None:
        os.fchdir(self._get_descriptor(index))

    def call_getcwd(self) -> str:
        return os.getcwd()

    def query_listdir(self, location: Location) -> object:
        with close_on_exit(self._open_location(location, os.O_DIRECTORY)) as descriptor:
            return sorted((entry.name, entry.is_symlink()) for entry in os.scandir(descriptor))

    def query_list_descriptor(self, index: int) -> object:
        return sorted(os.listdir(self._get_descriptor(index)))

    def query_readlink(self, location: Location) -> str:
        return os.readlink(location[1], dir_fd=self._get_directory(location))

    def call_mkdir(self, new_location: Location, mode: int) -> None:
        os.mkdir(new_location[1], mode, dir_fd=self._get_directory(new_location))

    def call_mknod(self, new_location: Location, file_type: int, mode: int) -> None:
        os.mknod(new_location[1], file_type | mode, dir_fd=self._get_directory(new_location))

    def call_symlink(self, path: str, new_location: Location) -> None:
        os.symlink(path, new_location[1], dir_fd=self._get_directory(new_location))

    def call_link(self, location: Location, new_location: Location, follows: bool) -> None:
        source, target = self._get_directory(location), self._get_directory(new_location)
        paths = location[1], new_location[1]
        os.link(*paths, src_dir_fd=source, dst_dir_fd=target, follow_symlinks=follows)

    def call_link_descriptor(self, index: int, new_location: Location) -> None:
        target = self._get_directory(new_location), new_location[1].encode()
        check_result(LIBC.linkat(self._get_regular_file(index), b"", *target, AT_EMPTY_PATH))

    def call_rename(self, location: Location, new_location: Location, rename_flags: int) -> None:
        source = self._get_directory(location), location[1].encode()
        target = self._get_directory(new_location), new_location[1].encode()
        check_result(LIBC.renameat2(*source, *target, rename_flags))

    def call_unlink(self, location: Location) -> None:
        os.unlink(location[1], dir_fd=self._get_directory(location))

    def call_rmdir(self, location: Location) -> None:
        os.rmdir(location[1], dir_fd=self._get_directory(location))

    def call_bind(self, new_path: str) -> None:
        listener = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
        listener.bind(new_path.encode())
        self._listeners.append(listener)

    def call_connect(self, path: str) -> None:
        with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as client:
            client.connect(path.encode())
