"""`ramvol monitor`: its metrics, the alert rules, readiness, and the page in headless Chromium."""

import html
import json
import os
import re
import shutil
import socket
import time
from collections import Counter

import pytest

from harness.front_ends import export_volume
from harness.monitor import Monitor
from harness.processes import pause_processes
from harness.programs import (
    BUILD_DIRECTORY, RAMVOL_ANCHOR, RAMVOLD, REPOSITORY_DIRECTORY, run_command,
)
from harness.waiting import wait_until

ALERT_RULES = REPOSITORY_DIRECTORY / "packaging" / "alerts.yml"
PROMTOOL = shutil.which("promtool", path=f"{BUILD_DIRECTORY}/tools/usr/bin:{os.defpath}")
CHROMIUM = shutil.which("chromium")
needs_promtool = pytest.mark.skipif(not PROMTOOL, reason="`make test` unpacks promtool")
needs_chromium = pytest.mark.skipif(not CHROMIUM, reason="`make test` installs chromium")


def render_page(monitor, profile_directory):
    return run_command(
        *(CHROMIUM, "--headless", "--disable-gpu", "--no-first-run", "--disable-sync"),
        *("--disable-background-networking", "--disable-component-update", "--disable-quic"),
        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
        *(["--no-sandbox"] if os.geteuid() == 0 else []),
        *(f"--user-data-dir={profile_directory}", "--virtual-time-budget=1000", "--dump-dom"),
        f"http://127.0.0.1:{monitor.port}/",
    ).stdout.decode()


@needs_promtool
def test_metrics_follow_the_cluster_and_name_no_volume(cluster):
    monitor = Monitor(cluster)
    cluster.create_volume("private-name", kind="block")
    cluster.write_volume("private-name", bytes(12345))
    leader = cluster.get_leader("private-name")
    monitor.wait_for_metric(f'ramvol_node_written_bytes_total{{node="{leader}"}}', 12345)
    monitor.wait_for_metric('ramvol_volumes{state="healthy"}', 1)
    cluster.kill_daemons(leader)
    monitor.wait_for_metric(f'ramvol_node_daemon_starts_total{{node="{leader}"}}', 2)

    failed_nodes = cluster.get_replica_nodes("private-name")[:2]
    cluster.kill_anchors(*failed_nodes)
    monitor.wait_for_metric('ramvol_volumes{state="unavailable"}', 1)
    monitor.wait_for_metric(f'ramvol_node_up{{node="{failed_nodes[0]}"}}', 0)
    for name in failed_nodes:
        cluster.start_node(name)
    monitor.wait_for_metric('ramvol_volumes{state="lost"}', 1)
    monitor.wait_for_metric("ramvol_volume_losses_total", 1)

    text = monitor.send_request("/metrics")[1]
    run_command(PROMTOOL, "check", "metrics", input=text.encode())
    assert "private-name" not in text
    exported_names = set(re.findall(r"# TYPE (\w+)", text))
    manual = (REPOSITORY_DIRECTORY / "docs" / "monitoring.md").read_text()
    assert set(re.findall(r"(ramvol_\w+?)(?:_bucket)?\b", manual)) == exported_names
    assert set(re.findall(r"ramvol_\w+", ALERT_RULES.read_text())) <= exported_names


def test_write_latency_histogram_counts_each_write_and_shows_a_slow_one(start_cluster):
    cluster = start_cluster(3, "256MiB")
    monitor = Monitor(cluster)
    cluster.create_volume("v", kind="block")
    with export_volume(cluster, "v") as export:
        connection = export.connect_nbd()
        for _ in range(9):
            connection.pwrite(b"fast", 0)
        leader = cluster.get_leader("v")
        followers = set(cluster.get_replica_nodes("v")) - {leader}
        with pause_processes([cluster.get_daemon(name) for name in followers]):
            connection.aio_pwrite(b"slow", 0)
            time.sleep(0.6)
        while connection.aio_in_flight():
            connection.poll(-1)
    name, label = "ramvol_node_write_latency_seconds", f'node="{leader}"'
    # The node may also lead the root group, whose writes count too.
    wait_until(
        lambda: monitor.get_metrics().get(f"{name}_sum{{{label}}}", 0) > 0.3, "the sum was reported"
    )

    metrics = monitor.get_metrics()
    counts = [value for key, value in metrics.items() if key.startswith(f"{name}_bucket{{{label}")]
    write_count = metrics[f"ramvol_node_writes_total{{{label}}}"]
    assert counts == sorted(counts) and counts[-1] == write_count >= 10
    assert metrics[f"{name}_count{{{label}}}"] == write_count
    assert 0 < metrics[f'{name}_bucket{{{label},le="0.1"}}'] < write_count


