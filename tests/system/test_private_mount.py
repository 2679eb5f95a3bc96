"""What the mount of a private directory caches, and what it still reports from the call."""

import contextlib
import ctypes
import errno
import mmap
import os
import random
import shutil
import signal
import time
from pathlib import Path

import pytest

from harness.files import MIB, PROVIDE_FUSE, assert_errno, punch_hole, requires_root
from harness.forked_calls import fork_call, repeat_in_processes, wait_for_exit_code
from harness.guest import scale_count
from harness.known_issues import mark_known_issue
from harness.mappings import map_without_descriptor, wait_until_blocked_in
from harness.private_directories import (
    find_cache_volume, mount_private_directory, mount_published_tree
)
from harness.private_mounts import NOBODY
from harness.processes import pause_processes
from harness.programs import RAMVOL, run_command
from harness.system_calls import LIBC, close_on_exit
from harness.waiting import wait_until

NO_SPACE_EXIT_CODE = 9
RACED_FILE_BYTES = 60_000


@pytest.fixture
def private(cluster):
    with mount_private_directory(cluster, "cache", "key", size=8 * MIB) as directory:
        yield directory


def read_published_file(cluster, private, name):
    assert private.finish_job() == 0
    with mount_published_tree(cluster, "cache", "key") as published:
        return (published.path / name).read_bytes()


def assert_completes(function):
    """Run `function` in a process, which fails the test if it blocks."""

    def call_with_timeout():
        signal.signal(signal.SIGALRM, signal.SIG_DFL)
        signal.alarm(5)
        function()

    assert wait_for_exit_code(fork_call(call_with_timeout)) == 0


def test_repeated_queries_send_no_request(private):
    def query_tree():
        assert (private.path / "a/link").stat().st_size == 4
        assert not (private.path / "a/missing").exists()
        assert os.pread(descriptor, 100, 0) == b"data"
        assert sorted(os.listdir(listed_descriptor)) == ["file", "link"]

    (private.path / "a").mkdir()
    (private.path / "a/file").write_bytes(b"data")
    (private.path / "a/link").symlink_to("file")
    descriptor = os.open(private.path / "a/file", os.O_RDONLY)
    listed_descriptor = os.open(private.path / "a", os.O_RDONLY)
    for _ in range(3):
        query_tree()
    with pause_processes([private.process]):
        assert_completes(query_tree)
    os.close(descriptor)
    os.close(listed_descriptor)


def test_no_change_waits_for_the_volume(cluster, private):
    def change_files():
        with open(private.path / "temporary", "wb", buffering=0) as file:
            file.write(b"data")
            os.fsync(file.fileno())
        (private.path / "temporary").rename(private.path / "file")
        assert os.statvfs(private.path).f_bavail > 0

    with cluster.pause_daemons(*(node["name"] for node in cluster.list_nodes())):
        assert_completes(change_files)
    assert read_published_file(cluster, private, "file") == b"data"


def test_full_directory_refuses_the_write_and_publishes_the_accepted_bytes(cluster, private):
    accepted = bytearray()
    with open(private.path / "file", "wb", buffering=0) as file:
        for length in (16 * MIB, 10_000, 1):
            with assert_errno(errno.ENOSPC):
                while True:
                    data = os.urandom(length)
                    accepted += data[:file.write(data)]
        assert os.pwrite(file.fileno(), b"overwritten", 0) == 11
    accepted[:11] = b"overwritten"
    assert len(accepted) > 7 * MIB and (private.path / "file").read_bytes() == accepted
    assert read_published_file(cluster, private, "file") == accepted


def test_stores_that_do_not_fit_fail_the_job(cluster, private):
    path = private.path / "file"
    path.touch()
    os.truncate(path, 16 * MIB)
    with open(path, "r+b") as file:
        with map_without_descriptor(path, 16 * MIB) as memory:
            assert not any(memory[::mmap.PAGESIZE])  # A later fault on a hole could fail.
            memory[:] = b"s" * len(memory)
        with assert_errno(errno.ENOSPC):
            os.fsync(file.fileno())
        with assert_errno(errno.EIO):
            path.read_bytes()
        with assert_errno(errno.ENOSPC):
            file.close()
    assert private.finish_job() == NO_SPACE_EXIT_CODE
    assert find_cache_volume(cluster, "key") is None


def test_zeros_can_be_appended_after_a_write_back_of_the_last_page(cluster, private):
    """They look like an append that this write-back has zeroed. Python would retry EINTR."""
    with open(private.path / "file", "w+b", buffering=0) as file:
        file.write(b"head")
        with mmap.mmap(file.fileno(), 0) as mapping:
            mapping[:1] = b"H"
        assert LIBC.write(file.fileno(), bytes(3), ctypes.c_size_t(3)) == 3
    assert read_published_file(cluster, private, "file") == b"Head\0\0\0"


