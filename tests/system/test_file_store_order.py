"""Mapped stores beside other calls, where kernels differ. `make test-kernels` shows the faults."""

import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.files import assert_errno, requires_root
from harness.forked_calls import fork_call, repeat_in_processes, wait_for_exit_code
from harness.front_ends import mount_volume
from harness.guest import requires_guest, scale_count
from harness.known_issues import mark_known_issue
from harness.mappings import (
    PAGE_FAULT_WAIT, map_source_file, map_without_descriptor, pause_writer_after_copy,
    wait_until_blocked_in,
)
from harness.processes import kill_processes, pause_processes
from harness.programs import run_command
from harness.system_calls import KERNEL_VERSION, LIBC
from harness.waiting import assert_duration_below

PAGE_SIZE = 4096
LONG_SUFFIX = b"suf\0" * 256 * 1024  # With it, a write takes more than one request.


def limit_background_requests(cluster, mount, limit):
    directory = cluster.make_path("fusectl")
    directory.mkdir()
    run_command("mount", "-t", "fusectl", "none", directory)
    try:
        device = mount.path.stat().st_dev
        connection = directory / str(os.major(device) << 20 | os.minor(device))
        (connection / "max_background").write_text(str(limit))
    finally:
        run_command("umount", directory)


def allow_dirty_pages(mount):
    """A throttled store would wait for its own page's write-back, and so for a paused mount."""
    device = mount.path.stat().st_dev
    name = f"{os.major(device)}:{os.minor(device)}" + ("-fuseblk" if os.major(device) else "")
    with open(f"/sys/class/bdi/{name}/min_ratio", "w") as file:
        file.write("1")


def read_saved_files(cluster, *names):
    with mount_volume(cluster, "files", "--read-only") as reader:
        return [(reader.path / name).read_bytes() for name in names]


@requires_root
def test_marker_follows_more_unmapped_pages_than_the_kernel_sends_at_once(cluster, writer):
    """The kernel sets such a limit for a mount without root. Each change sets a time, in order."""

    def unmap_and_write_marker():
        mapping_stack.close()
        marker.write(b"done")

    page_count, stride = 1000, 2 * PAGE_SIZE
    limit_background_requests(cluster, writer, 128)
    for name in "01234":  # The first files raise the mount's share of the limit on dirty pages.
        with open(writer.path / name, "wb") as file:
            file.truncate(page_count * stride)
        with open(writer.path / "marker", "wb", 0) as marker, ThreadPoolExecutor(1) as executor:
            mapping_stack = contextlib.ExitStack()
            memory = mapping_stack.enter_context(
                map_without_descriptor(writer.path / name, page_count * stride)
            )
            assert not any(memory[::stride])
            memory[::stride] = b"x" * page_count
            with pause_processes([writer.process]):
                future = executor.submit(unmap_and_write_marker)
                time.sleep(1)
            future.result()
        with open(writer.path / name, "rb") as file:
            os.fsync(file.fileno())
            assert os.fstat(file.fileno()).st_mtime_ns <= os.stat(marker.name).st_mtime_ns


@requires_root
def test_write_does_not_wait_after_the_kernel_has_reclaimed_its_entries(writer):
    def change_root_directory():
        (writer.path / str(os.getpid())).mkdir()
        (writer.path / str(os.getpid())).rmdir()

    for _ in range(200):
        os.listdir(writer.path)
    time.sleep(0.5)
    options = ("--options-mode=ignore", "-o", "remount,nosuid,nodev,noatime")
    run_command("mount", "-i", "-n", *options, writer.path)
    with repeat_in_processes(change_root_directory, 2):
        time.sleep(0.05)
        with assert_duration_below(10, "the write"), open(writer.path / "file", "w+b", 0) as file:
            file.write(b"data")


def test_touch_writes_back_no_other_file(writer, reader):
    for name in ("touched", "other"):
        (writer.path / name).write_bytes(b"old")
    with open(writer.path / "touched", "r+b") as touched:
        with map_without_descriptor(writer.path / "other", 3) as memory:
            memory[:] = b"new"
            os.utime(touched.fileno(), (1, 1))
            assert (reader.path / "other").read_bytes() == b"old"


