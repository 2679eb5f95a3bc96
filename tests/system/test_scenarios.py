"""Scaled-down runs of `ramvol scenario`. They check counts, and not speed."""

import json
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor
from xml.etree import ElementTree

import pytest

from harness.history import SLOT_COUNT, run_checked_load
from harness.programs import RAMVOLD, assert_error
from harness.stored_data import MIB, assert_replicas_agree, assert_within_capacity, get_total_bytes
from harness.waiting import wait_until

SHORT_RUN = ("--warm-up", "500ms", "--recovery", "500ms", "--write-rate", 200)
SMALL_VOLUMES = ("--volumes", 20, "--volume-size", "1MiB", "--working-set", "64KiB")
HOOK_SCRIPT = """#!/bin/sh
echo "$@" >> "$0.calls"
case $1 in
  pause) kill -STOP "$5" ;;
  resume) kill -CONT "$5" ;;
esac
"""


def get_nonzero_counts(result):
    return {name: count for name, count in result["counts"].items() if count != 0}


def get_phases(result):
    return {phase["name"]: phase for phase in result["phases"]}


def wait_for_phase(log_path, phase_name):
    wait_until(lambda: f"Phase {phase_name}" in log_path.read_text(), f"{phase_name} began")


def test_peak_and_upgrade_change_no_term(start_cluster):
    cluster = start_cluster(7, "512MiB")
    cluster.create_volume("unrelated")
    expected_counts = {"compared_record_count": 21, "verified_volume_count": 20}
    options = (*SHORT_RUN, *SMALL_VOLUMES, "--reads-per-write", 2, "--job-rate", 20)

    peak = cluster.run_json(
        "scenario", "peak", *options, "--duration", "1s", "--ramp", 400, "--step", "500ms"
    )
    assert get_nonzero_counts(peak) == expected_counts
    assert [phase["offered_writes_per_second"] for phase in peak["phases"]] == [200, 400, 200]
    assert sum(phase["jobs"]["count"] for phase in peak["phases"]) > 0

    new_daemon = shutil.copy(RAMVOLD, cluster.make_path("ramvold"))
    upgrade = cluster.run_json(
        "scenario", "upgrade", *options, "--baseline", "200ms", "--daemon", new_daemon,
        "--duration", "1s",
    )
    assert get_nonzero_counts(upgrade) == expected_counts
    assert upgrade["details"]["upgraded_node_count"] == 7
    for operation_type in ["writes", "reads"]:
        assert get_phases(upgrade)["upgrade"]["affected"][operation_type]["count"] > 0
    assert {cluster.get_daemon(name).exe() for name in cluster.anchors} == {str(new_daemon)}
    assert [volume["name"] for volume in cluster.run_json("volume", "list")] == ["unrelated"]


def test_peak_fails_after_an_election_and_a_crash(cluster):
    result_path = cluster.make_path("result.json")
    with result_path.open("wb") as result_file:
        process, log_path = cluster.spawn(
            "scenario", "peak", *SHORT_RUN, *SMALL_VOLUMES, "--near", "node-1", "--duration", "5s",
            "--json", stdout=result_file,
        )
    wait_for_phase(log_path, "peak")
    with cluster.pause_daemons("node-1"):
        wait_until(
            lambda: all(
                volume["raft_term"] > 1 for volume in cluster.run_json("volume", "list")
            ),
            "every volume had failed over",
        )
    cluster.kill_daemons("node-1")

    assert process.wait(timeout=60) == 1
    result = json.loads(result_path.read_text())
    assert not result["passed"]
    assert result["counts"]["election_count"] >= 20
    assert result["counts"]["restart_count"] == 1
    assert "election_count=" in log_path.read_text()


def test_pause_through_hook_is_found_by_observer_and_results_merge(start_cluster):
    cluster = start_cluster(7, "512MiB")
    hook_path = cluster.make_path("hook; $(false)")
    hook_path.write_text(HOOK_SCRIPT)
    hook_path.chmod(0o755)
    root_leader = cluster.get_node(cluster.run_json("status")["root"]["leader"])
    options = (*SHORT_RUN, *SMALL_VOLUMES, "--readers", 1, "--near", root_leader["name"])
    result_paths = [cluster.make_path("result.json") for _ in range(2)]
    with result_paths[0].open("wb") as result_file:
        observer, log_path = cluster.spawn(
            "scenario", "pause", *options, "--external", "--baseline", "100ms", "--json",
            stdout=result_file,
        )
    wait_for_phase(log_path, "baseline")

    result_paths[1].write_bytes(cluster.run(
        "scenario", "pause", *options, "--root-leader", "--hook", hook_path, "--baseline", "100ms",
        "--json",
    ).stdout)
    assert observer.wait(timeout=60) == 0, log_path.read_text()

    node_fields = "{name} {address} {anchor_pid} {daemon_pid}".format(**root_leader)
    assert hook_path.with_name(hook_path.name + ".calls").read_text().splitlines() == [
        f"pause {node_fields}",
        f"resume {node_fields}",
    ]
    parts = [json.loads(path.read_text()) for path in result_paths]
    result = cluster.run("scenario", "merge", *[result_paths[0]] * 2, check=False)
    assert "client_id=" in assert_error(result, "invalid_argument")
    # The observer had to start first, so there was no common --start-at.
    parts[1]["start_unix_seconds"] = parts[0]["start_unix_seconds"]
    result_paths[1].write_text(json.dumps(parts[1]))
    plot_path = cluster.make_path("plot.svg")
    total = cluster.run_json("scenario", "merge", *result_paths, "--plot", plot_path)
    for result, volume_count in [(parts[0], 20), (parts[1], 20), (total, 40)]:
        assert result["passed"] and result["fault_nodes"] == [root_leader["name"]]
        assert result["volumes"]["affected"]["volume_count"] == volume_count
        counts = get_nonzero_counts(result)
        assert counts.pop("election_count") >= volume_count
        assert counts.pop("root_election_count") >= 1
        assert counts == dict.fromkeys(
            ["compared_record_count", "verified_volume_count"], volume_count
        )
    assert total["details"]["paused_writer_count"] == 8
    assert get_phases(total)["pause"]["affected"]["reads"]["count"] == sum(
        get_phases(part)["pause"]["affected"]["reads"]["count"] for part in parts
    )
    assert "affected p99" in ElementTree.parse(plot_path).getroot().itertext()


