"""A reader's calls during and after a fault: one deadline, no early SIGBUS, and no old size."""

import contextlib
import ctypes
import errno
import functools
import json
import mmap
import os
import resource
import signal
import struct
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.files import MIB, assert_errno, read_mapping, requires_root
from harness.forked_calls import fork_call, repeat_in_processes, wait_for_exit_code
from harness.front_ends import mount_volume
from harness.mappings import PAGE_FAULT_WAIT, wait_until_blocked_in
from harness.private_mounts import NOBODY, mount_privately, run_python_as_owner
from harness.processes import kill_processes, pause_processes, read_thread_files, wait_for_exit
from harness.system_calls import (
    AT_EMPTY_PATH, AT_STATX_DONT_SYNC, LIBC, check_result, close_on_exit
)
from harness.waiting import (
    FAILOVER_SECONDS, assert_duration_below, repeat_in_background, wait_until
)
from test_file_page_cache import map_file, send_file
from test_file_registration import LEASE_SECONDS, overwrite_file

PAGE_BYTES = 4096
STATX_SIZE, STATX_SIZE_OFFSET = 0x200, 40
REQUEST_WAIT = PAGE_FAULT_WAIT + "|request_wait_answer"

# Prints what the mapping has after its mount has been dead for longer than a lease.
UNREADABLE_MAPPING_SOURCE = """
import contextlib, mmap, os, signal, sys, time
descriptor = os.open(sys.argv[1] + "/file", os.O_RDONLY)
mapping = mmap.mmap(descriptor, 0, access=mmap.ACCESS_COPY)
os.mkdir(sys.argv[1] + ".mapped")
while os.fstat(descriptor).st_mode & 0o777:
    time.sleep(0.01)
assert mapping[:] == b"old"
os.kill({mount_pid}, signal.SIGKILL)
time.sleep(2)
with contextlib.suppress(OSError):
    os.write(1, mapping)
"""

# Runs until stdin is closed. The copy gives EFAULT where a load would raise SIGBUS.
REPEATED_MAPPING_SOURCE = """
import contextlib, mmap, os, select, sys, time
kept_file, copy = open(sys.argv[1], "rb"), os.memfd_create("copy")
while not select.select([0], [], [], 0)[0]:
    with contextlib.suppress(OSError), open(sys.argv[1], "rb") as file:
        with mmap.mmap(file.fileno(), 8192, access=mmap.ACCESS_COPY) as mapping:
            time.sleep(0.001)
            start_time, error_number = time.monotonic(), 0
            try:
                os.pwrite(copy, mapping, 0)
            except OSError as error:
                error_number = error.errno
            if (seconds := time.monotonic() - start_time) > 1 or error_number:
                print([round(seconds, 1), error_number])
"""


def read_kernel_size(file):
    """Return the size at which sendfile ends. This sends no request."""
    status = ctypes.create_string_buffer(256)
    flags = AT_EMPTY_PATH | AT_STATX_DONT_SYNC
    check_result(LIBC.statx(file.fileno(), b"", flags, STATX_SIZE, status))
    return struct.unpack_from("Q", status, STATX_SIZE_OFFSET)[0]


def start_blocked_call(function):
    pid = fork_call(function)
    wait_until_blocked_in(pid, REQUEST_WAIT)
    return pid


def start_load(mapping, offset, expected_byte):
    """A read of /proc/self/mem faults without a retry, so one failed request fails it."""

    def load_byte():
        address = ctypes.addressof(ctypes.c_char.from_buffer(mapping))
        memory = os.open("/proc/self/mem", os.O_RDONLY)
        assert os.pread(memory, 1, address + offset) == expected_byte

    return start_blocked_call(load_byte)


def evict_first_page(file, mapping):
    mapping.madvise(mmap.MADV_DONTNEED, 0, PAGE_BYTES)
    os.posix_fadvise(file.fileno(), 0, PAGE_BYTES, os.POSIX_FADV_DONTNEED)


