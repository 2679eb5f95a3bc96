"""A seeded random sequence of file operations gives the same results on a mount as on tmpfs."""

import collections
import contextlib
import ctypes
import errno
import os
import random
import tempfile
from pathlib import Path

import pytest

from harness.files import describe_status, describe_tree, requires_root, switch_user
from harness.front_ends import mount_volume

LIBC = ctypes.CDLL(None, use_errno=True)
DESCRIPTOR_COUNT = 6
USERS = [(0, 0, []), (1001, 2001, [2002]), (1002, 2002, [])]
# If two errors apply, POSIX allows either. The kernel checks file types, and resolves the second
# path of a call, before the mount checks the permissions of the first.
REORDERED_ERRORS = {("EACCES", name) for name in ("ENOTDIR", "EISDIR", "ELOOP", "ENOENT")}


def call_libc(function, *arguments):
    if function(*arguments) != 0:
        raise OSError(ctypes.get_errno(), "")


class OperationRunner:
    """Runs operations below one directory. Equal seeds give equal arguments."""

    def __init__(self, directory, seed, has_several_users, directory_mode_mask):
        self.random = random.Random(seed)
        self.has_several_users = has_several_users
        self.directory_mode_mask = directory_mode_mask
        directory.chmod(0o777)
        self.root = os.open(directory, os.O_RDONLY)
        self.descriptors = {"root": self.root}
        self.operations = sorted(name for name in dir(self) if name.startswith("call_"))

    def close(self):
        while self.descriptors:
            os.close(self.descriptors.popitem()[1])

    def run_operation(self):
        """Return the name of a random operation and its result or errno name."""
        name = self.random.choice([*self.operations, "call_open", "call_mkdir", "call_pwrite"])
        with contextlib.ExitStack() as exit_stack:
            if self.has_several_users and name != "call_link":  # See fs.protected_hardlinks.
                exit_stack.enter_context(switch_user(*self.random.choice(USERS)))
            try:
                return name, "ok", getattr(self, name)()
            except OSError as error:
                return name, errno.errorcode[error.errno], None

    def choose_path(self):
        return "/".join(self.random.choices("abcd", k=self.random.choice([1, 1, 2, 2, 3])))

    def choose_descriptor(self):
        return self.descriptors.get(self.random.randrange(DESCRIPTOR_COUNT), -1)

    def choose_size(self):
        return self.random.choice(
            [
                self.random.randrange(100),
                self.random.randrange(70_000),
                self.random.randrange(9) << 12,
            ]
        )

    def choose_mode(self):
        # No sticky bit: see fs.protected_regular and test_sticky_directory.
        random_mode = self.random.randrange(0o10000) & ~0o1000
        # FUSE keeps S_ISGID without S_IXGRP where tmpfs clears it.
        random_mode &= ~0 if random_mode & 0o010 else ~0o2000
        return self.random.choice([0o777, 0o2777, 0o6755, random_mode]) | self.directory_mode_mask

    def call_open(self):
        flags = self.random.choice([os.O_RDONLY, os.O_WRONLY, os.O_RDWR, os.O_RDWR])
        for flag, probability in (
            (os.O_CREAT, 0.7),
            (os.O_EXCL, 0.1),
            (os.O_TRUNC, 0.1),
            (os.O_APPEND, 0.2),
            (os.O_NOFOLLOW, 0.1),
        ):
            flags |= flag if self.random.random() < probability else 0
        index = self.random.randrange(DESCRIPTOR_COUNT)
        descriptor = os.open(self.choose_path(), flags, self.choose_mode(), dir_fd=self.root)
        if os.path.isdir(descriptor):
            return os.close(descriptor)
        if index in self.descriptors:
            os.close(self.descriptors[index])
        self.descriptors[index] = descriptor

    def call_write(self):
        return os.write(self.choose_descriptor(), self.random.randbytes(self.choose_size()))

    def call_pwrite(self):
        data = self.random.randbytes(self.choose_size())
        return os.pwrite(self.choose_descriptor(), data, self.choose_size())

    def call_read(self):
        return os.read(self.choose_descriptor(), self.choose_size())

    def call_pread(self):
        return os.pread(self.choose_descriptor(), self.choose_size(), self.choose_size())

    def call_lseek(self):
        whence = self.random.choice([os.SEEK_SET, os.SEEK_END])
        return os.lseek(self.choose_descriptor(), self.choose_size(), whence)

    def call_ftruncate(self):
        os.ftruncate(self.choose_descriptor(), self.choose_size())

    def call_fallocate(self):
        mode = self.random.choice([0, 1, 3])  # 1 is FALLOC_FL_KEEP_SIZE, 2 FALLOC_FL_PUNCH_HOLE.
        offset, length = ctypes.c_long(self.choose_size()), ctypes.c_long(self.choose_size())
        call_libc(LIBC.fallocate, self.choose_descriptor(), mode, offset, length)

    def call_fstat(self):
        return describe_status(os.fstat(self.choose_descriptor()))

    def call_fsync(self):
        call_libc(LIBC.fsync, self.choose_descriptor())

    def call_stat(self):
        follows = self.random.random() < 0.5
        return describe_status(
            os.stat(self.choose_path(), dir_fd=self.root, follow_symlinks=follows)
        )

    def call_access(self):
        return os.access(self.choose_path(), self.random.randrange(8), dir_fd=self.root)

    def call_mkdir(self):
        os.mkdir(self.choose_path(), self.choose_mode(), dir_fd=self.root)

    def call_rmdir(self):
        os.rmdir(self.choose_path(), dir_fd=self.root)

    def call_unlink(self):
        os.unlink(self.choose_path(), dir_fd=self.root)

    def call_listdir(self):
        descriptor = os.open(self.choose_path(), os.O_RDONLY | os.O_DIRECTORY, dir_fd=self.root)
        try:
            with os.scandir(descriptor) as entries:
                return sorted((entry.name, entry.is_symlink()) for entry in entries)
        finally:
            os.close(descriptor)

    def call_rename(self):
        flags = self.random.choice([0, 0, 1, 2])  # 1 is RENAME_NOREPLACE, 2 RENAME_EXCHANGE.
        source, target = self.choose_path().encode(), self.choose_path().encode()
        call_libc(LIBC.renameat2, self.root, source, self.root, target, flags)

    def call_link(self):
        source, target = self.choose_path(), self.choose_path()
        os.link(source, target, src_dir_fd=self.root, dst_dir_fd=self.root, follow_symlinks=False)

    def call_symlink(self):
        if self.random.random() < 0.3:
            os.symlink(self.choose_path(), self.choose_path(), dir_fd=self.root)

    def call_readlink(self):
        return os.readlink(self.choose_path(), dir_fd=self.root)

    def call_chmod(self):
        os.chmod(self.choose_path(), self.choose_mode(), dir_fd=self.root)

    def call_chown(self):
        uid, gid = os.getuid(), os.getgid()
        if self.has_several_users:
            uid, gid = self.random.choice([-1, 1001, 1002]), self.random.choice([2001, 2002])
        os.chown(self.choose_path(), uid, gid, dir_fd=self.root)

    def call_utime(self):
        path = self.choose_path()
        if self.random.random() < 0.3:
            return os.utime(path, dir_fd=self.root)
        os.utime(path, ns=(1, self.random.randrange(10**18)), dir_fd=self.root)
        return os.stat(path, dir_fd=self.root).st_mtime_ns


