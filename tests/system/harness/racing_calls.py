"""`python3 racing_calls.py DIRECTORY SEED COUNT` makes COUNT random calls in each of 4 processes.

It then prints the tree as JSON. It fails if a process does not read back its own bytes, or reads
zeros in the log. It imports no other file of the harness, so that any user can run its text.
"""

import contextlib
import ctypes
import errno
import hashlib
import json
import mmap
import os
import random
import stat
import sys
import traceback
from collections.abc import Callable, Iterator

PROCESS_COUNT = 4
# The processes own the blocks of a partitioned file in turn, so each page has all four owners.
BLOCK_BYTES, BLOCK_COUNT = 300, 40
PARTITIONED_NAMES, UNPARTITIONED_NAMES = ("p0", "p1"), ("u0", "u1")
MAX_UNPARTITIONED_OFFSET = 20_000
PUNCH_HOLE_MODE = 3
DIRECT_FLAGS = (0, 0, 0, os.O_DIRECT)
NAME_ERRNOS = {
    errno.ENOENT, errno.EEXIST, errno.ENOTDIR, errno.EISDIR, errno.ENOTEMPTY, errno.EINVAL,
    errno.EPERM, errno.ELOOP,
}
LIBC = ctypes.CDLL(None, use_errno=True)
LIBC.mmap.restype = ctypes.c_void_p


@contextlib.contextmanager
def open_descriptor(path: str, flags: int) -> Iterator[int]:
    descriptor = os.open(path, flags, 0o644)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def store_bytes(descriptor: int, data: bytes, offset: int, call: Callable[[], object]) -> None:
    """Make `call` while the page is dirty. The kernel copies, so a shrunk file gives no SIGBUS."""
    length = ctypes.c_size_t(offset + len(data))
    address = LIBC.mmap(None, length, mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, ctypes.c_long())
    read_end, write_end = os.pipe()
    os.write(write_end, data)
    LIBC.read(read_end, ctypes.c_void_p(address + offset), ctypes.c_size_t(len(data)))
    call()
    assert LIBC.munmap(ctypes.c_void_p(address), length) == 0
    os.close(read_end)
    os.close(write_end)


def punch_hole(descriptor: int, length: int, offset: int) -> None:
    result = LIBC.fallocate(descriptor, PUNCH_HOLE_MODE, *map(ctypes.c_long, (offset, length)))
    assert result == 0, os.strerror(ctypes.get_errno())


