"""A mount's attachment is renewed whatever the mount's own thread is doing."""

import os
import time

from harness.front_ends import mount_volume
from harness.processes import block_thread
from harness.programs import assert_error

BLOCKED_SECONDS = 10.5  # An attachment that is not renewed lapses after 9.5 s.


def test_attachment_outlives_a_blocked_mount_thread_and_a_daemon_restart(cluster, tmp_path):
    with mount_volume(cluster, cluster.create_volume("files")) as writer:
        (writer.path / "before").write_text("before")
        with block_thread(writer.process.pid):
            cluster.kill_daemons(cluster.get_volume_info("files")["leader"])
            time.sleep(BLOCKED_SECONDS)
            successor = ("run", "--volume", f"files:{tmp_path}", "--", "true")
            assert_error(cluster.run(*successor, check=False), "busy")
        (writer.path / "after").write_text("after")
        assert sorted(os.listdir(writer.path)) == ["after", "before"]
        assert writer.stop() == 0