def test_marker_follows_the_stores_to_a_file_that_another_process_extends(cluster, writer):
    def store_and_write_marker():
        with contextlib.suppress(OSError):
            with map_without_descriptor(writer.path / "data", PAGE_SIZE) as memory:
                assert memory[0]
                time.sleep(2.7)
                memory[:3] = b"new"
            os.pwrite(marker.fileno(), b"new", 0)

    def extend_file():
        time.sleep(2)
        with contextlib.suppress(OSError):
            os.ftruncate(data.fileno(), 2 * PAGE_SIZE)

    for name in ("data", "marker"):
        (writer.path / name).write_bytes(b"old".ljust(PAGE_SIZE))
    with contextlib.suppress(OSError), contextlib.ExitStack() as exit_stack:
        data = exit_stack.enter_context(open(writer.path / "data", "r+b"))
        marker = exit_stack.enter_context(open(writer.path / "marker", "r+b"))
        pids = [fork_call(store_and_write_marker), fork_call(extend_file)]
        time.sleep(1)
        with cluster.pause_daemons(*cluster.get_replica_nodes("files")):
            time.sleep(3)
            kill_processes([writer.process])
        assert [wait_for_exit_code(pid) for pid in pids] == [0, 0]
    time.sleep(2)

    saved_marker, saved_data = read_saved_files(cluster, "marker", "data")
    assert (saved_marker[:3], saved_data[:3]) != (b"new", b"old")


@requires_guest
@pytest.mark.parametrize("mount_options", [("--async",)], ids="".join)
def test_marker_follows_the_stores_to_a_file_that_another_thread_synchronizes(writer):
    """fsync holds the second write-back until it runs again. Each change sets a time, in order."""

    def store_and_synchronize():
        other_memory[PAGE_SIZE] = 1
        os.fsync(data.fileno())

    def unmap_and_write_marker():
        for thread_id in (0, writer.process.pid):
            os.sched_setscheduler(thread_id, os.SCHED_FIFO, os.sched_param(1))
        mapping_stack.close()
        marker.write(b"done")
        deadline = time.monotonic() + 0.05  # Keeps the CPU for more than a tick of the clock.
        while time.monotonic() < deadline:
            pass

    allow_dirty_pages(writer)
    path = writer.path / "data"
    path.write_bytes(bytes(2 * PAGE_SIZE))
    with (
        open(path, "r+b") as data, open(writer.path / "marker", "wb", 0) as marker,
        map_without_descriptor(path, 2 * PAGE_SIZE) as other_memory,
        ThreadPoolExecutor(2) as executor, contextlib.ExitStack() as mapping_stack,
    ):
        memory = mapping_stack.enter_context(map_without_descriptor(path, PAGE_SIZE))
        assert memory[0] == other_memory[PAGE_SIZE] == 0
        with pause_processes([writer.process]):
            futures = [executor.submit(store_and_synchronize)]
            time.sleep(0.5)
            memory[0] = 1
            futures.append(executor.submit(unmap_and_write_marker))
            time.sleep(0.5)
        assert [future.result() for future in futures] == [None, None]
        os.fsync(data.fileno())
        assert os.fstat(data.fileno()).st_mtime_ns <= os.fstat(marker.fileno()).st_mtime_ns