@contextlib.contextmanager
def block_expiry_at_first_page(cluster, writer, reader):
    """Yield a mapping and the pid of a fault whose page blocks a notification, in an outage."""
    (writer.path / "file").write_bytes(b"a" * PAGE_BYTES + b"b")
    with (
        open(reader.path / "file", "rb") as file,
        map_file(file) as mapping,
        contextlib.ExitStack() as outage,
    ):
        mapping.madvise(mmap.MADV_RANDOM)
        read_mapping(mapping)
        with pause_processes(reader.get_processes()):
            outage.enter_context(cluster.pause_daemons(*cluster.get_replica_nodes("files")))
            evict_first_page(file, mapping)
            # The mount starts its expiry before it gets to the read behind these requests.
            query_pids = [start_blocked_call(lambda: os.fstatvfs(file.fileno())) for _ in range(4)]
            pid = start_load(mapping, 0, b"a")
            time.sleep(LEASE_SECONDS)
        wait_until(lambda: read_kernel_size(file) > len(mapping), "the expiry was complete")
        yield mapping, pid, outage
    for query_pid in query_pids:
        wait_for_exit_code(query_pid)


@pytest.mark.timed
def test_expiry_fails_no_read_that_blocks_it(cluster, writer, reader):
    with block_expiry_at_first_page(cluster, writer, reader) as (mapping, first_pid, outage):
        second_pid = start_load(mapping, PAGE_BYTES, b"b")  # It waits, so its page was dropped.
        outage.close()
        assert [wait_for_exit_code(pid) for pid in (first_pid, second_pid)] == [0, 0]


@pytest.mark.timed
def test_killed_reader_exits_while_a_read_blocks_its_expiry(cluster, writer, reader):
    with block_expiry_at_first_page(cluster, writer, reader) as (_, pid, _):
        processes = reader.get_processes()
        kill_processes([reader.process])
        wait_for_exit(processes)
        wait_until(lambda: len(read_thread_files(reader.process, "stat")) <= 1, "no thread waited")
        assert wait_for_exit_code(pid) == 1


@pytest.mark.long_fault
def test_fault_that_waits_for_a_commit_ends_within_10_s_of_an_outage(cluster, writer, reader):
    def load_until_failure():
        while True:
            with assert_duration_below(FAILOVER_SECONDS, "the fault"):
                try:
                    read_mapping(mapping)
                except OSError:
                    return
            time.sleep(0.01)

    (writer.path / "file").write_bytes(b"old")
    node_names = cluster.get_replica_nodes("files")
    with (
        mount_volume(cluster, "files", "--read-only", "--lease-reads") as holder,
        open(reader.path / "file", "rb") as file,
        map_file(file) as mapping,
    ):
        (holder.path / "file").read_bytes()
        read_mapping(mapping)
        with pause_processes(holder.get_processes()):  # The write then waits for its lease.
            writer_pid = fork_call(lambda: overwrite_file(writer.path / "file", b"new"))
            pid = fork_call(load_until_failure)
            time.sleep(0.8)
            with cluster.pause_daemons(*node_names):
                assert wait_for_exit_code(pid) == 0
        wait_for_exit_code(writer_pid)


@pytest.mark.long_fault
def test_reads_behind_other_updates_end_within_10_s_of_an_outage(cluster, writer, reader):
    """The reads are answered without a lease, so the update of each expired file needs a poll."""

    def read_file(file):
        with contextlib.suppress(OSError):
            assert os.pread(file.fileno(), 8, 0) == b"data"

    node_names = cluster.get_replica_nodes("files")
    with contextlib.ExitStack() as exit_stack:
        files = []
        for name in ("first", "second", "third"):
            (writer.path / name).write_bytes(b"data")
            files.append(exit_stack.enter_context(open(reader.path / name, "rb")))
        with pause_processes([reader.process]):
            wait_until(lambda: min(map(read_kernel_size, files)) > 4, "the sizes were raised")
        os.statvfs(reader.path)
        with contextlib.ExitStack() as reader_pause:
            with cluster.pause_daemons(*node_names):
                pids = [start_blocked_call(functools.partial(read_file, file)) for file in files]
                time.sleep(0.1)  # The mount sends the reads.
                reader_pause.enter_context(pause_processes([reader.process]))
            time.sleep(LEASE_SECONDS)
            exit_stack.enter_context(cluster.pause_daemons(*node_names))
        with assert_duration_below(FAILOVER_SECONDS, "the reads"):
            assert [wait_for_exit_code(pid) for pid in pids] == [0] * len(files)