@needs_promtool
def test_each_alert_fires_alone_and_has_a_runbook(tmp_path):
    healthy_series = {
        "ramvol_root_up": "1x20",
        "ramvol_root_healthy": "1x20",
        "ramvol_capacity_bytes": "1000x20",
        "ramvol_reserved_bytes": "850x20",
        'ramvol_node_up{node="a"}': "1x20",
        'ramvol_node_reserved_bytes{node="a"}': "10x20",
        'ramvol_node_daemon_starts_total{node="a"}': "1x10 2x9",
        'ramvol_volumes{state="degraded"}': "0x10 5x9",
    }
    faults = [
        (None, {}),
        ("RamvolVolumeLost", {'ramvol_volumes{state="lost"}': "1x20"}),
        ("RamvolVolumeLost", {"ramvol_volume_losses_total": "0x15 1x4"}),
        ("RamvolVolumeUnavailable", {'ramvol_volumes{state="unavailable"}': "1x20"}),
        ("RamvolVolumeDegraded", {'ramvol_volumes{state="degraded"}': "1x20"}),
        ("RamvolVolumeDegraded", {"ramvol_root_healthy": "0x20"}),
        ("RamvolVolumeNearlyFull", {"ramvol_nearly_full_volumes": "1x20"}),
        ("RamvolRebuildReserveLow", {"ramvol_reserved_bytes": "890x20"}),
        ("RamvolRebuildReserveLow", {'ramvol_node_reserved_bytes{node="a"}': "100x20"}),
        ("RamvolRebuildReserveLow", {'ramvol_rebuild_volumes{state="blocked"}': "1x20"}),
        ("RamvolDaemonCrashLoop", {'ramvol_node_daemon_starts_total{node="a"}': "1+1x20"}),
        ("RamvolNodeDown", {'ramvol_node_up{node="a"}': "0x20"}),
        ("RamvolRootUnavailable", {"ramvol_root_up": "0x20"}),
        ("RamvolRootUnavailable", {"ramvol_root_up": "_x20"}),
    ]
    query = {"expr": 'count by (alertname) (ALERTS{alertstate="firing"})', "eval_time": "20m"}
    tests = []
    for alert, changes in faults:
        series = [{"series": key, "values": row} for key, row in (healthy_series | changes).items()]
        samples = [{"labels": f'{{alertname="{alert}"}}', "value": 1}] if alert else []
        queries = [{**query, "exp_samples": samples}]
        tests.append({"interval": "1m", "input_series": series, "promql_expr_test": queries})
    test_path = tmp_path / "alerts_test.yml"
    test_path.write_text(json.dumps({"rule_files": [str(ALERT_RULES)], "tests": tests}))

    run_command(PROMTOOL, "test", "rules", test_path)

    rules = ALERT_RULES.read_text()
    alerts = re.findall(r"alert: (\w+)", rules)
    runbooks = (REPOSITORY_DIRECTORY / "docs" / "runbooks.md").read_text()
    assert set(alerts) == {alert for alert, _ in faults if alert}
    assert re.findall(r"^## (\w+)", runbooks, re.MULTILINE) == alerts
    assert re.findall(r"runbooks.md#(\w+)", rules) == [alert.lower() for alert in alerts]


def test_readiness_follows_the_root_group_and_each_node(start_cluster):
    cluster = start_cluster(3, "256MiB")
    monitor = Monitor(cluster)
    assert monitor.send_request("/readyz?node=node-1") == (200, "ok\n")
    assert monitor.send_request("/readyz?node=absent")[0] == 503

    cluster.kill_anchors("node-1")
    wait_until(lambda: monitor.send_request("/readyz?node=node-1")[0] == 503, "node-1 was down")
    assert monitor.send_request("/readyz")[0] == 200
    with cluster.pause_daemons("node-2"):
        wait_until(lambda: monitor.get_metrics() == {"ramvol_root_up": 0}, "the root was down")
        status, reason = monitor.send_request("/readyz")
        assert status == 503 and reason.startswith("no_quorum")
        assert monitor.send_request("/healthz") == (200, "ok\n")
    wait_until(lambda: monitor.send_request("/readyz")[0] == 200, "the root was back")


def test_monitor_follows_its_seeds_into_a_new_cluster(start_cluster):
    cluster = start_cluster(3, "256MiB")
    monitor = Monitor(cluster)
    nodes = cluster.list_nodes()
    cluster.kill_anchors(*cluster.anchors)
    wait_until(lambda: monitor.send_request("/readyz")[0] == 503, "the root was down")

    for node in nodes:
        _, log_path = cluster.spawn(
            *("--secret-file", cluster.directory / "secret", "--name", f"new-{node['name']}"),
            *("--listen", node["address"], "--segment-size", "256MiB", "--allow-overcommit"),
            program=RAMVOL_ANCHOR)
        wait_until(lambda: "ready address" in log_path.read_text(), "the anchor was ready")
    cluster.run("cluster", "init")

    wait_until(lambda: monitor.send_request("/readyz?node=new-node-0")[0] == 200, "it was ready")