@requires_guest
@pytest.mark.skipif(KERNEL_VERSION >= [6, 16], reason="munmap waits for its write-backs")
@pytest.mark.parametrize("mount_options", [("--async",)], ids="".join)
def test_marker_follows_the_stores_that_a_starved_thread_has_suspended(writer):
    def set_priority(priority, thread_id=0):
        os.sched_setaffinity(thread_id, [0])
        os.sched_setscheduler(thread_id, os.SCHED_FIFO, os.sched_param(priority))

    def store_and_synchronize():
        set_priority(1)
        other_memory[PAGE_SIZE] = 1
        os.fsync(data.fileno())

    def occupy_cpu():
        set_priority(2)
        writer.process.resume()
        deadline = time.monotonic() + 4
        while time.monotonic() < deadline:
            pass

    def store_and_write_marker():
        set_priority(3)
        memory[0] = 1
        mapping_stack.close()
        marker.write(b"done")

    allow_dirty_pages(writer)
    path = writer.path / "data"
    path.write_bytes(bytes(2 * PAGE_SIZE))
    with (
        open(path, "r+b") as data, open(writer.path / "marker", "wb", 0) as marker,
        map_without_descriptor(path, 2 * PAGE_SIZE) as other_memory,
        contextlib.ExitStack() as mapping_stack,
    ):
        memory = mapping_stack.enter_context(map_without_descriptor(path, PAGE_SIZE))
        assert memory[0] == other_memory[PAGE_SIZE] == 0
        for thread in writer.process.threads():
            set_priority(3, thread.id)
        with pause_processes([writer.process]):
            pids = [fork_call(store_and_synchronize)]
            wait_until_blocked_in(pids[0], "fuse_set_nowrite|fuse_sync_writes|fuse_fsync")
            pids.append(fork_call(store_and_write_marker))
            wait_until_blocked_in(pids[1], "request_wait_answer")
            assert wait_for_exit_code(fork_call(occupy_cpu)) == 0
        assert [wait_for_exit_code(pid) for pid in pids] == [0, 0]
        os.fsync(data.fileno())
        assert os.fstat(data.fileno()).st_mtime_ns <= os.fstat(marker.fileno()).st_mtime_ns


