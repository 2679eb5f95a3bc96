"""A further fault while a drain, a copy or a series of deletions is running."""

import os
import struct
import time

import pytest

from harness.segments import map_segment
from harness.waiting import wait_until

VOLUME_BYTES = 256 << 20


def corrupt_replica_identity(cluster, node_name, volume_id):
    pattern = struct.pack("QQ", volume_id, VOLUME_BYTES)
    with map_segment(cluster.anchors[node_name]) as segment:
        offset = segment.find(pattern, 0)
        while offset % 4096 >= 32:
            offset = segment.find(pattern, offset + 1)
            assert offset >= 0
        segment[offset + 200] ^= 1
    cluster.get_daemon(node_name).kill()


@pytest.mark.long_fault
@pytest.mark.parametrize("fault", ["corruption", "anchor_loss"])
def test_voter_that_fails_during_a_drain_is_replaced(start_cluster, fault):
    def count_voters():
        info = cluster.get_volume_info("v")
        roles = [replica["role"] for replica in info["replicas"]]
        return len(roles) if info["state"] == "healthy" and "learner" not in roles else 0

    cluster = start_cluster(4, "512MiB", uses_namespaces=True)
    data = os.urandom(250 << 20)
    cluster.write_volume(cluster.create_volume("v", kind="block", size="256MiB"), data)
    cluster.wait_until_settled()
    info = cluster.get_volume_info("v")
    nodes = set(cluster.get_replica_nodes("v"))
    (spare_node,) = cluster.anchors.keys() - nodes
    drained_node, failed_node = nodes - {cluster.get_leader("v")}

    cluster.limit_rate(spare_node, 5 * 10**6)  # The copy cannot end before the fault.
    cluster.spawn("node", "drain", drained_node)
    wait_until(lambda: spare_node in cluster.get_replica_nodes("v"), "a copy began", interval=0)
    with cluster.pause_daemons(spare_node):
        if fault == "corruption":
            corrupt_replica_identity(cluster, failed_node, int(info["volume_id"]))
        else:
            cluster.kill_anchors(failed_node)
        cluster.remove_rate_limit(spare_node)
        time.sleep(0.5)
    time.sleep(3)  # The root has then noticed the fault.

    wait_until(lambda: count_voters() == 3, "the volume had three healthy voters", 45)
    assert cluster.read_volume("v", len(data)) == data


@pytest.mark.long_fault
def test_unknown_outcome_of_a_deletion_outranks_a_later_refusal(start_cluster):
    cluster = start_cluster(7, "64MiB")
    cluster.create_volume("first", size="1MiB")
    victims = sorted(cluster.get_replica_nodes("first"), key=cluster.get_root_voters().count)[:2]
    survivors = cluster.anchors.keys() - set(victims)
    cluster.kill_anchors(*victims)

    names = [f"missing{index}" for index in range(20000)]
    process, log_path = cluster.spawn("volume", "delete", "first", *names)
    wait_until(lambda: "unknown_outcome" in log_path.read_text(), "it had begun", interval=0.005)
    with cluster.pause_daemons(*survivors):
        assert process.wait(90) == 8


@pytest.mark.long_fault
def test_volume_fails_over_while_a_follower_copies(start_cluster):
    cluster = start_cluster(3, "512MiB", uses_namespaces=True)
    cluster.create_volume("v", kind="block", size="128MiB")
    leader = cluster.get_leader("v")
    survivor, copier = set(cluster.hosts) - {leader}
    client = cluster.hosts[survivor]
    data = os.urandom(128 << 20)
    with cluster.pause_daemons(copier):
        time.sleep(16)  # The leader keeps its log for a silent follower for 15 s.
        client.write_volume("v", data)
        cluster.limit_rate(copier, 1_000_000)  # The copy would take two minutes.
    wait_until(lambda: client.get_node(copier)["used_bytes"] > 2 << 20, "the copy had begun")

    cluster.kill_anchors(leader)

    client.write_volume("v", b"new")
    assert client.read_volume("v", 4096) == b"new" + data[3:4096]
    client.wait_for_volume_state("v", "degraded", timeout=10)
    assert client.get_node(copier)["used_bytes"] < len(data) // 2
    cluster.remove_rate_limit(copier)
    wait_until(lambda: client.get_node(copier)["used_bytes"] >= len(data), "the copy had ended")
    assert client.read_volume("v", len(data)) == b"new" + data[3:]
