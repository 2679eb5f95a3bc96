"""A node whose shared tables are corrupt serves nothing, and is replaced."""

import pytest

from harness.processes import kill_processes
from harness.segments import PAGE_SIZE, map_segment
from harness.stored_data import MIB, StoredData
from harness.waiting import wait_until

KIB = 1 << 10
UNDO_LOG_OFFSET = PAGE_SIZE
FIRST_SLOT_OFFSET = UNDO_LOG_OFFSET + (256 + 16) * KIB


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
