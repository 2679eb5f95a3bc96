"""Ceph, replicated on three OSDs that store in RAM: an RBD image, or CephFS through FUSE."""

import contextlib
import json
import os
import uuid

from suite.environment import Mount, create_directory, run_command, start_mount, wait_until
from suite.network import REPLICA_COUNT, Host, Network
from suite.storage import SharedFileSystem

MONITOR_PORT = 3300
SILENT_SUBSYSTEMS = ("ms osd optracker objecter rados rbd auth monc asok throttle perfcounter "
                     "heartbeatmap finisher crush objclass mds client").split()
# Authentication, checksums, logging and RBD's cache are off.
CONFIGURATION = """\
[global]
fsid = {cluster_id}
mon_host = {monitor_address}
ms_bind_msgr1 = false
ms_mon_client_mode = crc
ms_crc_data = false
auth_cluster_required = none
auth_service_required = none
auth_client_required = none
keyring = /dev/null
admin_socket =
log_file =
mon_cluster_log_file =
run_dir = {directory}
crash_dir = {directory}
mon_data = {directory}/monitor
osd_data = {directory}/osd$id
osd_objectstore = memstore
memstore_device_bytes = 8589934592
osd_pool_default_size = 3
osd_pool_default_min_size = 2
osd_pool_default_pg_autoscale_mode = off
osd_crush_chooseleaf_type = 0
osd_op_num_shards = 4
osd_op_num_threads_per_shard = 1
osd_enable_op_tracker = false
throttler_perf_counter = false
rbd_cache = false
rbd_default_features = 1
mds_data = {directory}
fuse_default_permissions = true
"""


class Ceph(SharedFileSystem):
    """The first server's host also runs the monitor and the metadata server."""

    def __init__(self, stack: contextlib.ExitStack, network: Network) -> None:
        super().__init__()
        self._stack = stack
        self._directory = directory = create_directory(stack)
        self._leader = network.get_servers()[0]
        address = f"v2:{self._leader.address}:{MONITOR_PORT}"
        (directory / "ceph.conf").write_text(
            CONFIGURATION.format(cluster_id=network.derive_id(), directory=directory,
                                 monitor_address=address)
            + "".join(f"debug_{name} = 0/0\n" for name in SILENT_SUBSYSTEMS))
        # What the clients need too. Debian's Ceph does not link tcmalloc.
        self.environment = {**os.environ, "CEPH_CONF": str(directory / "ceph.conf"),
                            "LD_PRELOAD": "libtcmalloc_minimal.so.4", "TCMALLOC_RELEASE_RATE": "0",
                            "TCMALLOC_MAX_TOTAL_THREAD_CACHE_BYTES": str(256 << 20)}
        if self._leader.cpus:
            self._run_tool("monmaptool", "--create", "--fsid", network.derive_id(), "--addv", "a",
                           f"[{address}]", "monmap")
            self._run_tool("ceph-mon", "--mkfs", "-i", "a", "--monmap", "monmap")
            self._start_daemon(self._leader, "ceph-mon", "a")
        self._leader.wait_for_port(MONITOR_PORT)
        for host in network.get_local_servers():
            osd_id = uuid.uuid4()
            self._run_tool("ceph", "osd", "new", osd_id, host.index)
            (directory / f"osd{host.index}").mkdir()
            self._run_tool("ceph-osd", "-i", host.index, "--mkfs", "--osd-uuid", osd_id)
            self._start_daemon(host, "ceph-osd", host.index)
        wait_until(lambda: self._count_running_osds() == REPLICA_COUNT, "the Ceph OSDs were up")

    def create_image(self, size_mib: int) -> None:
        """Create the image rbd/volume."""
        self._run_tool("ceph", "osd", "pool", "create", "rbd", 64)
        self._run_tool("rbd", "pool", "init", "rbd")
        # Small objects spread concurrent writes over more placement group locks.
        self._run_tool("rbd", "create", "volume", "--size", f"{size_mib}M", "--object-size", "1M")

    def create_file_system(self) -> "Ceph":
        if self._leader.cpus:
            for pool in ("metadata", "data"):
                self._run_tool("ceph", "osd", "pool", "create", pool, 32)
            self._run_tool("ceph", "fs", "new", "files", "metadata", "data")
            self._start_daemon(self._leader, "ceph-mds", "a")
        wait_until(lambda: "up:active" in self._run_tool("ceph", "mds", "stat"),
                   "the Ceph metadata server was active")
        return self

    def mount(self, stack: contextlib.ExitStack, options: list[str]) -> Mount:
        return start_mount(stack, "ceph-fuse", "-f", *(f"--{option}" for option in options),
                           env=self.environment)

    def _run_tool(self, *arguments: object) -> str:
        return run_command(*arguments, env=self.environment, cwd=self._directory)

    def _start_daemon(self, host: Host, program: str, name: object) -> None:
        process = self._start_server(self._stack, host, None, program, "-f", "-i", name,
                                     "--public-addr", host.address, "--cluster-addr", host.address,
                                     env=self.environment)
        self._stack.callback(process.kill)  # After SIGTERM, memstore would first save its contents.

    def _count_running_osds(self) -> int:
        return int(json.loads(self._run_tool("ceph", "osd", "stat", "-f", "json"))["num_up_osds"])
