"""The open bugs of the root group's recovery, and of drains."""

import pytest

from harness.known_issues import mark_known_issue


@pytest.mark.long_fault
@mark_known_issue("a token has only the addresses of the replicas at its creation")
def test_token_works_after_its_three_nodes_were_drained_and_stopped(start_cluster):
    cluster = start_cluster(8, "64MiB")
    job = cluster.use_token(cluster.create_volume("v", kind="block", size="1MiB"))
    for node_name in cluster.get_replica_nodes("v"):
        cluster.run("node", "drain", node_name)
        cluster.kill_anchors(node_name)

    job.write_volume("v", b"data")
