"""A node that can connect to the others, but to which nobody can connect."""

import pytest

from harness.namespace_cluster import PORT
from harness.programs import RAMVOL_ANCHOR, run_command
from harness.waiting import FAILOVER_SECONDS, assert_duration_below, wait_until


@pytest.mark.parametrize("action", ["drop", "reject with tcp reset"])
def test_leader_behind_a_firewall_hands_its_volume_over(start_cluster, action):
    cluster = start_cluster(3, "256MiB", uses_namespaces=True)
    name = next(node["name"] for node in cluster.list_nodes() if not node["root_leader"])
    cluster.create_volume("disk", "--near", name, kind="block")
    cluster.write_volume("disk", b"old")
    assert cluster.get_leader("disk") == name

    rule = f"iifname uplink tcp dport {PORT} tcp flags & (syn|ack) == syn {action};"
    chain = f"chain input {{ type filter hook input priority 0; {rule} }};"
    run_command(*cluster.hosts[name].command_prefix, "nft", f"table ip faults {{ {chain} }}")

    with assert_duration_below(FAILOVER_SECONDS, "the write"):
        cluster.write_volume("disk", b"new")
    assert cluster.read_volume("disk", 3) == b"new"
    assert "check the firewall" in (cluster.directory / f"{name}.log").read_text()

    root_leader = next(node["name"] for node in cluster.list_nodes() if node["root_leader"])
    log_path = cluster.directory / f"{root_leader}.log"
    wait_until(lambda: f"node={name} is slow" in log_path.read_text(), "the root avoided the node")
    cluster.create_volume("next", "--near", name, kind="block")
    assert cluster.get_leader("next") != name


def test_anchor_with_a_loopback_address_does_not_join_other_machines(start_cluster):
    cluster = start_cluster(3, "256MiB", uses_namespaces=True)
    seed = cluster.list_nodes()[0]["address"]

    _, log_path = cluster.add_client_host().spawn(
        *("--secret-file", cluster.directory / "secret", "--seed", seed),
        *("--segment-size", "256MiB", "--allow-overcommit"),
        program=RAMVOL_ANCHOR)

    wait_until(lambda: "set the key listen" in log_path.read_text(), "the anchor was refused", 10)
    assert len(cluster.list_nodes()) == 3
