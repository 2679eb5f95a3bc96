"""A job sends its root requests through the node on its machine, or else through any other."""

import psutil
import pytest

from harness.namespace_cluster import PORT, get_ip_address


@pytest.fixture(name="cluster")
def start_namespace_cluster(start_cluster):
    return start_cluster(4, "256MiB", uses_namespaces=True)


def select_job_node(cluster):
    """Return a node that does not lead the root, and a client there whose seeds are the others."""
    name = next(node["name"] for node in cluster.list_nodes() if not node["root_leader"])
    seeds = [f"{get_ip_address(other)}:{PORT}" for other in cluster.hosts if other != name]
    config_path = cluster.make_path("client.toml")
    config_lines = cluster.config_path.read_text().splitlines()
    config_path.write_text("\n".join([f"seeds = {seeds}", *config_lines[1:]]))
    return name, cluster.hosts[name].use_config(config_path)


def count_opened_tcp_connections(daemon: psutil.Process) -> int:
    """Return the count for the daemon's whole network namespace."""
    with open(f"/proc/{daemon.pid}/net/snmp", encoding="ascii") as counters:
        names, values = (line.split() for line in counters if line.startswith("Tcp:"))
    return int(values[names.index("ActiveOpens")])


def test_commands_use_a_local_node_that_is_no_seed(cluster):
    command_count = 30
    name, job_host = select_job_node(cluster)
    job_host.create_volume("v", kind="block", size="1MiB")
    daemon = cluster.get_daemon(name)
    previous_count = count_opened_tcp_connections(daemon)

    for _ in range(command_count):
        assert job_host.get_volume_info("v")["name"] == "v"

    # The daemon itself may open a few.
    assert count_opened_tcp_connections(daemon) - previous_count < command_count / 3


def test_commands_use_another_node_while_the_local_one_is_paused(cluster):
    name, job_host = select_job_node(cluster)

    with cluster.pause_daemons(name):
        job_host.create_volume("v", kind="block", size="1MiB")
        job_host.run("volume", "delete", "v")

    assert cluster.run_json("volume", "list") == []
