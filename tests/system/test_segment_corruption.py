"""A node whose shared tables are corrupt serves nothing, and is replaced."""

import json
import os

import pytest

from harness.processes import kill_processes
from harness.segments import PAGE_SIZE, map_segment
from harness.stored_data import MIB, StoredData
from harness.waiting import wait_until

KIB = 1 << 10
UNDO_LOG_OFFSET = PAGE_SIZE
FIRST_SLOT_OFFSET = UNDO_LOG_OFFSET + (256 + 16) * KIB
FIRST_DESCRIPTOR_OFFSET = FIRST_SLOT_OFFSET + 256 * KIB


@pytest.mark.parametrize("offset", [UNDO_LOG_OFFSET, FIRST_SLOT_OFFSET + 4])
def test_node_with_a_corrupt_table_is_rebuilt_after_its_anchor_restarts(start_cluster, offset):
    cluster = start_cluster(3, "128MiB")
    stored_data = StoredData(cluster, MIB)
    stored_data.add_volume("v")
    with map_segment(cluster.anchors["node-1"]) as segment:
        segment[offset + 1] ^= 1
    cluster.kill_daemons("node-1")

    log_path = cluster.directory / "node-1.log"
    wait_until(lambda: log_path.read_text().count("is corrupt") > 1, "two daemons had refused")
    content = stored_data.generate_content("v")
    assert cluster.read_volume("v", len(content)) == content
    kill_processes([cluster.anchors["node-1"]])
    cluster.start_node("node-1")
    cluster.wait_until_settled()
    stored_data.assert_intact()


def test_node_with_a_corrupt_descriptor_of_a_free_page_stops_for_good(start_cluster):
    cluster = start_cluster(3, "128MiB")
    cluster.create_volume("v", kind="block", size="16MiB")
    with map_segment(cluster.anchors["node-1"]) as segment:
        segment[FIRST_DESCRIPTOR_OFFSET + 2 * (8 * MIB // PAGE_SIZE)] ^= 1
    content = os.urandom(8 * MIB)

    cluster.write_volume("v", content)

    log_path = cluster.directory / "node-1.log"
    wait_until(lambda: log_path.read_text().count("is corrupt") > 1, "two daemons had refused")
    assert log_path.read_text().count("is not a free page") == 1
    assert cluster.read_volume("v", len(content)) == content
    kill_processes([cluster.anchors["node-1"]])
    log_path.unlink()  # The harness would report the daemon's abort.


def test_verify_repairs_and_reports_the_pages_of_a_layer(start_cluster):
    cluster, data = start_cluster(3, "64MiB"), os.urandom(PAGE_SIZE)
    directory = cluster.make_path("mount")
    cluster.run("run", "--volume", f"parent:{directory}", "--size", "1MiB", "--seal", "--",
                "dd", f"of={directory}/file", "bs=4096", "iflag=fullblock", input=data)
    cluster.run("volume", "clone", "parent", "clone")
    cluster.run("volume", "delete", "parent")

    def verify_after_corruption(*node_names):
        # A running scrubber would repair one replica from the next.
        with cluster.pause_daemons(*node_names):
            for name in node_names:
                with map_segment(cluster.anchors[name]) as segment:
                    offset = -1
                    while (offset := segment.find(data, offset + 1)) >= 0:
                        segment[offset] ^= 1
        result = cluster.run("volume", "verify", "clone", "--json", check=False)
        report = json.loads(result.stdout)
        return result.returncode, report["consistent"], report["layers"][0]["replicas"]

    assert verify_after_corruption()[:2] == (0, True)  # Every replica has applied the write.
    exit_code, is_consistent, replicas = verify_after_corruption("node-0")
    assert (exit_code, is_consistent) == (0, True)
    assert [replica["corrupt_page_count"] for replica in replicas] == [0] * 3
    exit_code, is_consistent, replicas = verify_after_corruption("node-0", "node-1", "node-2")
    assert (exit_code, is_consistent) == (1, False)
    assert [replica["corrupt_page_count"] for replica in replicas] == [1] * 3
