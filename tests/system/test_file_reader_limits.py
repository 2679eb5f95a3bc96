"""Limits of a reader's lease, registration and watchdog. Each test is expected to fail."""

import contextlib
import fcntl
import mmap
import resource
import struct
import termios
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from harness.files import MIB, read_mapping
from harness.front_ends import mount_volume
from harness.known_issues import mark_known_issue, run_disabled_test
from harness.processes import kill_processes, pause_processes, wait_for_exit
from harness.waiting import FAILOVER_SECONDS, assert_duration_below, repeat_in_background
from test_file_page_cache import map_file, send_file
from test_file_reader_privileges import refuse_fanotify_groups
from test_file_reader_reads import hold_write_lease
from test_file_registration import overwrite_file
from test_file_unlinked_inodes import fill_volume


@pytest.fixture
def reader_without_fanotify(cluster, writer):
    with (
        ThreadPoolExecutor(1, initializer=refuse_fanotify_groups) as executor,
        contextlib.ExitStack() as exit_stack,
    ):
        mount = mount_volume(cluster, "files", "--read-only")
        yield executor.submit(exit_stack.enter_context, mount).result()


@mark_known_issue("without fanotify, sendfile on a paused reader uses the old size")
def test_sendfile_on_a_paused_mount_reaches_the_new_end(writer, reader_without_fanotify):
    (writer.path / "file").write_bytes(b"old")
    with (
        open(reader_without_fanotify.path / "file", "rb") as file,
        ThreadPoolExecutor(1) as executor,
    ):
        with pause_processes([reader_without_fanotify.process]):
            overwrite_file(writer.path / "file", b"oldnew")
            future = executor.submit(send_file, file, offset=3)
            wait([future], timeout=5)  # A correct call may block until the mount continues.
        assert future.result() == b"new"


@pytest.mark.long_fault
@mark_known_issue("FIONREAD on a partitioned reader gives the old size")
def test_fionread_during_a_partition_has_no_old_size(start_cluster):
    cluster = start_cluster(uses_namespaces=True)
    cluster.create_volume("files")
    reader_node = min(set(cluster.hosts) - set(cluster.get_replica_nodes("files")))
    with (
        mount_volume(cluster, "files") as writer,
        mount_volume(cluster.hosts[reader_node], "files", "--read-only") as reader,
    ):
        (writer.path / "file").write_bytes(b"old")
        with (
            open(reader.path / "file", "rb") as file,
            cluster.drop_packets(cluster.get_links_across([reader_node])),
        ):
            overwrite_file(writer.path / "file", b"oldnew")
            with contextlib.suppress(OSError):
                assert struct.unpack("i", fcntl.ioctl(file, termios.FIONREAD, bytes(4))) == (6,)


@mark_known_issue("a reader's watchdog omits the files beyond its RLIMIT_NOFILE")
def test_watchdog_drops_more_files_than_its_descriptor_limit(writer, reader):
    descriptor_limit = 8
    [watchdog] = reader.process.children()
    names = [f"file-{index}" for index in range(2 * descriptor_limit)]
    with contextlib.ExitStack() as exit_stack:
        for name in names:
            (writer.path / name).write_bytes(b"old")
            with open(reader.path / name, "rb") as file:
                mapping = exit_stack.enter_context(map_file(file))
            assert read_mapping(mapping) == b"old"
            if name == names[0]:  # Not earlier, because the watchdog sets its limit at its start.
                watchdog.rlimit(resource.RLIMIT_NOFILE, (descriptor_limit,) * 2)
        kill_processes([reader.process])
        overwrite_file(writer.path / names[-1], b"new")
        wait_for_exit([watchdog])
        with contextlib.suppress(OSError):
            assert read_mapping(mapping) == b"new"


@mark_known_issue("on a full volume, a replaced file gives ESTALE to a read-only token")
def test_replaced_file_stays_readable_with_a_read_only_token(cluster, writer):
    (writer.path / "file").write_bytes(b"old" * MIB)
    with (
        mount_volume(cluster.use_token("files", "--read-only"), "files", "--read-only") as reader,
        open(reader.path / "file", "rb") as file,
    ):
        (writer.path / "temporary").write_bytes(b"new")
        (writer.path / "temporary").rename(writer.path / "file")
        fill_volume(writer.path / "filler")
        assert file.read(3) == b"old"


@pytest.mark.long_fault
@mark_known_issue("each request of a large write waits for a reader that is paused repeatedly")
def test_large_write_beside_a_repeatedly_paused_reader_is_not_late(writer, reader):
    def pause_reader():
        with pause_processes([reader.process]):
            time.sleep(1)
        open(reader.path / "other", "rb").close()  # Renews the lease before the next pause.

    for name in ("file", "other"):
        (writer.path / name).write_bytes(b"old")
    with open(reader.path / "file", "rb"), ThreadPoolExecutor(1) as executor:
        with repeat_in_background(pause_reader, interval=0):
            future = executor.submit(overwrite_file, writer.path / "file", b"x" * 48 * MIB)
            is_late = bool(wait([future], timeout=FAILOVER_SECONDS).not_done)
        future.result()
    assert not is_late, f"the write took over {FAILOVER_SECONDS} s"


@pytest.mark.long_fault
@mark_known_issue("a write from non-resident pages to a reader's open file takes 1 s per MiB")
def test_large_write_from_non_resident_pages_is_not_late(writer, reader):
    (writer.path / "file").write_bytes(b"old")
    with (
        open(reader.path / "file", "rb"),
        mmap.mmap(-1, 16 * MIB, mmap.MAP_PRIVATE) as mapping,
        memoryview(mapping)[48:] as buffer,  # Unaligned, like the result of calloc.
        assert_duration_below(FAILOVER_SECONDS, "the write"),
    ):
        overwrite_file(writer.path / "file", buffer)


@mark_known_issue("on a reader, a fault in a mapping breaks the write lease of its file")
def test_mapping_keeps_a_write_lease(writer, reader_without_fanotify):
    (writer.path / "file").write_bytes(b"data")

    def read_mapped_file(descriptor):
        with open(descriptor, "rb", closefd=False) as file, map_file(file) as mapping:
            return read_mapping(mapping)

    with hold_write_lease(reader_without_fanotify.path / "file") as (descriptor, executor):
        future = executor.submit(read_mapped_file, descriptor)
        wait([future], timeout=2)
        lease_type = fcntl.fcntl(descriptor, fcntl.F_GETLEASE)
    assert (future.result(), lease_type) == (b"data", fcntl.F_WRLCK)


@mark_known_issue("a new leader whose clock has jumped ahead skips a reader's lease")
def test_new_leader_waits_for_a_lease_after_a_clock_jump():
    run_disabled_test("volume_test", "ReaderTableTest.DISABLED_NewLeaderWaitsAfterAClockJump")