class RacingProcess:
    def __init__(self, index: int, seed: str) -> None:
        self.index, self.generator = index, random.Random(f"{seed}-{index}")
        self.blocks: dict[tuple[str, int], bytes] = {}

    def make_data(self, length: int) -> bytes:
        return bytes([self.generator.randrange(1, 256)]) * length

    def select_flags(self) -> int:
        return self.generator.choice([os.O_WRONLY, os.O_RDWR]) | self.generator.choice(DIRECT_FLAGS)

    def make_one_call(self, calls: list[Callable[[], object]]) -> None:
        self.generator.choice(calls)()

    def make_neutral_call(self, path: str) -> None:
        """It changes no byte of the file."""
        alias = f"alias-{self.index}"
        with open_descriptor(path, os.O_RDONLY) as descriptor:
            self.make_one_call([
                lambda: os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED),
                lambda: os.pread(descriptor, 65536, 0),
                lambda: os.fsync(descriptor),
                lambda: os.utime(descriptor),
                lambda: os.chmod(descriptor, self.generator.choice([0o600, 0o644])),
                lambda: [os.stat(path) for _ in range(4)],
                lambda: os.unlink(alias) if os.path.exists(alias) else os.link(path, alias),
            ])

    def change_own_block(self) -> None:
        path, data = self.generator.choice(PARTITIONED_NAMES), self.make_data(BLOCK_BYTES)
        offset = self.generator.randrange(self.index, BLOCK_COUNT, PROCESS_COUNT) * BLOCK_BYTES
        kind = self.generator.choice(["write", "store", "punch"])
        with open_descriptor(path, os.O_RDWR if kind == "store" else self.select_flags()) as file:
            if kind == "write":
                assert os.pwrite(file, data, offset) == len(data)
            elif kind == "store":
                store_bytes(file, data, offset, lambda: self.make_neutral_call(path))
            else:
                punch_hole(file, BLOCK_BYTES, offset)
        self.blocks[path, offset] = bytes(BLOCK_BYTES) if kind == "punch" else data

    def check_own_blocks(self) -> None:
        for path in PARTITIONED_NAMES:
            with open(path, "rb") as file:
                data = file.read()
            for (block_path, offset), expected in self.blocks.items():
                actual = data[offset:offset + BLOCK_BYTES]
                assert block_path != path or actual == expected, (path, offset, expected[0], actual)

    def change_any_bytes(self) -> None:
        path = self.generator.choice(UNPARTITIONED_NAMES)
        data = self.make_data(self.generator.choice([1, 100, 5000]))
        offset = self.generator.randrange(MAX_UNPARTITIONED_OFFSET)
        with open_descriptor(path, os.O_RDWR) as file:
            self.make_one_call([
                lambda: os.pwrite(file, data, offset),
                lambda: store_bytes(file, data, offset, lambda: self.make_neutral_call(path)),
                lambda: os.ftruncate(file, offset),
                lambda: os.posix_fallocate(file, offset, len(data)),
                lambda: punch_hole(file, len(data), offset),
            ])

    def use_log(self) -> None:
        kind = self.generator.choice(["append", "store", "read"])
        flags = self.select_flags() | os.O_APPEND if kind == "append" else os.O_RDWR
        with open_descriptor("log", flags) as file:
            for _ in range(self.generator.randint(1, 20)):
                size = os.fstat(file).st_size
                if kind == "append":
                    os.write(file, self.make_data(37))
                elif kind == "store" and size > 0:
                    store_bytes(file, self.make_data(1), size - 1, lambda: None)
                else:
                    assert 0 not in os.pread(file, 65536, max(0, size - 5000))

    def change_name(self) -> None:
        path, other = (
            "/".join(self.generator.choices("abc", k=self.generator.randint(1, 2)))
            for _ in range(2)
        )
        try:
            self.make_one_call([
                lambda: os.mkdir(path),
                lambda: os.rmdir(path),
                lambda: os.close(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o644)),
                lambda: os.symlink("missing", path),
                lambda: os.link(path, other, follow_symlinks=False),
                lambda: os.unlink(path),
                lambda: os.rename(path, other),
                lambda: os.utime(path),
                lambda: [os.lstat(path) for _ in range(4)],
                lambda: [entry.stat(follow_symlinks=False) for entry in list(os.scandir(path))],
            ])
        except OSError as error:
            if error.errno not in NAME_ERRNOS:
                raise

    def make_calls(self, call_count: int) -> None:
        for _ in range(call_count):
            self.generator.choice([
                self.change_own_block, self.change_own_block, self.check_own_blocks,
                self.change_any_bytes, self.use_log, self.change_name, self.change_name,
            ])()
        self.check_own_blocks()


def race_processes(seed: str, call_count: int) -> None:
    for path in (*PARTITIONED_NAMES, *UNPARTITIONED_NAMES, "log"):
        with open(path, "ab") as file:
            if path in PARTITIONED_NAMES:
                file.truncate(BLOCK_BYTES * BLOCK_COUNT)
    for index in range(PROCESS_COUNT):
        if os.fork() == 0:
            try:
                RacingProcess(index, seed).make_calls(call_count)
                os._exit(0)
            except BaseException:
                traceback.print_exc()
                os._exit(1)
    assert [os.wait()[1] for _ in range(PROCESS_COUNT)] == [0] * PROCESS_COUNT


def describe_entries() -> dict[str, dict[str, object]]:
    entries: dict[str, dict[str, object]] = {}
    for directory, directory_names, file_names in os.walk("."):
        for path in (os.path.join(directory, name) for name in directory_names + file_names):
            status = os.lstat(path)
            entry = entries[path] = {
                "mode": status.st_mode, "link_count": status.st_nlink,
                "modification_time": status.st_mtime_ns, "change_time": status.st_ctime_ns,
            }
            if stat.S_ISREG(status.st_mode):
                with open(path, "rb") as file:
                    entry.update(size=status.st_size, hash=hashlib.sha256(file.read()).hexdigest())
    return entries


if __name__ == "__main__":
    os.chdir(sys.argv[1])
    if int(sys.argv[3]) > 0:
        race_processes(sys.argv[2], int(sys.argv[3]))
    json.dump(describe_entries(), sys.stdout)
