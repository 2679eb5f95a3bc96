"""The requests of one path walk on a reader share a confirmation, and no later call does."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.files import requires_root
from harness.front_ends import mount_volume
from harness.monitor import Monitor
from harness.processes import pause_processes
from harness.system_calls import close_on_exit
from harness.waiting import wait_until

pytestmark = requires_root  # The mount must be allowed to trace the test.


@pytest.fixture
def mount_options():
    return ("--lease-reads",)  # The writer then reads nothing from the volume.


def delay_confirmations(cluster, writer, reader):
    """The mount inspects its callers only while its last confirmations were slow."""
    daemons = list(map(cluster.get_daemon, cluster.get_replica_nodes("files")))
    with ThreadPoolExecutor(1) as executor:
        for _ in range(12):
            os.utime(writer.path)
            with pause_processes(daemons):
                future = executor.submit(os.access, reader.path, os.R_OK)
                time.sleep(0.005)
            assert future.result()


def test_stat_of_a_deep_path_needs_one_confirmation(cluster, writer, reader):
    def count_reads():
        metrics = monitor.get_metrics()
        return sum(metrics[name] for name in metrics if name.startswith("ramvol_node_reads_total"))

    depth, call_count = 100, 5
    path = "d/" * depth
    (writer.path / path).mkdir(parents=True)
    monitor = Monitor(cluster)
    (reader.path / path).stat()
    delay_confirmations(cluster, writer, reader)
    time.sleep(1.5)  # The nodes report their counters with their heartbeats.
    start_count = count_reads()
    for _ in range(call_count):
        (reader.path / path).stat()
    wait_until(lambda: count_reads() >= start_count + call_count, "the reads were reported")
    time.sleep(1.5)
    assert count_reads() - start_count < depth


@pytest.mark.parametrize("options", [(), ("--lease-reads",)], ids="".join)
def test_repeated_call_sees_each_change_to_its_path(cluster, writer, options):
    def read_name(path):
        try:
            with close_on_exit(os.open(path, os.O_RDONLY, dir_fd=root)) as descriptor:
                return os.read(descriptor, 10)
        except FileNotFoundError:
            return None

    directory = writer.path / "a"
    (directory / "a").mkdir(parents=True)
    with (
        mount_volume(cluster, "files", "--read-only", *options) as reader,
        close_on_exit(os.open(reader.path, os.O_PATH)) as root,
    ):
        for index, path in enumerate([b"a/a/a", b"./a/./a/a", bytes(reader.path / "a/a/a")]):
            delay_confirmations(cluster, writer, reader)
            for contents in (b"one", b"two"):
                assert read_name(path) is None
                (directory / "a" / "a").write_bytes(contents)
                assert read_name(path) == contents
                (directory / "a" / "a").chmod(0o600 + index)
                assert os.stat(path, dir_fd=root).st_mode & 0o777 == 0o600 + index
                (directory / "a").rename(directory / f"{index}-{contents.decode()}")
                (directory / "a").mkdir()


def test_status_of_a_descriptor_does_not_continue_the_walk_of_its_open(cluster, writer, reader):
    """An open with O_PATH ends before the request for its file."""
    (writer.path / "file").write_bytes(b"old")
    delay_confirmations(cluster, writer, reader)
    with close_on_exit(os.open(reader.path / "file", os.O_PATH)) as descriptor:
        (writer.path / "file").chmod(0o604)
        assert os.fstat(descriptor).st_mode & 0o777 == 0o604
