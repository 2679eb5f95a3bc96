"""Drains and resizes beside programs of release 0.1.0."""

import time

import pytest

from harness.known_issues import mark_known_issue
from harness.releases import get_released_program, requires_releases
from harness.waiting import wait_until

pytestmark = requires_releases


@pytest.mark.long_fault
def test_drain_fails_if_an_anchor_that_cannot_join_replaces_its_node(start_cluster):
    cluster = start_cluster(3)
    cluster.create_volume("v")
    name = next(node["name"] for node in cluster.list_nodes() if not node["root_leader"])
    drain, _ = cluster.spawn("node", "drain", name)
    wait_until(lambda: cluster.get_node(name)["state"] == "draining", "the drain had begun")
    time.sleep(1)

    cluster.kill_anchors(name)
    program = get_released_program("0.1.0", "ramvol")
    cluster.spawn("cluster", "start-node", name, "--dir", cluster.directory, program=program)

    assert drain.wait(60) == 8


@mark_known_issue("a client of release 0.1.0 takes the size of a volume from its token")
def test_read_with_a_token_from_before_a_resize_is_complete_or_fails(start_cluster):
    cluster = start_cluster(3)
    cluster.create_volume("v", kind="block", size="1MiB")
    client = cluster.use_token("v")
    client.program = get_released_program("0.1.0", "ramvol")
    cluster.run("volume", "update", "v", "--size", "2MiB")

    result = client.run("read", "v", check=False)

    assert result.returncode != 0 or len(result.stdout) == 2 << 20