@pytest.mark.parametrize(
    "seed, has_several_users, mode_mask, options",
    [
        (1, False, 0o700, ()),
        # The entry cache has its own rule for search permission (docs/files.md).
        pytest.param(2, True, 0o111, ("--entry-cache",), marks=requires_root),
        pytest.param(3, True, 0, (), marks=requires_root),
        (4, False, 0o700, ("--write-back",)),
        pytest.param(5, True, 0, ("--write-back",), marks=requires_root),
    ],
)
def test_mount_behaves_like_tmpfs(
    cluster, is_full_size, seed, has_several_users, mode_mask, options
):
    cluster.create_volume("files")
    with contextlib.ExitStack() as exit_stack:
        exit_stack.callback(os.umask, os.umask(0))
        tmpfs = Path(exit_stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
        writer = exit_stack.enter_context(mount_volume(cluster, "files", *options))
        reader = exit_stack.enter_context(mount_volume(cluster, "files", "--read-only"))
        runners = [
            OperationRunner(path, seed, has_several_users, mode_mask)
            for path in (tmpfs, writer.path)
        ]
        for runner in runners:
            exit_stack.callback(runner.close)

        outcome_counts = collections.Counter()
        step_count = 100_000 if is_full_size else 15_000
        for step in range(step_count):
            expected, actual = (runner.run_operation() for runner in runners)
            assert (
                actual == expected or (expected[1], actual[1]) in REORDERED_ERRORS
            ), f"step={step}"
            outcome_counts[expected[:2]] += 1
            if step % (step_count // 20) == 0:
                if "--write-back" in options:
                    os.fsync(runners[1].root)
                assert describe_tree(reader.path) == describe_tree(tmpfs), f"step={step}"
        assert all(outcome_counts[name, "ok"] > 5 for name in runners[0].operations)
        assert describe_tree(writer.path) == describe_tree(tmpfs)

        runners[1].close()
        assert writer.stop() == 0
        with mount_volume(cluster, "files") as successor:
            assert describe_tree(successor.path) == describe_tree(tmpfs)