@pytest.mark.skipif(KERNEL_VERSION >= [6, 16], reason="no change waits for another file's lock")
@pytest.mark.parametrize("has_lease", [False, True])
def test_change_beside_a_blocked_write_to_a_mapped_file(cluster, writer, has_lease):
    """Under a lease, no probe can show that the holder of the lock has suspended no write-back."""
    path = writer.path / "data"
    path.write_bytes(bytes(PAGE_SIZE))
    (writer.path / "marker").write_bytes(b"old")
    with (
        map_source_file(cluster, b"data") as (mount, source), open(path, "r+b", 0) as data,
        open(writer.path / "marker", "r+b", 0) as marker,
    ):
        assert marker.read() == b"old"
        if has_lease:
            fcntl.fcntl(data, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        with pause_processes(mount.get_processes()):
            pid = fork_call(lambda: data.write(source))
            wait_until_blocked_in(pid, PAGE_FAULT_WAIT)
            result = LIBC.pwrite(marker.fileno(), b"new", ctypes.c_size_t(3), ctypes.c_long(0))
            expected = (-1, b"old") if has_lease else (3, b"new")
            assert (result, os.pread(marker.fileno(), 3, 0)) == expected
            if has_lease:
                with assert_errno(errno.EINTR):
                    (writer.path / "directory").mkdir()
        assert wait_for_exit_code(pid) == 0


@pytest.mark.parametrize("mount_options", [("--async",)], ids="".join)
def test_killed_write_keeps_the_stores_in_its_page(cluster, writer):
    def overwrite_repeatedly():
        while True:
            os.pwrite(file.fileno(), b"other bytes", 2000)

    names = [str(index) for index in range(30)]
    os.setpriority(os.PRIO_PROCESS, writer.process.pid, 19)  # So that requests wait in the queue.
    for name in names:
        with open(writer.path / name, "w+b", buffering=0) as file:
            file.write(bytes(PAGE_SIZE))
            pid = fork_call(overwrite_repeatedly)
            with mmap.mmap(file.fileno(), 0) as mapping:
                time.sleep(0.1)
                mapping[0] = 1
                os.kill(pid, signal.SIGKILL)
                for index in range(1, 100):
                    mapping[index] = 1
                    os.pread(file.fileno(), 1, 0)
                wait_for_exit_code(pid)
            os.fsync(file.fileno())
    assert {data[:100] for data in read_saved_files(cluster, *names)} == {b"\1" * 100}


@pytest.mark.parametrize("suffix, retries_eintr", [
    pytest.param(b"", False, id="short"),
    pytest.param(b"\0", False, id="zero"),
    pytest.param(LONG_SUFFIX, True, id="long-retry"),
    pytest.param(LONG_SUFFIX, False, id="long", marks=mark_known_issue(
        "a write-back of its first page makes an append of several requests fail with EINTR",
        failure="== [0, 0]"
    )),
])
def test_append_survives_a_write_back_before_the_mount_reads_it(
    cluster, writer, suffix, retries_eintr
):
    """The mount cannot tell a zero at the end of the page from one that the kernel has written."""

    def append_data(source):
        if retries_eintr:
            os.writev(log.fileno(), [source, suffix])
        elif not suffix:
            assert LIBC.write(log.fileno(), (ctypes.c_char * 4).from_buffer(source), 4) == 4
        else:
            buffers = (ctypes.c_char * 4).from_buffer(source), ctypes.create_string_buffer(suffix)
            vector = (ctypes.c_size_t * 4)(
                ctypes.addressof(buffers[0]), 4, ctypes.addressof(buffers[1]), len(suffix)
            )
            assert LIBC.writev(log.fileno(), vector, 2) == 4 + len(suffix)

    def store_and_unmap():
        mapping[:1] = b"H"  # Waits for the paused mount if the fault starts a write-back.
        mapping.close()

    with open(writer.path / "log", "a+b", buffering=0) as log:
        log.write(b"head")
        with mmap.mmap(log.fileno(), 0) as mapping:
            assert mapping[:] == b"head"
            with pause_writer_after_copy(cluster, writer, b"tail", append_data) as pid:
                unmap_pid = fork_call(store_and_unmap)
                time.sleep(1)
                writer.process.resume()  # The source must stay readable.
                assert [wait_for_exit_code(pid), wait_for_exit_code(unmap_pid)] == [0, 0]
        os.fsync(log.fileno())
    assert read_saved_files(cluster, "log") == [b"Headtail" + suffix]


def test_appends_survive_stores_to_earlier_records(cluster, writer):
    def mark_last_record():
        with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
            mapping[-1] = ord("C")

    path, record = writer.path / "log", b"x" * 37
    path.write_bytes(record)
    with open(path, "ab", buffering=0) as log, repeat_in_processes(mark_last_record, 1):
        for _ in range(scale_count(4000)):
            log.write(record)
    assert read_saved_files(cluster, "log")[0].count(0) == 0


def test_append_survives_a_write_back_if_the_kernel_reports_an_earlier_version(cluster):
    """Distributions report X.Y.0 for a kernel with the patches of later versions."""
    cluster.create_volume("files")
    cluster.command_prefix += ["setarch", "--uname-2.6"]
    with mount_volume(cluster, "files") as writer:
        test_append_survives_a_write_back_between_its_requests(cluster, writer, True, 1)


@pytest.mark.parametrize("is_cached, page_count", [(False, 1), (True, 1), (True, 256)])
def test_append_survives_a_write_back_between_its_requests(cluster, writer, is_cached, page_count):
    def store_byte(offset):
        with map_without_descriptor(path, PAGE_SIZE) as memory:
            memory[offset] = ord("S")

    path, head, tail = writer.path / "log", b"h" * 4000, b"t" * (page_count * PAGE_SIZE - 4000)
    path.write_bytes(head)  # The kernel does not cache a partly written page.
    assert not is_cached or path.read_bytes() == head
    with map_source_file(cluster, b"end") as (mount, source), open(path, "ab") as log:
        with pause_processes(mount.get_processes()):
            pids = [fork_call(lambda: os.writev(log.fileno(), [tail, source]))]
            wait_until_blocked_in(pids[0], PAGE_FAULT_WAIT)
            pids.append(fork_call(lambda: store_byte(0)))
            time.sleep(1)
        assert [wait_for_exit_code(pid) for pid in pids] == [0, 0]
        store_byte(1)
    [data] = read_saved_files(cluster, "log")
    assert data.count(0) == 0 and data == b"SS" + head[2:] + tail + b"end"


@pytest.mark.skipif(KERNEL_VERSION < [6, 17], reason="its write-backs zero nothing")
def test_append_survives_a_write_back_before_the_query_of_another_thread(cluster, writer):
    """Each write begins with that query, but getxattr() and a truncation need no lock for it."""
    path, head, tail = writer.path / "log", b"h" * 4000, b"t" * (PAGE_SIZE - 4000)
    path.write_bytes(head)
    with (
        map_source_file(cluster, b"end") as (mount, source), open(path, "a+b", 0) as log,
        mmap.mmap(log.fileno(), 0) as mapping,
    ):
        assert mapping[:] == head
        with pause_processes(mount.get_processes()):
            pid = fork_call(lambda: os.writev(log.fileno(), [tail, source]))
            wait_until_blocked_in(pid, PAGE_FAULT_WAIT)
            with map_without_descriptor(path, 1) as memory:
                memory[0] = ord("S")
            LIBC.getxattr(bytes(path), b"security.capability", None, ctypes.c_size_t(0))
        assert wait_for_exit_code(pid) == 0
    assert read_saved_files(cluster, "log") == [b"S" + head[1:] + tail + b"end"]


def wait_for_fault(pid):
    """Without the append guard the fault completes, and the exit waits for the inode's lock."""
    wait_until_blocked_in(pid, PAGE_FAULT_WAIT + "|request_wait_answer|fuse_flush|rwsem")


@pytest.mark.parametrize("access_mode", [os.O_WRONLY, os.O_RDWR])
def test_direct_write_survives_a_store_to_its_page(cluster, writer, access_mode):
    """The page is mapped after the kernel has dropped it, while it faults in the write's buffer."""
    path, data = writer.path / "file", b"w" * 512
    path.write_bytes(b"o" * PAGE_SIZE)
    with (
        map_source_file(cluster, data) as (mount, source), contextlib.ExitStack() as exit_stack,
        open(os.open(path, access_mode | os.O_DIRECT), "wb", 0) as file,
    ):
        with pause_processes(mount.get_processes()):
            pid = fork_call(lambda: file.write(source))
            wait_until_blocked_in(pid, PAGE_FAULT_WAIT)
            mapped_file = exit_stack.enter_context(open(path, "r+b"))
            exit_stack.enter_context(mmap.mmap(mapped_file.fileno(), 0))[-1] = ord("s")
        assert wait_for_exit_code(pid) == 0
    assert read_saved_files(cluster, "file") == [data.ljust(PAGE_SIZE - 1, b"o") + b"s"]


def test_direct_append_completes_beside_a_fault_on_its_first_page(cluster, writer):
    """The write ends by dropping that page, so its read must not wait for the write to end."""

    def store_byte():
        memory[0] = ord("S")

    path, head, tail = writer.path / "log", b"h" * 100, b"t" * PAGE_SIZE
    path.write_bytes(head)
    with (
        open(os.open(path, os.O_WRONLY | os.O_DIRECT), "wb", 0) as log,
        map_without_descriptor(path, len(head)) as memory,
    ):
        with cluster.pause_daemons(*cluster.get_replica_nodes("files")):
            pids = [fork_call(lambda: os.pwrite(log.fileno(), tail, len(head)))]
            wait_until_blocked_in(pids[0], "request_wait_answer")
            time.sleep(0.5)  # The request that waits for the daemons is then the write.
            pids.append(fork_call(store_byte))
            wait_for_fault(pids[1])
        with assert_duration_below(10, "the append"):  # A timeout of 12 s would end a deadlock.
            assert [wait_for_exit_code(pid) for pid in pids] == [0, 0]
    assert read_saved_files(cluster, "log") == [b"S" + head[1:] + tail]


@pytest.mark.parametrize("extend_file", [
    os.ftruncate, lambda descriptor, size: os.posix_fallocate(descriptor, 0, size)
], ids=["ftruncate", "fallocate"])
def test_extension_completes_beside_a_fault_on_the_page_of_a_truncated_append(
    cluster, writer, extend_file
):
    path = writer.path / "log"
    with open(path, "w+b", buffering=0) as log:
        for _ in range(2):
            log.write(b"x" * 1000)
        log.truncate(100)
        os.pread(log.fileno(), 1, 0)  # The mount stores no page that the kernel has once filled.
        with map_without_descriptor(path, 100) as memory:
            os.posix_fadvise(log.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            with cluster.pause_daemons(*cluster.get_replica_nodes("files")):
                pids = [fork_call(lambda: extend_file(log.fileno(), PAGE_SIZE))]
                wait_until_blocked_in(pids[0], "request_wait_answer")
                time.sleep(0.5)  # The request that waits for the daemons is then the extension.
                pids.append(fork_call(lambda: memory[0]))
                wait_for_fault(pids[1])
            with assert_duration_below(10, "the call"):  # A timeout of 12 s would end a deadlock.
                assert [wait_for_exit_code(pid) for pid in pids] == [0, 0]
    assert read_saved_files(cluster, "log") == [b"x" * 100 + bytes(PAGE_SIZE - 100)]
