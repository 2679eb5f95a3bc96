"""Repair and recovery beyond a plain rebuild: interrupted copies, corruption and a lost root."""

import random

from harness.history import run_checked_load
from harness.segments import PAGE_SIZE, map_segment
from harness.stored_data import MIB, StoredData, assert_replicas_agree
from harness.waiting import repeat_in_background, wait_until


def test_volume_without_space_is_degraded_until_node_is_added(start_cluster):
    cluster = start_cluster(3, "256MiB")
    volume = cluster.create_volume("job", kind="block", size="8MiB")
    with run_checked_load(cluster, [volume]):
        cluster.kill_anchors("node-2")
        cluster.run("node", "remove", "node-2")
        cluster.wait_for_volume_state(volume, "degraded")
        assert cluster.get_volume_info(volume)["reason"]
        wait_until(lambda: cluster.run_json("status")["rebuild"]["blocked_reason"], "a reason")

        cluster.start_node("node-3")
        cluster.wait_until_settled()
    assert "node-3" in cluster.get_replica_nodes(volume)
    assert_replicas_agree(cluster, [volume])


def test_rebuild_completes_while_daemons_are_killed(start_cluster, is_full_size):
    cluster = start_cluster(5, "4GiB" if is_full_size else "512MiB")
    stored_data = StoredData(cluster, (128 if is_full_size else 32) * MIB)
    stored_data.add_volumes(16 if is_full_size else 6)
    volume = cluster.create_volume("job", "--near", "node-0", kind="block")
    survivors = [name for name in cluster.anchors if name != "node-0"]

    with run_checked_load(cluster, [volume], "--slot-size", 65536, "--rate", 200):
        cluster.kill_anchors("node-0")
        with repeat_in_background(lambda: cluster.kill_daemons(random.choice(survivors)), 0.2):
            cluster.start_node("node-0")
            cluster.wait_until_settled()
    stored_data.assert_intact()
    assert_replicas_agree(cluster, [volume])


def corrupt_page(anchor, page):
    with map_segment(anchor) as segment:
        offset = segment.find(page)
        assert offset >= 0 and segment.find(page, offset + 1) < 0
        segment[offset + 100] ^= 1


def test_corrupt_pages_are_never_served_and_are_repaired(start_cluster):
    cluster = start_cluster(3, "128MiB")
    stored_data = StoredData(cluster, 64 * MIB)
    stored_data.add_volume("v")
    content = stored_data.generate_content("v")[-6 * PAGE_SIZE:]
    pages = [content[offset:][:PAGE_SIZE] for offset in range(0, 6 * PAGE_SIZE, PAGE_SIZE)]
    assert_replicas_agree(cluster, ["v"])

    # Every replica has a corrupt page, so the read meets one whichever replica serves it.
    for anchor, page in zip(cluster.anchors.values(), pages[:3]):
        corrupt_page(anchor, page)
    stored_data.assert_intact()

    # A new daemon's scrub needs 8 s to reach these pages, so the verification finds them first.
    cluster.kill_daemons(*cluster.anchors)
    for anchor, page in zip(cluster.anchors.values(), pages[3:]):
        corrupt_page(anchor, page)
    replicas = cluster.run_json("volume", "verify", "v")["replicas"]
    assert [replica["corrupt_page_count"] for replica in replicas] == [0, 0, 0]
    assert [replica["repaired_page_count"] for replica in replicas] == [1, 1, 1]
    for anchor, page in zip(cluster.anchors.values(), pages[3:]):
        with map_segment(anchor) as segment:
            assert segment.find(page) >= 0
    stored_data.assert_intact()


def test_recover_root_restores_volumes_from_node_reports(start_cluster):
    cluster = start_cluster(9, "256MiB")
    stored_data = StoredData(cluster, MIB)
    stored_data.add_volumes(20)
    lost_nodes = set(cluster.get_root_voters()[:3])
    lost_names = [
        name
        for name in stored_data.volume_names
        if len(lost_nodes & set(cluster.get_replica_nodes(name))) >= 2
    ]
    for name in lost_names:
        cluster.run("volume", "delete", name)
        stored_data.volume_names.remove(name)
    volume = stored_data.volume_names.pop()
    cluster.write_volume(volume, bytes(MIB))

    def list_deleted_volumes():
        return {item["name"] for item in cluster.run_json("volume", "list")} & set(lost_names)

    with run_checked_load(cluster, [volume]):
        cluster.kill_anchors(*lost_nodes)
        cluster.run("cluster", "recover-root")
        expected_names = {volume, *stored_data.volume_names}
        wait_until(
            lambda: {item["name"] for item in cluster.run_json("volume", "list")} >= expected_names,
            "every volume was listed",
        )
        try:
            cluster.wait_until_settled()
        finally:  # Such a volume is unavailable, so the cluster cannot settle.
            assert not list_deleted_volumes()
        stored_data.add_volume("after-recovery")
    stored_data.assert_intact()
    logs = "".join(path.read_text() for path in cluster.directory.glob("node-*.log"))
    assert "audit: action=recover_root result=ok credential=cluster-secret" in logs
