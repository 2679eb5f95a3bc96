"""What a reader still answers wrongly. Each test is expected to fail."""

import contextlib
import json
import mmap
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from harness.files import MIB, read_mapping, requires_root
from harness.front_ends import mount_volume
from harness.guest import scale_count
from harness.known_issues import mark_known_issue
from harness.private_mounts import NOBODY, mount_privately, run_python_as_owner
from harness.processes import kill_processes, pause_processes
from harness.waiting import FAILOVER_SECONDS, repeat_in_background, wait_until
from test_file_page_cache import send_file
from test_file_reader_reads import TORN_READ_SOURCE, overwrite_repeatedly
from test_file_registration import overwrite_file

MADV_POPULATE_READ = 22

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


@pytest.mark.long_fault
@mark_known_issue("a mapping keeps its old data if the reader's watchdog is killed with it")
def test_mapping_of_a_killed_reader_has_no_old_data(writer, reader):
    (writer.path / "file").write_bytes(b"old")
    with (
        open(reader.path / "file", "rb") as file,
        mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY) as mapping,
    ):
        assert read_mapping(mapping) == b"old"
        reader.process.suspend()  # Otherwise it would drop the pages itself.
        kill_processes(reader.process.children())
        kill_processes([reader.process])
        with open(writer.path / "file", "r+b") as output:
            output.write(b"new")
        time.sleep(FAILOVER_SECONDS)
        with contextlib.suppress(OSError):
            assert read_mapping(mapping) == b"new"


@requires_root
@mark_known_issue("without root, a watchdog cannot drop the pages of a file that it may not read")
def test_mapping_of_an_unreadable_file_ends_with_its_mount(cluster, writer):
    (writer.path / "file").write_bytes(b"old")
    with mount_privately(cluster, NOBODY, "--read-only") as reader, ThreadPoolExecutor(1) as pool:
        source = UNREADABLE_MAPPING_SOURCE.format(mount_pid=reader.process.pid)
        future = pool.submit(run_python_as_owner, reader, source)
        wait_until(reader.path.with_suffix(".mapped").exists, "the file was mapped")
        (writer.path / "file").chmod(0)
        assert future.result() == b""


@mark_known_issue("until a write is acknowledged, sendfile can use an older size than a read has")
def test_size_is_not_older_than_a_read_on_another_mount(cluster, writer, reader):
    (writer.path / "file").write_bytes(b"old")
    with (
        mount_volume(cluster, "files", "--read-only") as other_reader,
        open(reader.path / "file", "rb") as file,
        ThreadPoolExecutor(2) as executor,
    ):
        with pause_processes(reader.get_processes()):
            executor.submit(overwrite_file, writer.path / "file", b"oldnew")
            wait_until(lambda: (other_reader.path / "file").read_bytes() == b"oldnew",
                       "the write was stored")
            future = executor.submit(send_file, file, offset=3)
            wait([future], timeout=0.2)  # A correct call may block until the mount continues.
        assert future.result() == b"new"


@mark_known_issue("getcwd on a paused reader gives the old path")
def test_getcwd_on_a_paused_reader_has_no_old_path(writer, reader):
    (writer.path / "old").mkdir()
    with contextlib.chdir(reader.path / "old"), pause_processes([reader.process]):
        (writer.path / "old").rename(writer.path / "new")
        assert os.path.basename(os.getcwd()) == "new"


@mark_known_issue("getcwd in a removed directory can briefly give a private name")
def test_getcwd_in_a_removed_directory_has_no_private_name(writer, reader):
    for _ in range(scale_count(30)):
        (writer.path / "old").mkdir()
        (writer.path / "old/file").touch()
        with (
            open(reader.path / "old/file"),
            contextlib.chdir(reader.path / "old"),
            subprocess.Popen("mv old new; rm -r new", shell=True, cwd=writer.path) as removal,
        ):
            while removal.poll() is None:
                with contextlib.suppress(FileNotFoundError):
                    assert os.path.basename(os.getcwd()) in ("old", "new")


@requires_root
@mark_known_issue("a read of over 256 pages can mix two writes if its caller is untraceable")
def test_split_read_of_an_untraceable_caller_sees_one_write(cluster, writer):
    source = "import ctypes; ctypes.CDLL(None).prctl(4, 0, 0, 0, 0)"  # PR_SET_DUMPABLE
    source += TORN_READ_SOURCE.format(sizes="[100] * 1024", read_count=scale_count(100))
    with (
        overwrite_repeatedly(writer.path / "file"),
        mount_privately(cluster, NOBODY, "--read-only") as reader,
    ):
        assert int(run_python_as_owner(reader, source)) == 0


@mark_known_issue("a reader needs longer than its lease to drop hundreds of GB of mappings")
def test_many_mappings_see_an_acknowledged_write(cluster, is_full_size):
    if not is_full_size:
        pytest.skip("needs --full-size")
    cluster.create_volume("files", size="300MiB")
    with (
        mount_volume(cluster, "files") as writer,
        mount_volume(cluster, "files", "--read-only") as reader,
        open(writer.path / "file", "wb", buffering=0) as output,
        open(reader.path / "file", "rb") as file,
        contextlib.ExitStack() as exit_stack,
    ):
        output.truncate(256 * MIB)
        mappings = [mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE, mmap.PROT_READ)
                    for _ in range(2000)]
        for mapping in mappings:  # Only now, because each mmap drops the pages.
            exit_stack.enter_context(mapping).madvise(MADV_POPULATE_READ)
        os.pwrite(output.fileno(), b"x", 256 * MIB - 1)
        assert mapping[-1:] == b"x"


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
@mark_known_issue("a read waits for the commit of a write, and its retry for a second timeout")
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
@mark_known_issue("an expiry of the pages fails a read that blocks it, and then the kernel's retry")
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
