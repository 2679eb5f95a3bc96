"""The node cache with real daemons and mounts. Each node has its own network namespace."""

import ctypes
import errno
import os
import re
import sys
import time
from pathlib import Path

import pytest

from harness.files import assert_errno
from harness.front_ends import mount_volume
from harness.monitor import Monitor
from harness.programs import run_command
from harness.waiting import wait_until

MIB = 1 << 20
SYS_PROCESS_MADVISE, MADV_PAGEOUT = 440, 21
FETCH_SCRIPT = """import http.client, sys
connection = http.client.HTTPConnection("127.0.0.1", int(sys.argv[1]))
connection.request("GET", "/metrics")
print(connection.getresponse().read().decode())"""


class SealedTree:
    """Five nodes and the sealed volume "tree". `node_name` has no replica of it."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.files = {f"large-{index}": os.urandom(3 * MIB + index) for index in range(4)}
        self.files |= {f"small-{index}": os.urandom(1 + 331 * index) for index in range(100)}
        self.total_bytes = sum(map(len, self.files.values()))
        cluster.create_volume("tree", size="64MiB")
        with mount_volume(cluster, "tree", "--async") as writer:
            for name, data in self.files.items():
                (writer.path / name).write_bytes(data)
        cluster.run("volume", "seal", "tree")
        self.node_name = min(set(cluster.hosts) - set(cluster.get_replica_nodes("tree")))
        self.host = cluster.hosts[self.node_name]
        self._monitor = Monitor(cluster)

    def assert_files(self, directory, names):
        for name in names:
            assert (directory / name).read_bytes() == self.files[name], name

    def read_through_new_mount(self, host=None, volume_name="tree"):
        with mount_volume(host or self.host, volume_name, "--read-only") as reader:
            self.assert_files(reader.path, self.files)

    def wait_for_metric(self, name, min_value, label=""):
        """Return a metric of the node's cache, once it is at least `min_value`."""
        series = f'ramvol_node_cache_{name}{{node="{self.node_name}"{label and ","}{label}}}'

        def find_value():
            text = run_command(*self.cluster.command_prefix, sys.executable, "-c", FETCH_SCRIPT,
                               self._monitor.port).stdout.decode()
            match = re.search(rf"^{re.escape(series)} (\S+)$", text, re.MULTILINE)
            return match and float(match[1]) >= min_value and match

        return float(wait_until(find_value, f"{series} was at least {min_value}")[1])

    def wait_for_client_bytes(self, min_bytes):
        self.wait_for_metric("sent_bytes_total", min_bytes, 'destination="client"')


@pytest.fixture
def tree(start_cluster):
    return SealedTree(start_cluster(5, "256MiB", uses_namespaces=True))


def reclaim_freeable_pages(pid):
    """Have the kernel reclaim the mappings with MADV_FREE pages, as under memory pressure."""
    libc = ctypes.CDLL(None, use_errno=True)
    process_descriptor = os.pidfd_open(pid)
    mappings = re.findall(r"^(\w+)-(\w+) .*?^LazyFree: +(\d+) kB",
                          Path(f"/proc/{pid}/smaps").read_text(), re.MULTILINE | re.DOTALL)
    for start, end, lazy_free_kib in mappings:
        if int(lazy_free_kib) > 0:
            vector = (ctypes.c_size_t * 2)(int(start, 16), int(end, 16) - int(start, 16))
            assert libc.syscall(SYS_PROCESS_MADVISE, process_descriptor, vector, 1, MADV_PAGEOUT,
                                0) > 0, os.strerror(ctypes.get_errno())
    os.close(process_descriptor)


def test_later_mounts_and_clones_of_a_machine_read_from_its_node(tree):
    tree.cluster.run("volume", "clone", "tree", "clone")

    tree.read_through_new_mount()
    tree.read_through_new_mount(tree.host.use_token("tree", "--read-only"))
    tree.read_through_new_mount(tree.host.use_token("clone", "--read-only"), "clone")

    tree.wait_for_client_bytes(3 * tree.total_bytes)
    received_bytes = sum(tree.wait_for_metric("received_bytes_total", 0, f'source="{source}"')
                         for source in ("owner", "replica"))
    assert tree.total_bytes <= received_bytes < 1.2 * tree.total_bytes
    assert tree.wait_for_metric("hits_total", 0) >= 2 * len(tree.files)


def test_mount_reads_on_while_its_daemon_is_paused_or_killed(tree):
    names = list(tree.files)
    with mount_volume(tree.host, "tree", "--read-only") as reader:
        tree.assert_files(reader.path, names[:1])
        tree.wait_for_client_bytes(3 * MIB)
        tree.cluster.kill_daemons(tree.node_name)
        tree.assert_files(reader.path, names[1:2])
        with tree.cluster.pause_daemons(tree.node_name):
            tree.assert_files(reader.path, names[2:])


def test_pages_that_the_kernel_has_reclaimed_are_fetched_again(tree):
    tree.read_through_new_mount()

    reclaim_freeable_pages(tree.cluster.get_daemon(tree.node_name).pid)

    tree.read_through_new_mount()
    tree.wait_for_metric("lost_chunks_total", 1)


def test_cache_that_is_smaller_than_the_volume_evicts(start_cluster):
    tree = SealedTree(start_cluster(5, "256MiB", "--node-cache-size=4MiB", uses_namespaces=True))

    tree.read_through_new_mount()

    tree.wait_for_metric("evicted_bytes_total", 1)
    assert tree.wait_for_metric("bytes", 0) <= 4 * MIB


def test_revoked_token_reads_nothing_that_its_node_has_cached(tree):
    tree.read_through_new_mount()
    holder, token_id = tree.host.issue_token("tree", "--read-only")
    with mount_volume(holder, "tree", "--read-only") as reader:
        tree.assert_files(reader.path, ["large-0"])
        tree.wait_for_client_bytes(tree.total_bytes + 3 * MIB)

        tree.cluster.run("token", "revoke", token_id)

        with assert_errno(errno.EACCES, errno.EIO):
            (reader.path / "large-2").read_bytes()


def count_tcp_connections(host, front_end):
    """psutil lists only the sockets of its own network namespace."""
    pids = [process.pid for process in front_end.get_processes()]
    sockets = run_command(*host.command_prefix, "ss", "-Htnp").stdout.decode()
    return sum(sockets.count(f"pid={pid},") for pid in pids)


@pytest.mark.long_fault
def test_idle_reader_keeps_a_short_ttl_through_its_node_and_through_a_pause_of_it(tree):
    with mount_volume(tree.host, "tree", "--read-only") as reader:
        wait_until(lambda: count_tcp_connections(tree.host, reader) == 0,
                   "the reader had no TCP connection")
        tree.cluster.run("volume", "update", "tree", "--ttl", "1s")
        time.sleep(12)  # Exceeds an attachment and the ttl.

        with tree.cluster.pause_daemons(tree.node_name):
            wait_until(lambda: count_tcp_connections(tree.host, reader) > 0,
                       "the reader renewed by itself")
            time.sleep(12)

        tree.assert_files(reader.path, ["large-0"])
        assert tree.cluster.get_volume_info("tree")["sealed"]


@pytest.mark.timed
def test_later_reader_of_a_machine_opens_no_connection_to_a_replica(tree):
    with mount_volume(tree.host, "tree", "--read-only") as first_reader:
        tree.assert_files(first_reader.path, ["small-1"])
        with mount_volume(tree.host, "tree", "--read-only") as second_reader:
            tree.assert_files(second_reader.path, ["small-2"])
            assert count_tcp_connections(tree.host, second_reader) == 0
