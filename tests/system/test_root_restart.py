"""What the root must still know about nodes after its leader was paused or has restarted."""

import time

import pytest

from harness.programs import RAMVOL_ANCHOR
from harness.waiting import wait_until


def test_token_verifies_nodes_although_one_has_not_registered_with_the_new_leader(cluster):
    expected_length = len(cluster.create_token(cluster.create_volume("v")))
    nodes = cluster.list_nodes()
    leader = next(node["name"] for node in nodes if node["root_leader"])
    silent = next(node["name"] for node in nodes if not node["root_leader"])
    with cluster.pause_daemons(silent):
        cluster.kill_daemons(leader)
        assert len(cluster.create_token("v")) >= expected_length


@pytest.mark.long_fault
def test_anchors_that_swap_addresses_during_a_root_failover_are_not_drained(start_cluster):
    def are_all_up():
        return [node["state"] for node in cluster.list_nodes()] == ["up"] * 8

    cluster = start_cluster(8, "64MiB")
    cluster.wait_until_settled()
    time.sleep(2)
    nodes = cluster.list_nodes()
    lost_nodes = [node for node in nodes if not node["root_voter"]]
    cluster.kill_anchors(*(node["name"] for node in lost_nodes))
    time.sleep(1)
    with cluster.pause_daemons(next(node["name"] for node in nodes if node["root_leader"])):
        for node, other in zip(lost_nodes, lost_nodes[1:] + lost_nodes[:1]):
            cluster.spawn(
                f"--name={node['name']}", f"--failure-domain={node['name']}",
                f"--listen={other['address']}", "--segment-size=64MiB", "--allow-overcommit",
                f"--secret-file={cluster.directory / 'secret'}",
                *(f"--seed={seed['address']}" for seed in nodes),
                program=RAMVOL_ANCHOR,
            )
        time.sleep(2)
    time.sleep(5)
    wait_until(are_all_up, "all nodes were up", timeout=40, interval=0.5)
