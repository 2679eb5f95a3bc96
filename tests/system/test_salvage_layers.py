"""`volume salvage` of a clone whose layer has no majority."""

import pytest

from harness.front_ends import mount_volume
from harness.volume_loss import lose_volume
from harness.waiting import wait_until

pytestmark = pytest.mark.long_fault


@pytest.fixture
def cluster(start_cluster):
    """Has the volume "clone", on other nodes than two replicas of its layer "parent"."""
    cluster = start_cluster(7, "128MiB")
    directory = cluster.make_path("output")
    cluster.run("run", "--output", f"parent:{directory}:size=8MiB", "--",
                "sh", "-c", "echo saved > $0/file", directory)
    cluster.run("volume", "verify", "parent")  # Every replica has then applied the seal.
    cluster.run("volume", "clone", "parent", "clone")
    return cluster


def assert_complete_copy(cluster):
    with mount_volume(cluster, "copy") as mount:
        assert (mount.path / "file").read_text() == "saved\n"


def test_token_without_patterns_salvages_a_lost_layer(cluster):
    holder, _ = cluster.issue_token("--tenant", "default")
    lose_volume(cluster, "parent")
    holder.run("volume", "salvage", "clone", "copy")
    assert_complete_copy(holder)


def test_copy_does_not_depend_on_an_unavailable_layer(cluster):
    silent_nodes = sorted(cluster.get_replica_nodes("parent"),
                          key=cluster.get_root_voters().count)[:2]
    cluster.kill_anchors(*silent_nodes)
    cluster.wait_for_volume_state("parent", "unavailable")
    cluster.run("volume", "salvage", "clone", "copy")
    assert "parent" not in cluster.get_volume_info("copy")["layers"]
    assert_complete_copy(cluster)


def create_top_clone(cluster):
    """Return the name of a layer of "top" that keeps its majority if "parent" is lost."""
    parent_nodes = set(cluster.get_replica_nodes("parent"))
    for index in range(20):  # Placement is not deterministic.
        middle = f"middle-{index}"
        cluster.run("volume", "clone", "parent", middle)
        if len(parent_nodes & set(cluster.get_replica_nodes(middle))) < 2:
            break
    cluster.run("run", "--volume", f"{middle}:{cluster.make_path('mount')}", "--seal", "--", "true")
    cluster.run("volume", "verify", middle)
    cluster.run("volume", "clone", middle, "top")
    return middle


def test_copy_shares_a_healthy_layer_above_a_lost_one(cluster):
    middle = create_top_clone(cluster)
    lose_volume(cluster, "parent")
    cluster.run("volume", "salvage", "top", "copy")
    layers = cluster.get_volume_info("copy")["layers"]
    assert middle in layers and "parent" not in layers
    assert_complete_copy(cluster)

    for volume in cluster.run_json("volume", "list"):
        if volume["name"] != "copy":
            cluster.run("volume", "delete", volume["name"])
    wait_until(
        lambda: [volume["state"] for volume in cluster.run_json("volume", "list")]
        == ["healthy"] * 3,
        "only the copy and its two layers had remained",
    )
    assert_complete_copy(cluster)


def find_layer_copy(cluster):
    volumes = cluster.run_json("volume", "list")
    return next((volume for volume in volumes if volume["name"].startswith("salvage.")), None)


def test_salvage_follows_a_layer_that_is_deleted_meanwhile(cluster):
    middle = create_top_clone(cluster)
    with cluster.pause_daemons(lose_volume(cluster, "parent")):
        process, log_path = cluster.spawn("volume", "salvage", "top", "copy")
        wait_until(lambda: find_layer_copy(cluster), "the salvage had begun to copy the parent")
        cluster.run("volume", "delete", middle)
    assert process.wait(60) == 0, log_path.read_text()
    assert_complete_copy(cluster)


def test_copy_of_a_layer_would_not_outlive_a_killed_salvage(cluster):
    survivor = lose_volume(cluster, "parent")
    with cluster.pause_daemons(survivor):
        process, _ = cluster.spawn("volume", "salvage", "clone", "copy")
        copy = wait_until(lambda: find_layer_copy(cluster), "the salvage had begun to copy")
        process.kill()
    assert copy["ttl_seconds"] < 16