@pytest.mark.parametrize("mode", ["ab", "a+b"])
def test_appends_survive_stores_to_their_pages(cluster, private, mode):
    def mark_last_record():
        with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
            mapping[-1] = ord("C")

    path, record = private.path / "log", b"x" * 37
    path.write_bytes(record)
    with open(path, mode, buffering=0) as log, repeat_in_processes(mark_last_record, 1):
        for _ in range(scale_count(2000)):
            log.write(record)
    data = path.read_bytes()
    assert data.count(0) == 0 and data == read_published_file(cluster, private, "log")


def test_write_only_descriptor_updates_a_dirty_mapping(cluster, private):
    path = private.path / "file"
    path.write_bytes(b"o" * 100)
    with map_without_descriptor(path, 100) as memory, open(os.open(path, os.O_WRONLY), "w") as file:
        memory[0] = ord("s")
        os.pwrite(file.fileno(), b"w" * 50, 50)
        memory[1] = ord("s")
        assert bytes(memory) == b"ss" + b"o" * 48 + b"w" * 50
    assert read_published_file(cluster, private, "file") == b"ss" + b"o" * 48 + b"w" * 50


def test_hole_survives_a_write_back_of_its_page(cluster, private):
    """The write-back is queued behind the fallocate, and precedes the kernel's own zeroing."""
    path, old_data = private.path / "file", b"o" * mmap.PAGESIZE
    with open(path, "w+b", buffering=0) as file:
        file.write(old_data)
        with mmap.mmap(file.fileno(), 0) as mapping:
            assert mapping[:] == old_data and punch_hole(file.fileno(), 1) == 0
            pids = [fork_call(lambda: stop_and_call(punch_hole, file.fileno(), 100)),
                    fork_call(lambda: stop_and_call(store_and_unmap, mapping))]
            with pause_processes([private.process]):
                for pid, function_pattern in zip(pids, ("request_wait_answer", "folio_wait|fuse_")):
                    os.waitpid(pid, os.WUNTRACED)
                    os.kill(pid, signal.SIGCONT)
                    wait_until_blocked_in(pid, function_pattern)
            assert [wait_for_exit_code(pid) for pid in pids] == [0, 0]
    expected = bytes(100) + old_data[100:-1] + b"s"
    assert path.read_bytes() == read_published_file(cluster, private, "file") == expected


def stop_and_call(function, *arguments):
    os.kill(os.getpid(), signal.SIGSTOP)
    function(*arguments)


def store_and_unmap(mapping):
    mapping[-1] = ord("s")
    mapping.close()


@pytest.mark.parametrize("is_new", [True, False])
def test_stat_beside_another_never_returns_the_time_before_a_write(private, is_new):
    def query_status():
        os.access(path, os.F_OK) and LIBC.stat(bytes(path), buffer)

    path, buffer = private.path / "file", ctypes.create_string_buffer(256)
    with repeat_in_processes(query_status, 2):
        for _ in range(scale_count(3000)):
            descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
            old_time = os.fstat(descriptor).st_ctime_ns
            os.write(descriptor, b"data")
            os.close(descriptor)
            times = {path.stat().st_ctime_ns for _ in range(5)}
            assert len(times) == 1 and min(times) >= old_time
            if is_new:
                path.unlink()


def change_beside_late_reply(private, path, change):
    """A query of `path` is answered first, but its thread gets no CPU until `change` has returned.
    The kernel must lack valid times, or it sends no query."""

    def query_on_busy_cpu():
        os.sched_setaffinity(0, cpus)
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
        stop_and_call(os.fstat, descriptor)

    cpus = [max(os.sched_getaffinity(0))]
    with close_on_exit(os.open(path, os.O_PATH)) as descriptor:
        pids = [fork_call(query_on_busy_cpu), fork_call(lambda: stop_and_call(change))]
        with contextlib.ExitStack() as exit_stack:
            with pause_processes([private.process]):
                for pid in pids:
                    os.waitpid(pid, os.WUNTRACED)
                    os.kill(pid, signal.SIGCONT)
                    wait_until_blocked_in(pid, "request_wait_answer")
                exit_stack.enter_context(
                    repeat_in_processes(lambda: os.sched_setaffinity(0, cpus), 3)
                )
                time.sleep(0.1)  # They reach that CPU.
            assert wait_for_exit_code(pids[1]) == 0
        assert wait_for_exit_code(pids[0]) == 0


def test_late_reply_does_not_restore_the_attributes_of_a_directory(private):
    path = private.path / "parent"
    path.mkdir()
    for _ in range(3):
        (path / "child").mkdir()
        change_beside_late_reply(private, path, (path / "child").rmdir)
        assert path.stat().st_nlink == 2


