"""`volume salvage` by earlier releases, and in a cluster that they can still join."""

import os

import pytest

from harness.cluster import Cluster
from harness.front_ends import mount_volume
from harness.known_issues import mark_known_issue
from harness.programs import RAMVOLD, assert_error, run_command
from harness.releases import get_released_program, requires_releases
from harness.volume_loss import lose_volume, stall_salvage

pytestmark = requires_releases


@pytest.mark.parametrize("version", ["0.1.0", "0.2.0"])
def test_released_program_salvages_a_volume_but_no_clone(start_cluster, version):
    cluster = start_cluster(7)
    data = os.urandom(1 << 20)
    with mount_volume(cluster, cluster.create_volume("parent")) as mount:
        (mount.path / "inherited").write_bytes(data)
    cluster.run("volume", "seal", "parent")
    cluster.run("volume", "clone", "parent", "clone")
    with mount_volume(cluster, "clone") as mount:
        (mount.path / "own").write_text("own")
    salvage = (get_released_program(version, "ramvol"), "volume", "salvage")
    run_command(*salvage, "parent", "parent-copy", env=cluster.environment)
    with mount_volume(cluster, "parent-copy", "--read-only") as mount:
        assert (mount.path / "inherited").read_bytes() == data
    lose_volume(cluster, "clone")

    result = run_command(*salvage, "clone", "copy", env=cluster.environment, check=False)

    assert_error(result, "invalid_argument")
    cluster.run("volume", "salvage", "clone", "copy")
    with mount_volume(cluster, "copy", "--read-only") as mount:
        assert (mount.path / "inherited").read_bytes() == data
        assert (mount.path / "own").read_text() == "own"


@mark_known_issue("a killed salvage leaves its partial copy until the upgrade is finalized")
def test_killed_salvage_leaves_no_readable_copy_at_feature_level_1(cluster_directory_factory):
    old_cluster = Cluster(cluster_directory_factory(), get_released_program("0.1.0", "ramvol"))
    try:
        old_cluster.start(7, "1GiB")
        cluster = old_cluster.use_current_program()
        cluster.run("cluster", "upgrade", "--daemon", RAMVOLD, "--rate", 10)
        with stall_salvage(cluster, b"data") as salvage:
            salvage.kill()
        assert_error(cluster.run("read", "copy", "--length", 4, check=False), "busy", "not_found")
    finally:
        old_cluster.stop()
