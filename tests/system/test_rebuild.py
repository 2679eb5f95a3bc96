"""The cluster replaces dead anchors by itself, and jobs see no error."""

import json
import statistics
import time

import pytest

from harness.history import SLOT_COUNT, read_clock, run_checked_load
from harness.stored_data import (
    MIB,
    StoredData,
    assert_replicas_agree,
    assert_within_capacity,
    get_total_bytes,
)
from harness.waiting import repeat_in_background, wait_until

FILL_SHARE = 0.85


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


def summarize_latencies(latencies):
    percentiles = statistics.quantiles(latencies, n=100)
    return {
        "count": len(latencies),
        "p50_ms": round(percentiles[49] * 1e3, 3),
        "p99_ms": round(percentiles[98] * 1e3, 3),
        "maximum_ms": round(latencies[-1] * 1e3, 3),
    }


def fill_cluster(cluster, stored_data, volume_bytes):
    """Add full volumes until the stored pages reach FILL_SHARE of the capacity."""
    expected_bytes = FILL_SHARE * get_total_bytes(cluster, "capacity_bytes")
    existing_count = len(cluster.run_json("volume", "list"))
    stored_data.add_volumes(int(expected_bytes / (3 * volume_bytes)) + 1 - existing_count)
    return expected_bytes


@pytest.mark.timeout(1800)
def test_rebuild_with_survivors_85_percent_full(start_cluster, is_full_size):
    node_count, segment_size, volume_bytes, hot_count, minimum_replica_count = (
        (34, "2304MiB", 16 * MIB, 16, 100) if is_full_size else (12, "256MiB", 4 * MIB, 4, 25)
    )
    cluster = start_cluster(node_count, segment_size)
    victim = "node-1"
    hot_volumes = [
        cluster.create_volume(f"hot-{index}", "--near", victim, kind="block", size=volume_bytes)
        for index in range(hot_count)
    ]
    for name in hot_volumes:
        assert victim in cluster.get_replica_nodes(name)
    stored_data = StoredData(cluster, volume_bytes)
    expected_used_bytes = fill_cluster(cluster, stored_data, volume_bytes)
    load_options = ("--slot-size", volume_bytes // SLOT_COUNT, "--rate", 100)

    with run_checked_load(
        cluster, hot_volumes, *load_options, "--slot-decay", 1, "--discard-share", 0
    ) as history:
        wait_until(
            lambda: get_total_bytes(cluster, "used_bytes") >= expected_used_bytes,
            "the segments were 85% full",
        )
        initial_nodes = {node["name"]: node for node in cluster.list_nodes()}
        assert min(node["replica_count"] for node in initial_nodes.values()) >= (
            minimum_replica_count
        )
        baseline_time = read_clock()
        time.sleep(20 if is_full_size else 2)

        with repeat_in_background(lambda: assert_within_capacity(cluster), interval=0.2):
            kill_time = read_clock()
            cluster.kill_anchors(victim)
            wait_until(lambda: cluster.get_node(victim)["state"] == "dead", "detection", 40)
            detection_time = read_clock()
            cluster.wait_until_settled()
            healthy_time = read_clock()

    for name in set(initial_nodes) - {victim}:  # An overflow would have restarted the daemon.
        assert cluster.get_daemon(name).pid == initial_nodes[name]["daemon_pid"]
        assert cluster.get_node(name)["generation"] == initial_nodes[name]["generation"]
    assert_within_capacity(cluster)
    stored_data.assert_intact()
    assert_replicas_agree(cluster, hot_volumes)
    fill_shares = [node["used_bytes"] / node["capacity_bytes"] for node in initial_nodes.values()]
    figures = {
        "fill_share_range": [round(min(fill_shares), 3), round(max(fill_shares), 3)],
        "victim": initial_nodes[victim],
        "detection_seconds": (detection_time - kill_time) / 1e9,
        "rebuild_seconds": (healthy_time - detection_time) / 1e9,
    }
    for phase, interval in [
        ("writes_before", (baseline_time, kill_time)),
        ("writes_until_detection", (kill_time, detection_time)),
        ("writes_during_rebuild", (detection_time, healthy_time)),
    ]:
        latencies = history.get_write_latencies(*interval)
        if len(latencies) >= 2:
            figures[phase] = summarize_latencies(latencies)
    print(json.dumps(figures, indent=2))


def test_new_root_leader_lists_no_pid_for_dead_predecessor(cluster):
    root_leader = cluster.run_json("status")["root"]["leader"]
    cluster.kill_anchors(root_leader)
    node = cluster.get_node(root_leader)
    assert [node["generation"], node["anchor_pid"], node["daemon_pid"]] == [None] * 3