@requires_root
@pytest.mark.long_fault
def test_faults_complete_beside_a_busy_and_distant_writer(start_cluster):
    cluster = start_cluster(3, "256MiB", uses_namespaces=True)
    cluster.create_volume("files")
    host = cluster.add_client_host(delay_seconds=0.045)
    with (
        mount_volume(cluster, "files", "--async") as writer,
        mount_volume(host, "files", "--read-only") as reader,
        open(writer.path / "file", "wb", buffering=0) as output,
    ):
        output.write(b"x" * 2 * PAGE_BYTES)
        os.fsync(output.fileno())

        def overwrite_first_page():
            os.pwrite(output.fileno(), os.urandom(8), 0)
            time.sleep(0.002)

        with open(reader.path / "file", "rb") as file, repeat_in_processes(overwrite_first_page, 1):
            for _ in range(5):
                with map_file(file) as mapping, assert_duration_below(FAILOVER_SECONDS, "a fault"):
                    assert read_mapping(mapping)[PAGE_BYTES:] == b"x" * PAGE_BYTES


@pytest.mark.long_fault
@pytest.mark.timed
def test_mappings_of_many_files_survive_the_revocation_of_their_lease(writer, reader):
    """Over 1,024 files need a lease on the whole volume, which two long pauses revoke."""

    def load_after_pauses():
        _, max_count = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (max_count, max_count))
        mappings = []
        for name in names:
            with open(reader.path / name, "rb") as file:
                mappings.append(map_file(file))
        for _ in range(3):
            assert all(read_mapping(mapping) == b"old" for mapping in mappings)
            with pause_processes([reader.process]):
                (writer.path / "log").write_bytes(b"waits for the lease")
        overwrite_file(writer.path / names[0], b"new")
        assert [read_mapping(mapping) for mapping in mappings] == [b"new"] + [b"old"] * 1099

    names = [str(index) for index in range(1100)]
    for name in names:
        (writer.path / name).write_bytes(b"old")
    assert wait_for_exit_code(fork_call(load_after_pauses)) == 0


@pytest.mark.parametrize("old_size", [2 * PAGE_BYTES, 2 * PAGE_BYTES + 1])
def test_resumed_reader_completes_no_read_before_it_corrects_the_size(writer, reader, old_size):
    """The waiting read also stops the watchdog's drop."""

    def copy_file():
        with open(os.devnull, "wb") as sink:
            os.sendfile(sink.fileno(), file.fileno(), 0, 1)
        assert send_file(file, offset=old_size) == b"new"

    (writer.path / "file").write_bytes(bytes(old_size))
    with open(reader.path / "file", "rb") as file, map_file(file) as mapping:
        read_mapping(mapping)
        with pause_processes([reader.process]):
            evict_first_page(file, mapping)
            pid = start_blocked_call(copy_file)
            overwrite_file(writer.path / "file", bytes(old_size) + b"new")
        assert wait_for_exit_code(pid) == 0


