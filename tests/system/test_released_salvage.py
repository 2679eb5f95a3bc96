"""`volume salvage` by the previous release, and in a cluster at the first feature level."""

import os
import time

from harness.front_ends import mount_volume
from harness.programs import RAMVOLD, assert_error
from harness.releases import (
    OLDEST_SUPPORTED_RELEASE, get_daemon_path, requires_releases, run_released_cluster,
    use_released_program
)
from harness.volume_loss import has_volume, lose_volume, stall_salvage

pytestmark = requires_releases


def test_previous_release_salvages_a_clone(start_cluster, release):
    cluster = start_cluster(7)
    data = os.urandom(1 << 20)
    with mount_volume(cluster, cluster.create_volume("parent")) as mount:
        (mount.path / "inherited").write_bytes(data)
    cluster.run("volume", "seal", "parent")
    cluster.run("volume", "clone", "parent", "clone")
    with mount_volume(cluster, "clone") as mount:
        (mount.path / "own").write_text("own")
    lose_volume(cluster, "clone")

    use_released_program(cluster, release).run("volume", "salvage", "clone", "copy")

    with mount_volume(cluster, "copy", "--read-only") as mount:
        assert (mount.path / "inherited").read_bytes() == data
        assert (mount.path / "own").read_text() == "own"


def test_killed_salvage_leaves_no_readable_copy_at_feature_level_1(cluster_directory_factory):
    with run_released_cluster(cluster_directory_factory(), 7, "1GiB", "0.1.0") as old_cluster:
        cluster = old_cluster.use_current_program()
        intermediate = use_released_program(cluster, OLDEST_SUPPORTED_RELEASE)
        intermediate.run("cluster", "upgrade", "--daemon", get_daemon_path(intermediate))
        cluster.run("cluster", "upgrade", "--daemon", RAMVOLD, "--rate", 10)
        with stall_salvage(cluster, b"data") as salvage:
            salvage.kill()
        assert_error(cluster.run("read", "copy", "--length", 4, check=False), "busy", "not_found")

        cluster.run("volume", "salvage", "source", "complete")
        time.sleep(25)

        assert not has_volume(cluster, "copy")
        assert cluster.read_volume("complete", 4) == b"data"


def test_replicas_refuse_a_partial_copy_until_it_is_complete(start_cluster, release):
    cluster = start_cluster(7)
    with stall_salvage(cluster, b"data") as salvage:
        job = cluster.use_token("copy", "--legacy")
        read = use_released_program(job, release).run("read", "copy", "--length", 4, check=False)
        second_salvage = cluster.run("volume", "salvage", "copy", "other", check=False)
    assert_error(read, "busy")
    assert_error(second_salvage, "busy")
    assert salvage.wait(30) == 0
    assert job.read_volume("copy", 4) == b"data"