def test_server_is_read_only_and_refuses_an_endless_request(start_cluster):
    cluster = start_cluster(3, "256MiB")
    assert b"127.0.0.1:7401" in cluster.run("monitor", "--help").stdout
    monitor = Monitor(cluster)
    listeners = [entry for entry in monitor.process.connections() if entry.status == "LISTEN"]
    assert [entry.laddr.ip for entry in listeners] == ["127.0.0.1"]
    assert monitor.send_request("/metrics", "POST")[0] == 405
    assert monitor.send_request("/../secret")[0] == 404

    for prefix in [b"GET /", b"GET / HTTP/1.1\r\nName: "]:
        with socket.create_connection(("127.0.0.1", monitor.port), timeout=30) as connection:
            with pytest.raises(ConnectionError):
                connection.sendall(prefix + b"x" * (64 << 20))
    assert monitor.send_request("/healthz")[0] == 200


def test_log_has_one_line_for_a_state_change_or_attach_and_none_for_reads_and_writes(cluster):
    def read_lines():
        paths = sorted(cluster.directory.glob("node-*.log"))
        return [line for path in paths for line in path.read_text().splitlines()]

    cluster.create_volume("v", kind="block")
    cluster.write_volume("v", b"first")
    cluster.wait_until_settled()
    initial_lines = read_lines()
    requests_per_attach = 16  # Both commands transfer chunks of 1 MiB.
    for _ in range(10):
        cluster.write_volume("v", cluster.read_volume("v", requests_per_attach << 20))
    new_lines = Counter(read_lines()) - Counter(initial_lines)
    messages = Counter(line.split(" info: ")[-1].split(" result=ok ")[0] for line in new_lines)
    assert set(messages) == {"audit: action=attach_reader", "audit: action=attach_writer"}
    # Each answer to an attach has a line, and a client may repeat an attach at another replica.
    assert all(10 <= count < 10 * requests_per_attach / 2 for count in messages.values())

    cluster.run("node", "drain", "node-4")
    cluster.run("node", "drain", "node-4")
    assert len([line for line in read_lines() if line.endswith("node=node-4 is draining")]) == 1


@needs_chromium
def test_page_shows_the_largest_tenants_and_keys(cluster, tmp_path):
    cluster.run("tenant", "create", "red", "--quota", "1GiB")
    cluster.create_volume("volume", "--tenant", "red")
    directory = cluster.make_path("cache")
    cluster.run("run", "--tenant", "red", "--size", "8MiB", "--cache", f"deps/main:{directory}",
                "--", "touch", directory / "file")

    page = render_page(Monitor(cluster), tmp_path / "profile").replace("&nbsp;", " ")

    assert re.search(r"<td>red</td><td>[\d.]+ MiB</td><td>1 GiB</td>", page)
    assert "<td>deps/main</td><td>red</td>" in page


@needs_chromium
def test_page_names_the_key_of_an_unhealthy_cache(cluster, tmp_path):
    job = ("run", "--size", "1MiB", "--cache", f"deps/main:{tmp_path}/cache", "--")
    cluster.run(*job, "touch", tmp_path / "cache/file")
    version_name = cluster.run_json("cache", "list")[0]["volume"]
    process, log_path = cluster.spawn(*job, "sh", "-c", "echo started; sleep 600")
    wait_until(lambda: "started" in log_path.read_text(), "the command started")
    monitor = Monitor(cluster)
    with cluster.pause_daemons(cluster.get_replica_nodes(version_name)[0]):
        monitor.wait_for_metric('ramvol_volumes{state="degraded"}', 2)
        page = render_page(monitor, tmp_path)
    process.terminate()
    process.wait(30)
    assert f"<td>{version_name} of cache deps/main</td>" in page
    assert "<td>a job's clone of cache deps/main</td>" in page


@needs_chromium
def test_page_shows_fill_health_and_progress_and_keeps_markup_as_text(cluster, tmp_path):
    markup = "<img src=x onerror=document.title=1>"
    daemon_path = cluster.directory / markup
    shutil.copy(RAMVOLD, daemon_path)
    cluster.create_volume("large", size="512MiB")
    failed_node = cluster.get_replica_nodes("large")[0]
    monitor = Monitor(cluster)
    cluster.run("cluster", "upgrade", "--daemon", daemon_path, "--rate", 0.001, "--no-wait")
    monitor.wait_for_metric("ramvol_upgraded_nodes", 1)
    cluster.kill_anchors(failed_node)
    monitor.wait_for_metric(f'ramvol_node_up{{node="{failed_node}"}}', 0)
    monitor.wait_for_metric('ramvol_volumes{state="degraded"}', 1)

    page = render_page(monitor, tmp_path)

    assert "Needs attention" in page and "<title>ramvol</title>" in page
    assert len(re.findall(r'class="node up" title="node-\d: up', page)) == 4
    assert re.search(rf'class="node (suspect|dead)" title="{failed_node}: ', page)
    assert re.search(r"--reserved: 5\d%", page)
    assert re.search(r'<dt>Upgrade</dt><dd><progress max="\d" value="\d">', page)
    assert html.escape(markup) in page and "<img" not in page