def test_late_reply_does_not_restore_the_change_time_of_a_file(private):
    path = private.path / "file"
    path.write_bytes(b"data")
    with open(path, "rb") as file:
        for name in "abc":
            old_time = [os.fstat(file.fileno()) for _ in range(5)][-1].st_ctime_ns
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            os.pread(file.fileno(), 1, 0)  # It invalidates the access time.
            time.sleep(0.02)  # Changes within one tick can share a time.
            change_beside_late_reply(private, path, lambda: path.rename(path.with_name(name)))
            path = path.with_name(name)
            assert path.stat().st_ctime_ns > old_time


def test_link_succeeds_after_a_delayed_unlink_of_another_name(cluster, private):
    """The reply to the unlink waits for buffer space, while queries show the new link count."""

    def fill_buffer():
        data = bytes(MIB)
        while True:
            for index in range(6):
                os.pwrite(filler.fileno(), data, index * MIB)
                written_counts[0] += 1

    path, other_path = private.path / "store/file", private.path / "project/file"
    for directory in (path.parent, other_path.parent):
        directory.mkdir()
    path.write_bytes(b"data")
    os.link(path, other_path)
    written_counts = memoryview(mmap.mmap(-1, 8)).cast("q")
    with open(private.path / "filler", "wb") as filler, contextlib.ExitStack() as exit_stack:
        with cluster.pause_daemons(*(node["name"] for node in cluster.list_nodes())):
            exit_stack.enter_context(repeat_in_processes(fill_buffer, 1))
            wait_until(lambda: written_counts[0] >= 63, "the buffer was full", 60)
            time.sleep(0.2)
            pid = fork_call(other_path.unlink)
            wait_until_blocked_in(pid, "request_wait_answer")
            time.sleep(1.2)
            wait_until(lambda: path.stat().st_nlink == 1, "the name was removed")
            assert [path.stat().st_nlink for _ in range(5)] == [1] * 5
        assert wait_for_exit_code(pid) == 0
    os.link(path, other_path)


@pytest.mark.parametrize("mode", ["wb", "ab"])
def test_stat_beside_chmod_never_returns_the_time_before_a_write(private, mode):
    def query_status():
        min_time = times[0]
        times[1] += path.stat().st_mtime_ns < min_time

    path, times = private.path / "file", memoryview(mmap.mmap(-1, 16)).cast("q")
    with open(private.path / "clock", "wb") as clock:
        path.touch()
        with repeat_in_processes(query_status, 2):
            for _ in range(scale_count(3000)):
                os.utime(clock.fileno())
                start_time = os.fstat(clock.fileno()).st_mtime_ns
                with open(path, mode) as file:
                    file.write(b"data")
                times[0] = start_time
                path.chmod(0o644)
    assert times[1] == 0


def test_write_follows_the_end_of_the_timeout_of_its_file(private):
    """Otherwise no reply could be applied safely, so the attributes would never be cached again."""
    path = private.path / "file"
    for size in range(1, 4):
        with open(path, "ab") as file:
            file.write(b"x")
        with close_on_exit(os.open(path, os.O_PATH)) as descriptor:
            assert [os.fstat(descriptor).st_size for _ in range(5)] == [size] * 5
            with pause_processes([private.process]):
                assert_completes(lambda: os.fstat(descriptor))


@mark_known_issue(
    "rarely, a stat beside another returns a directory's time before its last change",
    failure="times[1] == 0",
)
def test_stat_never_returns_the_time_before_a_change_of_a_directory(private):
    def query_status():
        min_time = times[0]
        times[1] += os.fstat(descriptor).st_mtime_ns < min_time

    path, times = private.path / "parent", memoryview(mmap.mmap(-1, 16)).cast("q")
    path.mkdir()
    with close_on_exit(os.open(path, os.O_PATH)) as descriptor:
        with repeat_in_processes(query_status, 3):
            for index in range(scale_count(3000)):
                (path / str(index)).mkdir()
                times[0] = (path / str(index)).stat().st_mtime_ns
    assert times[1] == 0


@requires_root
def test_kernel_frees_the_file_system_after_the_job(cluster, private):
    """The job leaves that to a worker of the kernel."""
    (private.path / "file").write_bytes(b"data")
    device = private.path.stat().st_dev
    device_path = Path(f"/sys/class/bdi/{os.major(device)}:{os.minor(device)}")
    inode_number = device_path.stat().st_ino  # Another mount can get the same device.

    def is_freed():
        with contextlib.suppress(FileNotFoundError):
            return device_path.stat().st_ino != inode_number
        return True

    assert private.finish_job() == 0
    private.path.rmdir()  # Detaches the copies in mount namespaces that other tests have created.
    wait_until(is_freed, "the kernel had freed the file system")


