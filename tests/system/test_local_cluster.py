"""`ramvol cluster up`, `start-node` and `down`, and the daemon process under a real anchor."""

import json
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.cluster import Cluster
from harness.processes import is_alive, send_signal
from harness.programs import RAMVOL, RAMVOLD, assert_error, run_command

MIB = 1 << 20


def run_cluster_command(*arguments):
    return run_command(RAMVOL, "cluster", *arguments, check=False)


def get_processes(cluster):
    return [*cluster.anchors.values(), *map(cluster.get_daemon, cluster.anchors)]


def get_segment_bytes(anchor):
    """Return the memory that the segment takes."""
    for path in Path(f"/proc/{anchor.pid}/fd").iterdir():
        if "ramvol-segment" in str(path.readlink()):
            return path.stat().st_blocks * 512


def test_default_cluster_is_ready_on_return_for_ten_default_volumes(cluster_directory_factory):
    cluster = Cluster(cluster_directory_factory() / "a b" / "c")
    try:
        report = cluster.run_json("cluster", "up", "--dir", cluster.directory)
        assert report == {"config": str(cluster.config_path), "node_count": 5}
        nodes = cluster.list_nodes()
        assert [(node["name"], node["state"]) for node in nodes] == [
            (f"node-{index}", "up") for index in range(5)
        ]
        for index in range(10):
            cluster.run("volume", "create", f"volume-{index}")
        assert (cluster.directory / "secret").stat().st_mode & 0o777 == 0o600
    finally:
        cluster.stop()


def test_idle_node_takes_a_few_mebibytes(start_cluster):
    cluster = start_cluster(3, "265GB")
    time.sleep(2)
    for anchor in cluster.anchors.values():
        assert get_segment_bytes(anchor) <= 8 * MIB


def test_down_ends_stopped_nodes_and_no_other_cluster(start_cluster):
    with ThreadPoolExecutor(2) as executor:
        cluster, other_cluster = executor.map(start_cluster, (4, 3))
    processes = get_processes(cluster)
    send_signal([cluster.anchors["node-0"], cluster.get_daemon("node-1")], signal.SIGSTOP)
    cluster.kill_anchors("node-2")
    # As if another process had reused the pid of the dead anchor.
    (cluster.directory / "node-2.pid").write_text(f"{other_cluster.anchors['node-0'].pid}\n")

    report = cluster.run_json("cluster", "down", "--dir", cluster.directory)
    assert report == {"stopped_node_count": 3}
    assert not any(map(is_alive, processes))
    assert all(map(is_alive, other_cluster.anchors.values()))
    other_cluster.create_volume("v")


def test_directory_is_refused_while_in_use_and_reusable_after_down(cluster):
    cluster.create_volume("v")
    assert_error(run_cluster_command("up", "--dir", cluster.directory), "already_exists")
    assert cluster.get_volume_info("v")["state"] == "healthy"

    for _ in range(2):
        cluster.run("cluster", "down", "--dir", cluster.directory)
    result = run_cluster_command("start-node", "node-0", "--dir", cluster.directory)
    assert "is down" in assert_error(result, "not_found")
    cluster.start(3, "1GiB")
    assert cluster.run_json("volume", "list") == []


def test_start_node_replaces_a_dead_node_and_adds_a_new_one(start_cluster):
    cluster = start_cluster(4, "1GiB", "--racks", 3)
    old_node = cluster.get_node("node-1")
    result = run_cluster_command("start-node", "node-1", "--dir", cluster.directory)
    assert str(old_node["anchor_pid"]) in assert_error(result, "already_exists")

    cluster.anchors["node-1"].kill()
    for name in ("node-1", "extra"):
        report = cluster.run_json("cluster", "start-node", name, "--dir", cluster.directory)
        assert report["has_joined"]
    nodes = {node["name"]: node for node in cluster.list_nodes() if node["state"] == "up"}
    assert nodes["node-1"]["address"] == old_node["address"]
    assert nodes["node-1"]["incarnation"] != old_node["incarnation"]
    assert {name: node["failure_domain"] for name, node in nodes.items()} == {
        "node-0": "rack-0",
        "node-1": "rack-1",
        "node-2": "rack-2",
        "node-3": "rack-0",
        "extra": "rack-1",
    }
    assert nodes["extra"]["address"] in cluster.config_path.read_text()


@pytest.mark.parametrize(
    "options",
    [
        ("--nodes", 2),
        ("--nodes", -1),
        ("--nodes", 100000),
        ("--racks", 2),
        ("--racks", 6),
        ("--segment-size", "1MiB"),
    ],
)
def test_bad_options_create_nothing(tmp_path, options):
    result = run_cluster_command("up", "--dir", tmp_path / "cluster", *options)
    assert_error(result, "invalid_argument")
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize("file_name", ["secret", "client.toml", "cluster.json"])
def test_foreign_files_are_not_overwritten(tmp_path, file_name):
    (tmp_path / file_name).write_text(json.dumps("user data"))
    assert_error(run_cluster_command("up", "--dir", tmp_path), "already_exists", "invalid_argument")
    assert [path.read_text() for path in tmp_path.iterdir()] == [json.dumps("user data")]


def test_commands_without_a_cluster_say_so(tmp_path):
    for directory in (tmp_path, tmp_path / "missing"):
        assert_error(run_cluster_command("down", "--dir", directory), "not_found")
        assert_error(run_cluster_command("start-node", "a", "--dir", directory), "not_found")
    assert_error(run_cluster_command("start-node", "../a", "--dir", tmp_path), "invalid_argument")


def test_failed_start_leaves_no_process(tmp_path):
    (tmp_path / "node-3.pid").mkdir()
    result = run_cluster_command("up", "--dir", tmp_path)
    assert result.returncode != 0 and b"node=node-3 did not start" in result.stderr
    assert json.loads(run_cluster_command("down", "--dir", tmp_path, "--json").stdout) == {
        "stopped_node_count": 0
    }


def test_daemon_runs_only_as_the_child_of_an_anchor(tmp_path):
    assert run_command(RAMVOLD, "--version").stdout.startswith(b"ramvold ")
    assert "ramvol-anchor" in assert_error(run_command(RAMVOLD, check=False), "invalid_argument")

    wrapper_path = tmp_path / "wrapper"
    wrapper_path.write_text(f"#!/bin/sh\n{RAMVOLD}\nexit 1\n")
    wrapper_path.chmod(0o755)
    (tmp_path / "secret").touch(mode=0o600)
    (tmp_path / "secret").write_text("1" * 64)
    options = ("--secret-file", tmp_path / "secret", "--listen", "127.0.0.1:0", "--name", "a")
    options += ("--segment-size", "64MiB")  # The default would not fit beside large anchors.
    anchor_path = RAMVOLD.with_name("ramvol-anchor")
    result = run_command(anchor_path, *options, "--daemon", wrapper_path, check=False)
    assert result.returncode != 0 and b"a wrapper must exec ramvold" in result.stderr