@pytest.mark.timed
def test_watchdog_raises_the_size_beside_a_waiting_fault(writer, reader):
    (writer.path / "file").write_bytes(b"a" * 2 * PAGE_BYTES)
    with open(reader.path / "file", "rb") as file, map_file(file) as mapping:
        read_mapping(mapping)
        with pause_processes([reader.process]):
            evict_first_page(file, mapping)
            pid = start_load(mapping, 0, b"a")
            overwrite_file(writer.path / "file", b"a" * 3 * PAGE_BYTES)
            kernel_size = read_kernel_size(file)
        assert wait_for_exit_code(pid) == 0
        assert kernel_size >= 3 * PAGE_BYTES


@pytest.mark.timed
def test_reader_that_is_stopped_with_its_watchdog_gives_no_old_answer(writer, reader):
    def check_end():
        assert send_file(file, offset=3) == b"new"

    (writer.path / "file").write_bytes(b"old")
    with open(reader.path / "file", "rb") as file, map_file(file) as mapping:
        assert read_mapping(mapping) == b"old"
        with pause_processes(reader.get_processes()):
            overwrite_file(writer.path / "file", b"OLDnew")
            pids = [start_blocked_call(check_end), start_load(mapping, 0, b"O")]
        assert [wait_for_exit_code(pid) for pid in pids] == [0, 0]


def test_killed_fstat_keeps_no_unlinked_file(cluster):
    """The kernel forgets the inode before the volume answers the request."""

    def get_status():
        descriptor = os.open(reader.path / "old", os.O_RDONLY)
        os.kill(os.getpid(), signal.SIGSTOP)
        os.fstat(descriptor)

    cluster.create_volume("files", size="16MiB")
    with (
        mount_volume(cluster, "files") as writer,
        mount_volume(cluster, "files", "--read-only") as reader,
    ):
        (writer.path / "old").write_bytes(bytes(10 * MIB))
        pid = fork_call(get_status)
        os.waitpid(pid, os.WUNTRACED)
        (writer.path / "old").rename(writer.path / "rotated")
        assert not (reader.path / "old").exists()
        with cluster.pause_daemons(*cluster.get_replica_nodes("files")):
            os.kill(pid, signal.SIGCONT)
            wait_until_blocked_in(pid, REQUEST_WAIT)
            time.sleep(0.1)  # The mount reads the request.
            os.kill(pid, signal.SIGKILL)
            wait_for_exit_code(pid)
            time.sleep(0.5)  # It releases the file.
        os.statvfs(reader.path)
        (writer.path / "rotated").unlink()
        (writer.path / "new").write_bytes(bytes(10 * MIB))


@pytest.mark.timed
def test_caller_that_is_killed_in_an_open_exits_during_an_outage(cluster, writer, reader):
    """The status of the file arrives just before the outage, in which its registration waits."""

    def open_file():
        os.open(f"/proc/self/fd/{descriptor}", os.O_RDONLY)

    (writer.path / "file").write_bytes(b"old")
    node_names = cluster.get_replica_nodes("files")
    with close_on_exit(os.open(reader.path / "file", os.O_PATH)) as descriptor:
        time.sleep(0.2)  # The mount no longer expects an open after that lookup.
        with contextlib.ExitStack() as outage:
            with contextlib.ExitStack() as reader_pause:
                with cluster.pause_daemons(*node_names):
                    pid = start_blocked_call(open_file)
                    time.sleep(0.1)  # The mount sends the confirmation.
                    reader_pause.enter_context(pause_processes([reader.process]))
                time.sleep(LEASE_SECONDS)
                outage.enter_context(cluster.pause_daemons(*node_names))
            time.sleep(0.3)
            with assert_duration_below(4, "the exit"):  # Half of the call's timeout.
                os.kill(pid, signal.SIGKILL)
                wait_for_exit_code(pid)
    overwrite_file(writer.path / "file", b"new")
    assert (reader.path / "file").read_bytes() == b"new"
    assert reader.stop() == 0


