"""The requests of one system call share a confirmation, and those of two calls never do."""

import errno
import os
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest

from harness.files import assert_errno, requires_root
from harness.guest import requires_native_speed
from harness.known_issues import mark_known_issue
from harness.monitor import Monitor
from harness.programs import run_command
from harness.trace_filter import hide_system_call_exits
from harness.waiting import wait_until

pytestmark = [
    requires_root,
    pytest.mark.skipif(
        "tracefs" not in Path("/proc/filesystems").read_text(), reason="the kernel has no tracing"
    ),
]

CALL_COUNT, DEPTH = 100, 40


def count_perf_events(mount):
    links = Path(f"/proc/{mount.process.pid}/fd").iterdir()
    return sum("perf_event" in os.path.realpath(link) for link in links)


def start_tracing(cluster, *mounts):
    """A mount counts system calls once it has waited 0.4 s for confirmations."""
    with ThreadPoolExecutor() as executor:
        with cluster.pause_daemons(*cluster.get_replica_nodes("files")[:2]):
            for mount in mounts:
                executor.submit(mount.path.stat)
            time.sleep(0.6)
    for mount in mounts:
        wait_until(lambda: mount.path.stat() and count_perf_events(mount) > 1, "it counted calls")


@requires_native_speed
@pytest.mark.parametrize("mount_name", ["writer", "reader"])
def test_path_takes_one_confirmation(cluster, writer, reader, mount_name):
    def count_reads():
        metrics = monitor.get_metrics()
        return sum(metrics[name] for name in metrics if name.startswith("ramvol_node_reads_total"))

    mount = {"writer": writer, "reader": reader}[mount_name]
    leaf = Path(*["d"] * DEPTH)
    monitor = Monitor(cluster)
    start_tracing(cluster, mount)
    # Unlike Path.mkdir, this does not walk the path for each level, which would be counted too.
    run_command("mkdir", "-p", leaf, cwd=writer.path)
    for _ in range(CALL_COUNT):
        (mount.path / leaf).stat()
    wait_until(lambda: count_reads() >= CALL_COUNT, "the nodes had reported the reads")
    time.sleep(1.5)  # The next report of each node.
    assert count_reads() < CALL_COUNT * DEPTH / 4


def check_consecutive_lookups(writer, reader):
    """The two calls send the same requests as one walk of parent/child would."""
    for _ in range(100):
        parent = os.open(reader.path / "parent", os.O_PATH)
        (writer.path / "parent/child").rmdir()
        with assert_errno(errno.ENOENT):
            os.open("child", os.O_PATH, dir_fd=parent)
        (writer.path / "parent/child").mkdir()
        os.close(os.open("child", os.O_PATH, dir_fd=parent))
        os.close(parent)


@mark_known_issue("a thread whose system calls a BPF program hides gets answers up to 100 ms old")
def test_next_call_is_confirmed_again_under_a_bpf_filter(cluster, writer, reader):
    (writer.path / "parent/child").mkdir(parents=True)
    start_tracing(cluster, reader)
    with hide_system_call_exits():
        check_consecutive_lookups(writer, reader)


def test_next_call_of_a_thread_is_confirmed_again(cluster, writer, reader):
    (writer.path / "parent/child").mkdir(parents=True)
    start_tracing(cluster, reader, writer)
    check_consecutive_lookups(writer, reader)

    daemons = cluster.pause_daemons(*cluster.get_replica_nodes("files")[:2])
    with ThreadPoolExecutor(1) as executor:
        parent = executor.submit(os.open, writer.path / "parent", os.O_PATH).result()
        with daemons:
            child = executor.submit(os.open, "child", os.O_PATH, dir_fd=parent)
            assert not wait([child], timeout=0.3).done, "answered without a majority"
    os.close(child.result())
    os.close(parent)
