"""A mount is in the mount table before `ramvol mount` has finished its start."""

import time

from harness.files import requires_root
from harness.front_ends import is_mounted
from harness.guest import scale_count
from harness.processes import is_alive
from harness.system_calls import LIBC

MNT_DETACH = 2


@requires_root
def test_mount_that_is_covered_at_once_is_not_taken_for_a_conflict(cluster):
    cluster.create_volume("v")
    for index in range(scale_count(30)):
        directory = cluster.make_path("mount")
        directory.mkdir()
        process, log_path = cluster.spawn("mount", "v", directory, "--read-only")
        while not is_mounted(directory):
            assert is_alive(process), log_path.read_text()
        time.sleep(0.0001 * (index % 5))
        assert LIBC.mount(b"tmpfs", bytes(directory), b"tmpfs", 0, None) == 0
        time.sleep(0.05)
        process.terminate()
        process.wait(30)
        while LIBC.umount2(bytes(directory), MNT_DETACH) == 0:
            pass
        assert "busy" not in log_path.read_text()