@pytest.mark.timed
def test_lseek_is_not_answered_just_before_its_size_is_raised(cluster, writer):
    """The call reads the kernel's size only after the reply, once its thread gets a CPU."""

    def seek_to_end():
        assert os.lseek(file.fileno(), 0, os.SEEK_END) == 4

    (writer.path / "file").write_bytes(b"data")
    node_names = cluster.get_replica_nodes("files")
    with (
        mount_volume(cluster, "files", "--read-only", "--lease-reads") as reader,
        open(reader.path / "file", "rb") as file,
    ):
        time.sleep(0.3)  # The mount gets its lease.
        seek_to_end()
        with cluster.pause_daemons(*node_names):
            time.sleep(0.85)
            pid = fork_call(seek_to_end)
            wait_until(lambda: read_kernel_size(file) > 4, "the size was raised")
            assert os.waitpid(pid, os.WNOHANG) == (0, 0)
        assert wait_for_exit_code(pid) == 0


@pytest.mark.long_fault
def test_lseek_behind_another_ends_within_10_s_of_an_outage(cluster, writer):
    """The first waits for a poll, and holds the lock of the inode meanwhile."""

    def seek_to_end():
        with assert_duration_below(FAILOVER_SECONDS, "lseek"), contextlib.suppress(OSError):
            os.lseek(file.fileno(), 0, os.SEEK_END)

    (writer.path / "file").write_bytes(b"data")
    node_names = cluster.get_replica_nodes("files")
    with (
        mount_volume(cluster, "files", "--read-only", "--lease-reads") as reader,
        open(reader.path / "file", "rb") as file,
    ):
        time.sleep(0.3)  # The mount gets its lease.
        with cluster.pause_daemons(*node_names):
            time.sleep(0.85)
            pids = [fork_call(seek_to_end) for _ in range(3)]
            assert [wait_for_exit_code(pid) for pid in pids] == [0] * len(pids)


def test_new_last_page_is_readable_right_after_a_truncation(writer, reader):
    with open(writer.path / "file", "wb", buffering=0) as output:
        output.write(b"x" * 32 * PAGE_BYTES)
        with open(reader.path / "file", "rb") as file, map_file(file) as mapping:
            for size in range(31 * PAGE_BYTES + 1, 0, -PAGE_BYTES):
                output.truncate(size)
                with memoryview(mapping)[size - 1:size + 1] as last_bytes:
                    assert read_mapping(last_bytes) == b"x\0"


def test_killed_reader_reports_no_old_end_of_file(writer, reader):
    (writer.path / "file").write_bytes(b"old")
    with open(reader.path / "file", "rb") as file:
        assert send_file(file) == b"old"
        processes = reader.get_processes()
        kill_processes([reader.process])
        overwrite_file(writer.path / "file", b"oldnew")
        wait_for_exit(processes)
        assert read_kernel_size(file) >= len(b"oldnew")
        for offset in (0, 3):
            with assert_errno(errno.ENOTCONN, errno.EIO):
                send_file(file, offset)


@requires_root
@pytest.mark.long_fault
@pytest.mark.timed
def test_size_never_falls_back_after_a_partition(start_cluster):
    def append_record():
        os.write(output.fileno(), b"x" * 1000)
        acknowledged_size.value += 1000
        time.sleep(0.001)

    def send_last_record(file):
        with open(os.devnull, "wb") as sink:
            offset = acknowledged_size.value - 1000
            assert os.sendfile(sink.fileno(), file.fileno(), offset, 8000) >= 1000
        time.sleep(0.0002)

    def check_sizes():
        for file in files:
            assert acknowledged_size.value <= read_kernel_size(file)
        time.sleep(0.0002)

    cluster = start_cluster(4, "256MiB", uses_namespaces=True)
    cluster.create_volume("files")
    [node_name] = set(cluster.hosts) - set(cluster.get_replica_nodes("files"))
    host = cluster.hosts[node_name]
    acknowledged_size = ctypes.c_int64.from_buffer(mmap.mmap(-1, 8))
    with contextlib.ExitStack() as exit_stack:
        writer = exit_stack.enter_context(mount_volume(cluster, "files"))
        output = exit_stack.enter_context(open(writer.path / "log", "ab", buffering=0))
        append_record()
        files = []
        for _ in range(8):
            reader = exit_stack.enter_context(mount_volume(host, "files", "--read-only"))
            files.append(exit_stack.enter_context(open(reader.path / "log", "rb")))
        senders = [functools.partial(send_last_record, file) for file in files]
        for function in [append_record, check_sizes, *senders]:
            exit_stack.enter_context(repeat_in_processes(function, 1))
        for _ in range(2):
            time.sleep(1)
            with cluster.drop_packets(cluster.get_links_across([node_name])):
                time.sleep(LEASE_SECONDS + 0.5)
        time.sleep(1.5)


