"""The status, node and cluster commands: their reports, errors and exit codes."""

import json
import random
import shutil

import psutil

from harness.cluster import Cluster
from harness.programs import RAMVOL_ANCHOR, RAMVOLD, assert_error
from harness.waiting import wait_until


def test_configure_and_init_create_a_cluster_from_running_anchors(cluster_directory_factory):
    cluster = Cluster(cluster_directory_factory())
    host = "127." + ".".join(str(random.randrange(1, 255)) for _ in range(3))
    addresses = [f"{host}:{port}" for port in (7401, 7402, 7403)]
    seed_options = ("--seed", ",".join(addresses))
    cluster.run("cluster", "configure", "--dir", cluster.directory, *seed_options)
    cluster.run("cluster", "configure", "--dir", cluster.directory / "other", *seed_options)
    try:
        for index, address in enumerate(addresses):
            _, log_path = cluster.spawn(
                *("--secret-file", cluster.directory / "secret", "--name", f"host-{index}"),
                *("--listen", address, "--segment-size", "256MiB", "--allow-overcommit"),
                program=RAMVOL_ANCHOR,
            )
            wait_until(lambda: "ready address" in log_path.read_text(), "the anchor was ready")

        other_config = ("--config", cluster.directory / "other" / "client.toml")
        result = cluster.run("cluster", "init", *other_config, check=False)
        assert_error(result, "permission_denied")
        result = cluster.run("cluster", "init", "--cell-size", "2", check=False)
        assert_error(result, "invalid_argument")
        cluster_id = cluster.run_json("cluster", "init", "--cell-size", "2000")["cluster_id"]

        assert cluster.run_json("status")["cluster_id"] == cluster_id
        cluster.create_volume("v")
    finally:
        cluster.stop()


def test_reports_of_a_healthy_cluster(cluster):
    cluster.create_volume("v")

    nodes = json.loads(cluster.run("--json", "node", "list").stdout)
    assert [node["name"] for node in nodes] == [f"node-{index}" for index in range(5)]
    assert len({node["incarnation"] for node in nodes}) == 5
    assert sum(node["reserved_bytes"] for node in nodes) >= 3 * (64 << 20)
    for node in nodes:
        assert (node["state"], node["generation"], node["root_voter"]) == ("up", 1, True)
        assert psutil.Process(node["daemon_pid"]).ppid() == node["anchor_pid"]
        assert 0 <= node["used_bytes"] < node["capacity_bytes"]
    assert len(cluster.run("node", "list").stdout.splitlines()) == 6

    status = cluster.run_json("status")
    assert (status["healthy"], status["problems"]) == (True, [])
    assert (status["nodes"]["up"], status["volumes"]["healthy"]) == (5, 1)
    assert cluster.run("status").stdout.split()[:2] == [b"Health", b"ok"]


def test_status_names_a_silent_node(cluster):
    cluster.kill_anchors("node-4")

    wait_until(lambda: b"(node-4)" in cluster.run("status").stdout, "status named node-4")
    assert not cluster.run_json("status")["healthy"]


def test_refused_cluster_commands(cluster):
    for command, error_name in [
        ("cluster init", "already_exists"),
        ("cluster recover-root", "invalid_argument"),
        ("cluster upgrade --daemon /bin/true --rate 0", "invalid_argument"),
        ("cluster upgrade --daemon /bin/true --rate nan", "invalid_argument"),
        ("node drain node-9", "not_found"),
        ("node remove node-9", "not_found"),
        ("node remove node-0", "busy"),
    ]:
        assert_error(cluster.run(*command.split(), check=False), error_name)

    assert cluster.run_json("status")["healthy"]


def test_drain_returns_once_the_node_can_be_removed(cluster):
    cluster.create_volume("v", "--near", "node-1", kind="block")
    cluster.write_volume("v", b"data")

    result = cluster.run("node", "drain", "node-1")
    assert b"replicas moved" in result.stderr
    assert cluster.get_node("node-1")["state"] == "draining"
    assert "node-1" not in cluster.get_replica_nodes("v")

    cluster.run("node", "remove", "node-1")
    assert "node-1" not in [node["name"] for node in cluster.list_nodes()]
    assert cluster.read_volume("v", 4) == b"data"


def test_drain_without_a_target_fails_and_can_be_cancelled(start_cluster):
    cluster = start_cluster(3)
    cluster.create_volume("v")

    result = cluster.run("node", "drain", "node-1", check=False)
    assert "--cancel" in assert_error(result, "no_space")

    cluster.run("node", "drain", "node-1", "--cancel")
    assert cluster.get_node("node-1")["state"] == "up"


def test_drain_names_the_lost_volume_that_blocks_it(cluster):
    cluster.create_volume("v")
    survivor, *lost_nodes = cluster.get_replica_nodes("v")
    cluster.kill_anchors(*lost_nodes)
    for name in lost_nodes:
        cluster.start_node(name)

    result = cluster.run("node", "drain", survivor, check=False)

    assert "lost volume=v," in assert_error(result, "lost")


def test_upgrade_reports_success_and_failure(cluster):
    daemon_path = shutil.copy(RAMVOLD, cluster.directory / "ramvold-next")

    result = cluster.run(
        "cluster", "upgrade", "--daemon", "ramvold-next", "--json", cwd=cluster.directory
    )
    assert json.loads(result.stdout)["upgraded_count"] == 5
    assert b"nodes upgraded" in result.stderr
    assert {node["daemon_path"] for node in cluster.list_nodes()} == {str(daemon_path)}

    result = cluster.run("cluster", "upgrade", "--daemon", "/bin/false", check=False)
    assert "/bin/false" in assert_error(result, "invalid_argument")
    assert b"upgrade stopped" in cluster.run("status").stdout


def test_slow_upgrade_excludes_another_until_cancelled(cluster):
    command = ("cluster", "upgrade", "--daemon", RAMVOLD)
    cluster.run(*command, "--rate", 0.01, "--no-wait")
    assert cluster.run_json("status")["upgrade"]["state"] == "running"

    assert_error(cluster.run(*command, check=False), "busy")

    cluster.run("cluster", "upgrade", "--cancel")
    assert cluster.run_json("status")["upgrade"]["state"] == "cancelled"
