"""Lasting partitions of one pair of machines. They cause no error, expiry or election."""

import os
import time

from harness.clients import attach_client
from harness.waiting import FAILOVER_SECONDS

MIB = 1 << 20


def create_volume_near_root_leader(cluster, size):
    """Return the nodes of the leader and the followers."""
    leader = next(node["name"] for node in cluster.list_nodes() if node["root_leader"])
    cluster.create_volume("v", "--near", leader, kind="block", size=size)
    assert cluster.get_leader("v") == leader
    return leader, *(name for name in cluster.get_replica_nodes("v") if name != leader)


def test_jobs_continue_and_start_while_their_machine_is_cut_from_the_leader(start_cluster):
    cluster = start_cluster(4, "256MiB", uses_namespaces=True)
    leader, *followers = create_volume_near_root_leader(cluster, "8MiB")
    (client_node,) = set(cluster.hosts) - {leader, *followers}
    job_host = cluster.hosts[client_node].use_token("v")

    with attach_client(job_host, "v", "nbd", "write") as writer:
        writer.write_bytes(0, b"before")
        with (
            cluster.drop_packets([(leader, client_node)]),
            attach_client(job_host, "v", "nbd", "read") as reader,
        ):
            end_time = time.monotonic() + FAILOVER_SECONDS + 1  # Longer than an attachment.
            while time.monotonic() < end_time:
                data = os.urandom(MIB // 8)
                writer.write_bytes(0, data)
                assert writer.read_bytes(0, len(data)) == reader.read_bytes(0, len(data)) == data
                time.sleep(0.1)

    info = cluster.get_volume_info("v")
    assert (info["raft_term"], info["writer_term"]) == (1, 1)


def test_follower_that_reaches_only_the_leader_catches_up(start_cluster):
    cluster = start_cluster(3, "256MiB", uses_namespaces=True)
    _, lagging_follower, other_follower = create_volume_near_root_leader(cluster, "32MiB")
    with cluster.drop_packets([(lagging_follower, other_follower)]):
        with cluster.pause_daemons(lagging_follower):
            cluster.write_volume("v", os.urandom(32 * MIB))  # Twice the log pool of a node.
            cluster.wait_for_volume_state("v", "degraded")

        cluster.wait_for_volume_state("v", "healthy", timeout=20)
        assert cluster.run_json("volume", "verify", "v")["consistent"]
    assert cluster.get_volume_info("v")["raft_term"] == 1


def test_job_starts_on_a_node_that_is_cut_from_the_root_leader(start_cluster):
    cluster = start_cluster(3, "256MiB", uses_namespaces=True)
    nodes = sorted(cluster.list_nodes(), key=lambda node: node["root_leader"])
    job_node, root_leader = nodes[0]["name"], nodes[-1]["name"]
    with cluster.drop_packets([(root_leader, job_node), (job_node, root_leader)]):
        job_host = cluster.hosts[job_node]
        job_host.create_volume("v", "--near", job_node, kind="block", size="1MiB")
        job_host.write_volume("v", b"data")
        assert job_host.read_volume("v", 4) == b"data"
        assert job_host.get_node(job_node)["state"] == "up"
        job_host.run("volume", "delete", "v")
    assert cluster.run_json("status")["root"]["raft_term"] == 1