@requires_root
def test_mapping_of_an_unreadable_file_ends_with_its_mount(cluster, writer):
    (writer.path / "file").write_bytes(b"old")
    with mount_privately(cluster, NOBODY, "--read-only") as reader, ThreadPoolExecutor(1) as pool:
        source = UNREADABLE_MAPPING_SOURCE.format(mount_pid=reader.process.pid)
        future = pool.submit(run_python_as_owner, reader, source)
        wait_until(reader.path.with_suffix(".mapped").exists, "the file was mapped")
        (writer.path / "file").chmod(0)
        assert future.result() == b""


@contextlib.contextmanager
def map_repeatedly(path, process_count):
    """Yield a list that gets (seconds, errno or 0) for each slow or failed fault.

    Threads would not do: a fault that waits also blocks the test's own calls of mmap.
    """
    command = [sys.executable, "-c", REPEATED_MAPPING_SOURCE, path]
    processes = [subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
                 for _ in range(process_count)]
    faults = []
    try:
        yield faults
    finally:
        for process in processes:
            faults += map(json.loads, process.communicate(timeout=60)[0].splitlines())


@pytest.mark.long_fault
def test_faults_beside_a_write_end_within_10_s_of_an_outage(start_cluster, is_full_size):
    if not is_full_size:
        pytest.skip("needs --full-size")
    cluster = start_cluster(5, "256MiB", uses_namespaces=True)
    cluster.create_volume("files")
    node_name = min(set(cluster.hosts) - set(cluster.get_replica_nodes("files")))
    with (
        mount_volume(cluster, "files") as writer,
        mount_volume(cluster.hosts[node_name], "files", "--read-only") as reader,
        open(writer.path / "file", "wb", buffering=0) as output,
    ):
        output.write(bytes(9000))
        with (
            repeat_in_background(lambda: os.pwrite(output.fileno(), b"new", 0), interval=0.005),
            map_repeatedly(reader.path / "file", 3) as faults,
        ):
            for delay in (0.2, 0.7, 1.2):  # Between the cuts from the leader and from all nodes.
                time.sleep(4)
                leader_link = (node_name, cluster.get_leader("files"))
                with cluster.drop_packets([leader_link]):
                    time.sleep(delay)
                    other_links = set(cluster.get_links_across([node_name])) - {leader_link}
                    with cluster.drop_packets(other_links):
                        time.sleep(20)
    assert [fault for fault in faults if fault[0] > FAILOVER_SECONDS] == []


@pytest.mark.long_fault
def test_faults_beside_an_expiry_survive_a_short_outage(cluster, writer, is_full_size):
    """Each `open` under the lease drops the pages, so some fault races with their expiry."""
    if not is_full_size:
        pytest.skip("needs --full-size")
    (writer.path / "file").write_bytes(bytes(9000))
    node_names = cluster.get_replica_nodes("files")
    with (
        mount_volume(cluster, "files", "--read-only", "--lease-reads") as reader,
        map_repeatedly(reader.path / "file", 6) as faults,
    ):
        for _ in range(30):
            time.sleep(0.6)
            with cluster.pause_daemons(*node_names):
                time.sleep(1.9)
    assert [fault for fault in faults if fault[1] != 0] == []
