"""Two system calls never share a confirmation."""

import errno
import os
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest

from harness.files import assert_errno, requires_root
from harness.trace_filter import hide_system_call_exits

pytestmark = [
    requires_root,
    pytest.mark.skipif(
        "tracefs" not in Path("/proc/filesystems").read_text(), reason="the kernel has no tracing"
    ),
]


def delay_confirmations(cluster, *mounts):
    """Release 0.2.0 starts to share confirmations once it has waited 0.4 s for them."""
    with ThreadPoolExecutor() as executor:
        with cluster.pause_daemons(*cluster.get_replica_nodes("files")[:2]):
            for mount in mounts:
                executor.submit(mount.path.stat)
            time.sleep(0.6)
    for mount in mounts * 10:
        mount.path.stat()
        time.sleep(0.02)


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


def test_next_call_is_confirmed_again_under_a_bpf_filter(cluster, writer, reader):
    (writer.path / "parent/child").mkdir(parents=True)
    delay_confirmations(cluster, reader)
    with hide_system_call_exits():
        check_consecutive_lookups(writer, reader)


def test_next_call_of_a_thread_is_confirmed_again(cluster, writer, reader):
    (writer.path / "parent/child").mkdir(parents=True)
    delay_confirmations(cluster, reader, writer)
    check_consecutive_lookups(writer, reader)

    daemons = cluster.pause_daemons(*cluster.get_replica_nodes("files")[:2])
    with ThreadPoolExecutor(1) as executor:
        parent = executor.submit(os.open, writer.path / "parent", os.O_PATH).result()
        with daemons:
            child = executor.submit(os.open, "child", os.O_PATH, dir_fd=parent)
            assert not wait([child], timeout=0.3).done, "answered without a majority"
    os.close(child.result())
    os.close(parent)
