"""POSIX behavior of a writable mount that a random sequence of operations does not cover."""

import errno
import fcntl
import mmap
import os
import shutil
import socket
import stat
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.files import (
    MIB, WRITER_MODES, assert_errno, requires_root, supports_shared_mappings, switch_user
)
from harness.programs import run_command


@pytest.fixture
def directory(writer):
    yield writer.path
    assert writer.stop() == 0


def test_large_file_and_sparse_file(directory):
    data = os.urandom(5 * MIB + 123)
    (directory / "large").write_bytes(data)
    assert (directory / "large").read_bytes() == data

    with open(directory / "sparse", "w+b", buffering=0) as file:
        os.pwrite(file.fileno(), b"end", 1 << 40)
        with assert_errno(errno.EFBIG):
            os.pwrite(file.fileno(), b"x", 1 << 43)
    with open(directory / "sparse", "rb", buffering=0) as file:
        status = os.fstat(file.fileno())
        assert (status.st_size, status.st_blocks) == ((1 << 40) + 3, 8)
        assert os.pread(file.fileno(), 10, (1 << 40) - 2) == b"\0\0end"
        assert os.lseek(file.fileno(), 0, os.SEEK_DATA) == 1 << 40


def test_name_limits(directory):
    longest_name = b"\xff\n" + b"n" * 253
    os.mkdir(bytes(directory) + b"/" + longest_name)
    assert os.listdir(bytes(directory)) == [longest_name]
    assert os.statvfs(directory).f_namemax == 255
    with assert_errno(errno.ENAMETOOLONG):
        (directory / ("n" * 256)).touch()
    os.symlink("t" * 4095, directory / "link")
    assert os.readlink(directory / "link") == "t" * 4095


def test_times(directory, tmp_path):
    path = directory / "file"
    path.touch()
    for time_ns in (-1_500_000_001, 1_234_567_890_123_456_789, 20_000_000_000 * 10**9):
        os.utime(path, ns=(time_ns, time_ns + 1))
        assert (path.stat().st_atime_ns, path.stat().st_mtime_ns) == (time_ns, time_ns + 1)

    os.utime(directory, (1, 1))
    (tmp_path / "start").touch()
    start_time = (tmp_path / "start").stat().st_mtime_ns
    path.write_text("data")
    assert start_time <= path.stat().st_mtime_ns == path.stat().st_ctime_ns <= time.time_ns()
    assert directory.stat().st_mtime == 1
    path.rename(directory / "renamed")
    assert directory.stat().st_mtime_ns >= start_time


def test_times_are_ordered_with_those_of_local_files(directory, tmp_path):
    """Since Linux 6.13, a local file that is written after its fstat gets a fine-grained time."""
    times = []
    for index in range(100):
        for parent in (directory, tmp_path, tmp_path, directory, tmp_path):
            with open(parent / str(len(times)), "wb", buffering=0) as file:
                if index % 2 == 0:
                    file.write(b"x")
                times.append(os.fstat(file.fileno()).st_mtime_ns)
    assert times == sorted(times)


def test_rewrite_after_stat_changes_the_times_as_on_tmpfs(directory):
    """Build tools cache the digest of a file by these times."""

    def count_distinct_times(descriptor):
        times = set()
        for _ in range(rewrite_count):
            os.pwrite(descriptor, b"data", 0)
            status = os.fstat(descriptor)
            times.add((status.st_mtime_ns, status.st_ctime_ns))
        return len(times)

    rewrite_count = 300
    with open(os.memfd_create("file"), "wb") as local_file, open(directory / "file", "wb") as file:
        if count_distinct_times(local_file.fileno()) < rewrite_count:
            pytest.skip("before Linux 6.13, the changes within one tick have the same time")
        assert count_distinct_times(file.fileno()) == rewrite_count


def test_concurrent_appends_are_whole(directory):
    def append_lines(index):
        with open(directory / "log", "ab", buffering=0) as file:
            for _ in range(100):
                file.write(b"%d" % index * 999 + b"\n")

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(append_lines, range(8)))
    lines = (directory / "log").read_bytes().splitlines()
    assert sorted(lines) == [b"%d" % index * 999 for index in range(8) for _ in range(100)]


def test_listing_survives_concurrent_changes(directory):
    names = [f"file-{index:04}-" + "x" * 100 for index in range(1000)]
    for name in names:
        (directory / name).touch()
    listed_names = []
    with os.scandir(directory) as entries:
        for entry in entries:
            listed_names.append(entry.name)
            assert len(listed_names) <= len(names)
            os.rename(entry.path, directory / f"moved-{len(listed_names)}")
    assert sorted(listed_names) == names