JOB_WITHOUT_ROOT = """
import errno, mmap, os, subprocess
os.chdir("tree")
subprocess.run("cp -r /usr/include/linux/netfilter headers; chmod u+s headers/*.h", shell=True)
with open("headers/x_tables.h", "a") as file:
    file.write("appended")
with open("mapped", "w+b") as file:
    file.truncate(10000)
    mmap.mmap(file.fileno(), 0)[:] = b"m" * 10000
try:
    with open("filler", "wb", buffering=0) as file:
        while True:
            file.write(bytes(100000))
except OSError as error:
    assert error.errno == errno.ENOSPC
os.unlink("filler")
"""


@requires_root
def test_job_without_root_publishes_its_tree(cluster):
    cluster.directory.chmod(0o755)
    home = cluster.make_path("home")
    home.mkdir()
    shutil.copy(RAMVOL, home)
    shutil.copy(cluster.issue_token("--tenant", "default")[0].config_path, home / "job.toml")
    run_command("chown", "-R", NOBODY, home)
    run_command(
        *PROVIDE_FUSE, "setpriv", f"--reuid={NOBODY}", f"--regid={NOBODY}", "--clear-groups",
        "./ramvol", "--config", "job.toml", "run", "--size", "8MiB", "--cache", "key:tree", "--",
        "/usr/bin/python3", "-c", JOB_WITHOUT_ROOT, cwd=home,
    )
    with mount_published_tree(cluster, "cache", "key") as published:
        header = published.path / "headers/x_tables.h"
        source = Path("/usr/include/linux/netfilter", header.name)
        assert header.read_bytes() == source.read_bytes() + b"appended"
        assert header.stat().st_mode & 0o4000 == 0
        assert header.with_name("xt_mark.h").stat().st_mode & 0o4000 != 0
        assert (published.path / "mapped").read_bytes() == b"m" * 10000
        assert sorted(os.listdir(published.path)) == ["headers", "mapped"]


@pytest.mark.parametrize("drop_page", [
    lambda file: os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED),
    lambda file: file.truncate(3),
], ids=["evicted", "truncated"])
def test_append_completes_after_its_page_was_read_and_dropped(cluster, private, drop_page):
    """The write then keeps that page locked, so no notification may wait for it."""
    with open(private.path / "file", "a+b", buffering=0) as file:
        file.write(b"head")
        assert os.pread(file.fileno(), 4, 0) == b"head"
        drop_page(file)
        assert_completes(lambda: file.write(b"tail"))
    assert read_published_file(cluster, private, "file").endswith(b"tail")


def change_file_randomly(paths, generator):
    """A store or a load beyond a concurrently reduced size ends the process with SIGBUS."""
    path, offset = generator.choice(paths), generator.randrange(RACED_FILE_BYTES)
    data = generator.randbytes(generator.choice([1, 100, 5000, 30_000]))
    flags = generator.choice([os.O_WRONLY, os.O_RDWR, os.O_RDWR])
    with open(os.open(path, flags), "wb", buffering=0) as file:
        descriptor, size = file.fileno(), os.fstat(file.fileno()).st_size
        calls = [
            lambda: os.pwrite(descriptor, data, offset),
            lambda: os.pwrite(descriptor, data, min(size, RACED_FILE_BYTES)),
            lambda: os.ftruncate(descriptor, max(offset, size - 5000)),
            lambda: punch_hole(descriptor, len(data), offset),
            lambda: os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED),
            lambda: os.utime(descriptor),
            lambda: os.fsync(descriptor),
            path.read_bytes,
        ]
        if flags == os.O_RDWR and size > 0 and generator.random() < 0.5:
            with map_without_descriptor(path, size) as memory:
                memory[offset % size] = data[0]
                generator.choice(calls)()
                memory[offset % size] = data[-1]
        else:
            generator.choice(calls)()


def test_racing_and_killed_calls_leave_the_published_data_in_the_kernel(cluster, private):
    def change_files(seed):
        signal.signal(signal.SIGBUS, signal.SIG_DFL)
        generator = random.Random(seed)
        while True:
            with contextlib.suppress(InterruptedError):
                change_file_randomly(paths, generator)

    paths = [private.path / str(index) for index in range(2)]
    for path in paths:
        path.write_bytes(b"initial")
    pids = []
    for seed in range(80):
        pids.append(fork_call(lambda: change_files(seed)))
        time.sleep(0.02)
        while len(pids) > (0 if seed % 20 == 19 else 4):
            os.kill(pids[0], signal.SIGKILL)
            assert wait_for_exit_code(pids.pop(0)) in (-signal.SIGKILL, -signal.SIGBUS)
        for path in paths if not pids else ():
            cached_data = path.read_bytes()
            with open(path, "rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
                assert file.read() == cached_data
    cached_data = paths[0].read_bytes()
    assert read_published_file(cluster, private, "0") == cached_data