@pytest.mark.parametrize("signal_name", ["SIGINT", "SIGHUP"])
def test_interrupted_pause_resumes_its_daemon_and_deletes_its_volumes(cluster, signal_name):
    process, log_path = cluster.spawn(
        "scenario", "pause", *SHORT_RUN, *SMALL_VOLUMES, "--baseline", 0, "--node", "node-2",
        "--paused-writers", 0, "--duration", "20s",
    )
    daemon = cluster.get_daemon("node-2")
    wait_until(lambda: daemon.status() == "stopped", "node-2 was paused")
    process.send_signal(signal.Signals[signal_name])

    assert process.wait(timeout=15) != 0
    assert "interrupted" in log_path.read_text()
    assert daemon.status() != "stopped"
    assert cluster.run_json("volume", "list") == []


def test_bad_fault_options_change_nothing(cluster, tmp_path):
    options = ("scenario", "anchor-loss", "--volumes", 1, "--warm-up", 0, "--baseline", 0)
    for name in ["client.toml", "secret"]:
        shutil.copy(cluster.directory / name, tmp_path)
    result = cluster.use_config(tmp_path / "client.toml").run(*options, check=False)
    assert "--hook" in assert_error(result, "invalid_argument")
    assert_error(cluster.run(*options, "--fill", "nan", check=False), "invalid_argument")

    for fault_options in [("--node", "node-1", "--domain", "absent"), ("--hook", "false")]:
        result = cluster.run(*options, *fault_options, check=False)
        assert result.returncode == 1 and fault_options[-1] in result.stderr.decode()
    assert [node["state"] for node in cluster.list_nodes()] == ["up"] * 5
    assert cluster.run_json("volume", "list") == []


@pytest.mark.timeout(1800)
def test_anchor_loss_with_survivors_85_percent_full(start_cluster, is_full_size):
    node_count, segment_size, volume_bytes, hot_count, minimum_replica_count = (
        (34, "2304MiB", 16 * MIB, 16, 100) if is_full_size else (12, "256MiB", 4 * MIB, 4, 25)
    )
    cluster = start_cluster(node_count, segment_size)
    lost_node = "node-1"
    hot_volumes = [
        cluster.create_volume(f"hot-{index}", "--near", lost_node, kind="block", size=volume_bytes)
        for index in range(hot_count)
    ]
    for name in hot_volumes:
        assert lost_node in cluster.get_replica_nodes(name)
        cluster.write_volume(name, bytes(volume_bytes))
    load_options = ("--slot-size", volume_bytes // SLOT_COUNT, "--rate", 100)

    with run_checked_load(
        cluster, hot_volumes, *load_options, "--slot-decay", 1, "--discard-share", 0
    ), ThreadPoolExecutor() as executor:
        pending_result = executor.submit(
            cluster.run, "scenario", "anchor-loss", *SHORT_RUN, "--baseline", "1s", "--fill", 85,
            "--volume-size", volume_bytes, "--node", lost_node, "--json", timeout=1500,
        )
        wait_until(
            lambda: get_total_bytes(cluster, "used_bytes")
            >= 0.85 * get_total_bytes(cluster, "capacity_bytes"),
            "the segments were 85% full",
            timeout=600,
        )
        initial_nodes = {node["name"]: node for node in cluster.list_nodes()}
        result = json.loads(pending_result.result().stdout)

    assert min(node["replica_count"] for node in initial_nodes.values()) >= minimum_replica_count
    for name in set(initial_nodes) - {lost_node}:  # An overflow would have restarted the daemon.
        assert cluster.get_daemon(name).pid == initial_nodes[name]["daemon_pid"]
    assert cluster.is_settled()
    assert_within_capacity(cluster)
    assert_replicas_agree(cluster, hot_volumes)
    volume_count = result["volumes"]["fleet"]["volume_count"]
    affected_count = result["volumes"]["affected"]["volume_count"]
    assert result["passed"] and result["fault_nodes"] == [lost_node]
    assert result["counts"]["verified_volume_count"] == volume_count
    assert result["counts"]["compared_record_count"] == volume_count + hot_count
    assert result["counts"]["rebuild_count"] == affected_count > 0
    assert result["checked_bytes"] >= volume_count * volume_bytes
    assert result["details"]["initial_fill_percent"] >= 85
    assert result["details"]["rebuilt_bytes"] >= (affected_count + hot_count) * volume_bytes
