"""`volume salvage` by the previous release."""

import os

from harness.front_ends import mount_volume
from harness.programs import assert_error
from harness.releases import requires_releases, use_released_program
from harness.volume_loss import lose_volume, stall_salvage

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


def test_replicas_refuse_a_partial_copy_until_it_is_complete(start_cluster, release):
    cluster = start_cluster(7)
    with stall_salvage(cluster, b"data") as salvage:
        job = cluster.use_token("copy")
        read = use_released_program(job, release).run("read", "copy", "--length", 4, check=False)
        second_salvage = cluster.run("volume", "salvage", "copy", "other", check=False)
    assert_error(read, "busy")
    assert_error(second_salvage, "busy")
    assert salvage.wait(30) == 0
    assert job.read_volume("copy", 4) == b"data"
