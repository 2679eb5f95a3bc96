"""`volume salvage` by earlier releases, and in a cluster that they can still join."""

import os
import time

import pytest

from harness.cluster import Cluster
from harness.front_ends import mount_volume
from harness.programs import RAMVOLD, assert_error, run_command
from harness.releases import get_released_program, requires_releases
from harness.volume_loss import has_volume, lose_volume, stall_salvage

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


@pytest.fixture
def level_1_cluster(cluster_directory_factory):
    """Daemons of release 0.1.0, and the current `ramvol`."""
    old_cluster = Cluster(cluster_directory_factory(), get_released_program("0.1.0", "ramvol"))
    try:
        old_cluster.start(7, "1GiB")
        yield old_cluster.use_current_program()
    finally:
        old_cluster.stop()


def test_killed_salvage_leaves_no_readable_copy_at_feature_level_1(level_1_cluster):
    cluster = level_1_cluster
    cluster.run("cluster", "upgrade", "--daemon", RAMVOLD, "--rate", 10)
    with stall_salvage(cluster, b"data") as salvage:
        salvage.kill()
    assert_error(cluster.run("read", "copy", "--length", 4, check=False), "busy", "not_found")

    cluster.run("volume", "salvage", "source", "complete")
    cluster.run("cluster", "upgrade", "--daemon", get_released_program("0.1.0", "ramvold"))
    time.sleep(25)

    assert not has_volume(cluster, "copy")
    assert cluster.read_volume("complete", 4) == b"data"


def test_salvage_with_released_daemons_needs_force(level_1_cluster):
    cluster = level_1_cluster
    cluster.write_volume(cluster.create_volume("source", kind="block"), b"data")
    refusal = cluster.run("volume", "salvage", "source", "copy", check=False)
    assert "--force" in assert_error(refusal, "invalid_argument")
    cluster.run("volume", "salvage", "source", "copy", "--force")
    assert cluster.read_volume("copy", 4) == b"data"


def test_replicas_refuse_a_partial_copy_until_it_is_complete(start_cluster):
    cluster = start_cluster(7)
    program = get_released_program("0.2.0", "ramvol")
    with stall_salvage(cluster, b"data") as salvage:
        job = cluster.use_token("copy")
        read = run_command(
            program, "read", "copy", "--length", 4, env=cluster.environment, check=False
        )
        second_salvage = cluster.run("volume", "salvage", "copy", "other", check=False)
    assert_error(read, "busy")
    assert_error(second_salvage, "busy")
    assert salvage.wait(30) == 0
    assert job.read_volume("copy", 4) == b"data"
