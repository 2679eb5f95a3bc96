"""A Ceph RBD image, replicated on three OSDs that store in RAM."""

import contextlib
import json
import os
import uuid

from suite.environment import create_directory, run_command, start_server, wait_until

OSD_COUNT = 3
MONITOR_ADDRESS = "v2:127.0.0.1:3300"
SILENT_SUBSYSTEMS = ("ms osd optracker objecter rados rbd auth monc asok throttle perfcounter "
                     "heartbeatmap finisher crush objclass").split()
# Authentication, checksums, logging and the client cache are off.
CONFIGURATION = """\
[global]
fsid = {cluster_id}
mon_host = {monitor_address}
public_addr = 127.0.0.1
cluster_addr = 127.0.0.1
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
"""


def start_ceph(stack: contextlib.ExitStack, size_mib: int) -> dict[str, str]:
    """Create the image rbd/volume. Return the environment that its clients need."""
    directory = create_directory(stack)
    cluster_id = uuid.uuid4()
    (directory / "ceph.conf").write_text(
        CONFIGURATION.format(cluster_id=cluster_id, directory=directory,
                             monitor_address=MONITOR_ADDRESS)
        + "".join(f"debug_{name} = 0/0\n" for name in SILENT_SUBSYSTEMS))
    # Debian's Ceph does not link tcmalloc.
    environment = {**os.environ, "CEPH_CONF": str(directory / "ceph.conf"),
                   "LD_PRELOAD": "libtcmalloc_minimal.so.4", "TCMALLOC_RELEASE_RATE": "0",
                   "TCMALLOC_MAX_TOTAL_THREAD_CACHE_BYTES": str(256 << 20)}

    def run_tool(*arguments: object) -> str:
        return run_command(*arguments, env=environment, cwd=directory)

    def start_daemon(program: str, name: object) -> None:
        process = start_server(stack, lambda: True, program, "-f", "-i", name, env=environment)
        stack.callback(process.kill)  # After SIGTERM, memstore would first save its contents.

    def count_running_osds() -> int:
        return int(json.loads(run_tool("ceph", "osd", "stat", "-f", "json"))["num_up_osds"])

    run_tool("monmaptool", "--create", "--fsid", cluster_id, "--addv", "a", f"[{MONITOR_ADDRESS}]",
             "monmap")
    run_tool("ceph-mon", "--mkfs", "-i", "a", "--monmap", "monmap")
    start_daemon("ceph-mon", "a")
    for index in range(OSD_COUNT):
        osd_id = uuid.uuid4()
        run_tool("ceph", "osd", "new", osd_id)
        (directory / f"osd{index}").mkdir()
        run_tool("ceph-osd", "-i", index, "--mkfs", "--osd-uuid", osd_id)
        start_daemon("ceph-osd", index)
    wait_until(lambda: count_running_osds() == OSD_COUNT, "the Ceph OSDs were up")
    run_tool("ceph", "osd", "pool", "create", "rbd", 64)
    run_tool("rbd", "pool", "init", "rbd")
    # Small objects spread concurrent writes over more placement group locks.
    run_tool("rbd", "create", "volume", "--size", f"{size_mib}M", "--object-size", "1M")
    return environment
