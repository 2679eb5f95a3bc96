"""An export and a user of the kernel's NBD client in one memory cgroup."""

import subprocess
import sys
from pathlib import Path

import pytest

from harness.guest import requires_guest
from harness.known_issues import mark_known_issue
from harness.programs import run_command
from harness.stored_data import MIB
from harness.waiting import wait_until
from test_guest_memory_cgroup import cluster, limited_cluster  # noqa: F401

pytestmark = requires_guest

DEVICE_MIB = 160
CLIENT_SOURCE = f"""
import fcntl, os, socket, struct, sys
NBD_SET_SOCK, NBD_SET_SIZE, NBD_DO_IT = 0xAB00, 0xAB02, 0xAB03
FIXED_NEWSTYLE, NO_ZEROES, OPT_EXPORT_NAME = 1, 2, 1
connection = socket.socket(socket.AF_UNIX)
connection.connect(sys.argv[1])
connection.recv(18, socket.MSG_WAITALL)
request = struct.pack(">I8sII", FIXED_NEWSTYLE | NO_ZEROES, b"IHAVEOPT", OPT_EXPORT_NAME, 0)
connection.sendall(request)
connection.recv(10, socket.MSG_WAITALL)
device = os.open("/dev/nbd0", os.O_RDWR)
fcntl.ioctl(device, NBD_SET_SOCK, connection.fileno())
fcntl.ioctl(device, NBD_SET_SIZE, {DEVICE_MIB * MIB})
fcntl.ioctl(device, NBD_DO_IT)
"""


def spawn_device_user(*command):
    """After the export's death it may never exit, so nothing may wait for it or its output."""
    return subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


@pytest.mark.timeout(600)
@mark_known_issue("an export is killed if the dirty pages of its device fill its memory cgroup",
                  failure="job.poll(), export.poll()")
def test_export_saves_more_dirty_pages_than_fit_its_cgroup(cluster, limited_cluster):  # noqa: F811
    socket_path = cluster.make_path("nbd.sock")
    name = cluster.create_volume("disk", kind="block", size=DEVICE_MIB * MIB)
    export, _ = limited_cluster.spawn("nbd", name, "--socket", socket_path)
    wait_until(socket_path.exists, "the export was ready")
    run_command("/sbin/modprobe", "nbd")
    spawn_device_user(sys.executable, "-c", CLIENT_SOURCE, socket_path)
    wait_until(lambda: int(Path("/sys/block/nbd0/size").read_text()), "the device had its size")

    job = spawn_device_user(
        *limited_cluster.command_prefix, "dd", "if=/dev/zero", "of=/dev/nbd0", "bs=1M",
        f"count={DEVICE_MIB}", "conv=fsync",
    )
    wait_until(lambda: (job.poll(), export.poll()) != (None, None), "one had exited", 200)
    assert (job.poll(), export.poll()) == (0, None)
