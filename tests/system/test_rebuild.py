"""The cluster replaces dead anchors by itself, and jobs see no error."""

import pytest

from harness.history import run_checked_load
from harness.stored_data import MIB, StoredData, assert_replicas_agree


@pytest.mark.parametrize("kind", ["block", "files"])
def test_volume_survives_loss_of_all_its_original_anchors(start_cluster, is_full_size, kind):
    cluster = start_cluster(8, "4GiB" if is_full_size else "512MiB")
    stored_data = StoredData(cluster, (256 if is_full_size else 8) * MIB)
    volume = cluster.create_volume("job", kind=kind)
    original_nodes = cluster.get_replica_nodes(volume)
    for name in original_nodes:
        stored_data.add_volume(f"near-{name}", "--near", name)

    with run_checked_load(cluster, [volume]):
        for index, name in enumerate(original_nodes):
            cluster.kill_anchors(name)
            if index > 0 and not is_full_size:
                cluster.run("node", "remove", name)  # Saves the 20 s until silence means death.
            cluster.wait_until_settled()
        info = cluster.get_volume_info(volume)

    assert info["writer_term"] == 1
    assert not {replica["node"] for replica in info["replicas"]} & set(original_nodes)
    assert_replicas_agree(cluster, [volume])
    stored_data.assert_intact()


def test_root_group_survives_loss_of_all_its_original_voters(start_cluster, is_full_size):
    cluster = start_cluster(10, "512MiB")
    stored_data = StoredData(cluster, 2 * MIB)
    stored_data.add_volumes(10)
    volumes = [cluster.create_volume(kind, kind=kind) for kind in ["block", "files"]]
    original_voters = cluster.get_root_voters()
    assert len(original_voters) == 5

    with run_checked_load(cluster, volumes):
        for index, name in enumerate(original_voters):
            cluster.kill_anchors(name)
            if index > 0 and not is_full_size:
                cluster.run("node", "remove", name)
            cluster.wait_until_settled()
            stored_data.add_volumes(1)
        assert not set(cluster.get_root_voters()) & set(original_voters)

        # Restarted daemons and a new node must find the root without any of its first voters.
        cluster.kill_daemons(*(set(cluster.anchors) - set(original_voters)))
        cluster.start_node("node-10")
        stored_data.add_volume("on-new-node", "--near", "node-10")
        assert "node-10" in cluster.get_replica_nodes("on-new-node")

    listed_names = [volume["name"] for volume in cluster.run_json("volume", "list")]
    assert sorted(listed_names) == sorted(volumes + stored_data.volume_names)
    stored_data.assert_intact()


def test_new_root_leader_lists_no_pid_for_dead_predecessor(cluster):
    root_leader = cluster.run_json("status")["root"]["leader"]
    cluster.kill_anchors(root_leader)
    node = cluster.get_node(root_leader)
    assert [node["generation"], node["anchor_pid"], node["daemon_pid"]] == [None] * 3