def test_mappings(directory):
    path = directory / "mapped"
    path.write_bytes(b"a" * 3 * 4096)
    with open(path, "r+b", buffering=0) as file:
        with mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY) as private_mapping:
            private_mapping[:1] = b"p"
        with mmap.mmap(file.fileno(), 0) as shared_mapping:
            assert shared_mapping[:2] == b"aa"
            shared_mapping[4095:4097] = b"ss"
            assert os.pread(file.fileno(), 4, 4094) == b"assa"
            os.pwrite(file.fileno(), b"w", 4097)
            assert shared_mapping[4094:4099] == b"asswa"
            shared_mapping[-1:] = b"e"
    assert path.read_bytes() == b"a" * 4095 + b"ssw" + b"a" * 8189 + b"e"


@pytest.mark.parametrize("mount_options", [(), ("--write-back",)])
def test_mapped_stores_are_saved_by_msync_and_close(writer, reader):
    with open(writer.path / "mapped", "w+b") as file:
        file.truncate(2 * MIB)
        with mmap.mmap(file.fileno(), 0) as mapping:
            for save_stores in (mapping.flush, file.close):
                mapping[:] = data = os.urandom(2 * MIB)
                save_stores()
                assert (reader.path / "mapped").read_bytes() == data
    access = mmap.ACCESS_READ if supports_shared_mappings() else mmap.ACCESS_COPY
    with open(reader.path / "mapped", "rb") as file:
        with mmap.mmap(file.fileno(), 0, access=access) as mapping:
            assert mapping[:] == data


def test_executes_file(directory):
    shutil.copy("/bin/echo", directory / "echo")
    assert run_command(directory / "echo", "hello").stdout == b"hello\n"
    (directory / "echo").chmod(0o644)
    with assert_errno(errno.EACCES):
        run_command(directory / "echo")


def test_locks_exclude_other_processes(directory):
    path = directory / "lock"
    try_lockf = "import fcntl, sys; fcntl.lockf(open(sys.argv[1], 'r+'), 6)"  # LOCK_EX | LOCK_NB
    commands = (["flock", "--nonblock", path, "true"], ["/usr/bin/python3", "-c", try_lockf, path])
    with open(path, "w") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        fcntl.lockf(file, fcntl.LOCK_EX)
        assert [run_command(*command, check=False).returncode for command in commands] == [1, 1]
    assert [run_command(*command).returncode for command in commands] == [0, 0]


def test_fifo_and_socket(directory):
    os.mkfifo(directory / "fifo")
    with subprocess.Popen(["sh", "-c", "echo through > fifo"], cwd=directory):
        assert (directory / "fifo").read_text() == "through\n"
    with socket.socket(socket.AF_UNIX) as server, socket.socket(socket.AF_UNIX) as client:
        server.bind(str(directory / "socket"))
        server.listen()
        client.connect(str(directory / "socket"))
    assert stat.S_ISSOCK((directory / "socket").stat().st_mode)


@requires_root
@pytest.mark.parametrize("mount_options", WRITER_MODES)
def test_search_permission_applies_to_cached_names(directory):
    directory.chmod(0o755)
    (directory / "private/inner").mkdir(parents=True)
    (directory / "private/inner/file").write_text("secret")
    root = os.open(directory, os.O_RDONLY)
    try:
        with switch_user(1001, 1001):
            descriptor = os.open("private/inner/file", os.O_RDONLY, dir_fd=root)
        with open(descriptor) as file:
            (directory / "private").chmod(0o700)
            with switch_user(1001, 1001):
                with assert_errno(errno.EACCES):
                    os.open("private/inner/file", os.O_RDONLY, dir_fd=root)
                with assert_errno(errno.EACCES):
                    os.stat("private/inner", dir_fd=root)
                assert os.fstat(descriptor).st_size == 6
                assert file.read() == "secret"
    finally:
        os.close(root)


@requires_root
def test_sticky_directory(directory, monkeypatch):
    directory.chmod(0o1777)
    monkeypatch.chdir(directory)
    with switch_user(1001, 1001):
        os.mkdir("owned")
    with switch_user(1002, 1002):
        with assert_errno(errno.EPERM):
            os.rmdir("owned")
        with assert_errno(errno.EPERM):
            os.rename("owned", "taken")
    with switch_user(1001, 1001):
        os.rmdir("owned")
