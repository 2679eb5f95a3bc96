"""Limits of a reader's lease, registration and watchdog. Each test is expected to fail."""

import contextlib
import fcntl
import os
import struct
import termios
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from harness.files import MIB, read_mapping, requires_root
from harness.front_ends import mount_volume
from harness.known_issues import GOOGLETEST_FAILURE, mark_known_issue, run_disabled_test
from harness.private_mounts import NOBODY, mount_privately, run_python_as_owner
from harness.processes import kill_processes, pause_processes
from harness.system_calls import LIBC, check_result
from harness.waiting import FAILOVER_SECONDS, assert_duration_below, repeat_in_background
from test_file_page_cache import map_file, send_file
from test_file_reader_reads import hold_write_lease
from test_file_registration import overwrite_file
from test_file_syncfs_and_unmount import PTRACE_DETACH, PTRACE_INTERRUPT, PTRACE_SEIZE


@contextlib.contextmanager
def stop_with_ptrace(process):
    """Like a frozen cgroup, and unlike SIGSTOP, this stop is not ended by SIGCONT."""
    assert process.num_threads() == 1
    check_result(LIBC.ptrace(PTRACE_SEIZE, process.pid, None, None))
    check_result(LIBC.ptrace(PTRACE_INTERRUPT, process.pid, None, None))
    os.waitpid(process.pid, 0)
    try:
        yield
    finally:
        check_result(LIBC.ptrace(PTRACE_DETACH, process.pid, None, None))


@mark_known_issue("sendfile on a paused reader uses the old size if its watchdog cannot act",
                  failure="assert b'' == b'new'")
@pytest.mark.parametrize("fault", ["kill", pytest.param("stop", marks=requires_root)])
def test_sendfile_without_a_watchdog_reaches_the_new_end(writer, reader, fault):
    (writer.path / "file").write_bytes(b"old")
    with open(reader.path / "file", "rb") as file, ThreadPoolExecutor(1) as executor:
        with pause_processes([reader.process]), contextlib.ExitStack() as exit_stack:
            if fault == "kill":
                kill_processes(reader.process.children())
            else:
                for watchdog in reader.process.children():
                    exit_stack.enter_context(stop_with_ptrace(watchdog))
            overwrite_file(writer.path / "file", b"oldnew")
            future = executor.submit(send_file, file, offset=3)
            wait([future], timeout=1)  # A correct call may block until the mount continues.
        assert future.result() == b"new"


@pytest.mark.long_fault
@mark_known_issue("FIONREAD on a partitioned reader gives the old size", failure="== (6,)")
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


@pytest.mark.long_fault
@mark_known_issue("each request of a large write waits for a reader that is paused repeatedly",
                  failure="assert not is_late")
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


@requires_root
@pytest.mark.long_fault
@mark_known_issue("an untraceable write from non-resident pages waits for readers at each page",
                  failure="the write took")
def test_untraceable_write_from_non_resident_pages_is_not_late(cluster):
    source = (
        "import ctypes, sys; ctypes.CDLL(None).prctl(4, 0, 0, 0, 0)\n"  # PR_SET_DUMPABLE
        "open(sys.argv[1] + '/file', 'wb', buffering=0).write(bytes({}))"
    )
    cluster.create_volume("files")
    with mount_privately(cluster, NOBODY) as writer:
        run_python_as_owner(writer, source.format(1))
        with (
            mount_volume(cluster, "files", "--read-only") as reader,
            open(reader.path / "file", "rb"),
            assert_duration_below(FAILOVER_SECONDS, "the write"),
        ):
            run_python_as_owner(writer, source.format(48 * MIB))


@mark_known_issue("on a reader, a fault in a mapping breaks the write lease of its file",
                  failure="lease_type) ==")
def test_mapping_keeps_a_write_lease(writer, reader):
    (writer.path / "file").write_bytes(b"data")

    def read_mapped_file(descriptor):
        with open(descriptor, "rb", closefd=False) as file, map_file(file) as mapping:
            return read_mapping(mapping)

    with hold_write_lease(reader.path / "file") as (descriptor, executor):
        future = executor.submit(read_mapped_file, descriptor)
        wait([future], timeout=2)
        lease_type = fcntl.fcntl(descriptor, fcntl.F_GETLEASE)
    assert (future.result(), lease_type) == (b"data", fcntl.F_WRLCK)


@mark_known_issue("a token client that renews its lease but reports no write delays every write",
                  failure=GOOGLETEST_FAILURE)
def test_token_client_cannot_delay_every_write():
    run_disabled_test("volume_test", "SessionTableTest.DISABLED_TokenClientDelaysOnlyOneWrite")
