"""The root's answers to operators and the monitor while nodes are silent."""

import itertools

import pytest

from harness.known_issues import GOOGLETEST_FAILURE, mark_known_issue, run_disabled_test
from harness.monitor import Monitor
from harness.processes import pause_processes
from harness.programs import EXIT_CODES, assert_error
from harness.waiting import wait_until


def test_daemon_start_counter_is_absent_instead_of_zero_after_a_root_failover(start_cluster):
    cluster = start_cluster(6, "128MiB")
    nodes = cluster.list_nodes()
    silent_name = next(node["name"] for node in nodes if not node["root_voter"])
    leader_name = next(node["name"] for node in nodes if node["root_leader"])
    monitor = Monitor(cluster)

    with cluster.pause_daemons(silent_name):
        cluster.kill_daemons(leader_name)
        monitor.wait_for_metric(f'ramvol_node_daemon_starts_total{{node="{leader_name}"}}', 2)
        metrics = monitor.get_metrics()

    series = f'ramvol_node_daemon_starts_total{{node="{silent_name}"}}'
    assert metrics.get(series, 1) == 1
    monitor.wait_for_metric(series, 1)


@pytest.mark.long_fault
def test_ttl_of_an_unavailable_volume_is_removed(start_cluster):
    cluster = start_cluster(5, "128MiB")
    cluster.run("volume", "create", "kept", "--size", "1MiB", "--ttl", "1h")

    with cluster.pause_daemons(*cluster.get_replica_nodes("kept")[:2]):
        cluster.wait_for_volume_state("kept", "unavailable")
        update = cluster.run("volume", "update", "kept", "--ttl", "0s", check=False)

    assert_error(update, "unknown_outcome")
    assert cluster.get_volume_info("kept")["ttl_seconds"] is None


@pytest.mark.long_fault
def test_status_says_why_names_are_refused(start_cluster):
    cluster = start_cluster(7, "64MiB")
    nodes = sorted(cluster.list_nodes(), key=lambda node: (node["root_voter"], node["root_leader"]))
    paused_names = [node["name"] for node in nodes[:4]]  # Three voters keep the root's majority.

    def find_lease_problem() -> str | None:
        problems = cluster.run_json("status")["problems"]
        return next((text for text in problems if "lease" in text), None)

    with cluster.pause_daemons(*paused_names):
        problem = wait_until(find_lease_problem, "the lapse of the root's lease")
        creation = cluster.run("volume", "create", "new", "--size", "1MiB", check=False)

    assert all(name in problem for name in paused_names)
    assert "lease" in assert_error(creation, "no_quorum")
    cluster.run("volume", "create", "new", "--size", "1MiB")


@pytest.mark.long_fault
def test_recovery_by_a_minority_needs_force(start_cluster):
    cluster = start_cluster(7, "128MiB")
    names = cluster.get_root_voters()[:4]
    anchors = [cluster.anchors[name] for name in names]  # They would restart their daemons.

    with cluster.pause_daemons(*names), pause_processes(anchors):
        refusal = cluster.run("cluster", "recover-root", check=False)
        assert "--force" in assert_error(refusal, "no_quorum")
        cluster.run("cluster", "recover-root", "--force")
        assert cluster.run_json("status")["unreported_node_count"] == 4
        for node in cluster.list_nodes():
            if node["state"] != "up":
                cluster.run("node", "remove", node["name"])
        cluster.run("node", "remove", "--unknown")
        assert cluster.run_json("status")["unreported_node_count"] == 0


@mark_known_issue("`lost` is false if the root and the volume have left an isolated set of nodes",
                  failure=GOOGLETEST_FAILURE)
def test_loss_is_not_reported_after_both_groups_have_left_the_first_nodes():
    run_disabled_test("sim_test", "FalseLoss.*")


@pytest.mark.long_fault
def test_recovery_without_voters_keeps_the_names_of_silent_nodes(start_cluster):
    cluster = start_cluster(12, "64MiB")
    voters = cluster.get_root_voters()
    for name in map("kept-{}".format, itertools.count()):
        nodes = cluster.get_replica_nodes(cluster.create_volume(name, kind="block", size="1MiB"))
        if not set(nodes) & set(voters):
            break
    cluster.write_volume(name, b"data")
    anchors = [cluster.anchors[node] for node in nodes]  # They would restart their daemons.

    with cluster.pause_daemons(*nodes), pause_processes(anchors):
        cluster.kill_anchors(*voters)
        for voter in voters:
            cluster.launch_anchor(voter)
        assert b"--release-names" in cluster.run("cluster", "recover-root").stderr
        refusal = cluster.run("volume", "create", name, "--size", "1MiB", check=False)
        assert "--release-names" in assert_error(refusal, "no_quorum")
        cluster.run("cluster", "recover-root", "--release-names")
        cluster.create_volume("new", size="1MiB")

    wait_until(lambda: cluster.run_json("status")["unreported_node_count"] == 0, "all reported")
    assert cluster.read_volume(name, 4) == b"data"


@pytest.mark.long_fault
def test_salvage_reports_a_layer_that_was_lost_with_the_root(start_cluster):
    cluster = start_cluster(12, "64MiB")
    cluster.run("volume", "seal", cluster.create_volume("parent", size="1MiB"))
    lost_names = {*cluster.get_root_voters(), *cluster.get_replica_nodes("parent")}
    survivor = min(cluster.anchors.keys() - lost_names)
    cluster.run("volume", "clone", "parent", "clone", "--near", survivor)
    cluster.kill_anchors(*lost_names)
    for name in lost_names:
        cluster.launch_anchor(name)
    cluster.run("cluster", "recover-root", "--force")
    cluster.run("node", "remove", "--unknown")
    wait_until(lambda: cluster.run_json("status")["unreported_node_count"] == 0, "all reported")

    result = cluster.run("volume", "salvage", "clone", "copy", check=False)

    assert "no replica of layer" in assert_error(result, "lost")


def test_deletions_that_two_refusing_nodes_have_missed_are_all_stored(start_cluster):
    cluster = start_cluster(5, "64MiB")
    names = [cluster.create_volume(name, size="1MiB") for name in ("first", "second")]
    cluster.kill_anchors(*cluster.get_replica_nodes("first")[:2])  # A firewall looks the same.

    result = cluster.run("volume", "delete", *names, check=False)

    assert result.returncode == EXIT_CODES["unknown_outcome"]
    assert b"volume first" in result.stderr
    assert cluster.run_json("volume", "list") == []
