"""bench/fleet.py: the rules of its report, and a run on five network namespaces."""

import contextlib
import gzip
import json
import os
import re
import secrets
import sys
import time
from pathlib import Path

import pytest

from harness.known_issues import mark_known_issue
from harness.namespace_cluster import NamespaceCluster, get_ip_address
from harness.programs import BUILD_DIRECTORY, REPOSITORY_DIRECTORY, run_command
from harness.waiting import wait_until

FLEET_SCRIPT = REPOSITORY_DIRECTORY / "bench" / "fleet.py"
HOST_NAMES = [f"node-{index}" for index in range(5)]
RUN_OPTIONS = ("--plan", "start:10,fill:15,attach:15,steady:10,upgrade:20,pause:20,cut:15,"
               "cache:10,starts+peak-starts+kill-root:30", "--jobs", "python", "--fill-percent", 5,
               "--nodes", 2, "--segment-mib", 1024, "--cache-mib", 16, "--volumes", 10,
               "--write-rate", 200)
CAPPED_RUN_OPTIONS = ("--plan", "start:5,fill:10,attach:10,steady:10,upgrade+cap:20,steady:20,"
                      "pause:20,cut:15,kill-root:30", "--jobs", "python", "--fill-percent", 10,
                      "--nodes", 2, "--volumes", 10)
PHASE_NAMES = ["start", "fill", "attach", "steady", "pause"]  # Of 10 s each.
VOLUME_NODES = ["node-0-0", "node-1-0", "node-4-0"]


def run_report(output_directory, directories):
    return run_command(sys.executable, FLEET_SCRIPT, "report", "--build", BUILD_DIRECTORY,
                       "--output", output_directory, *directories, check=False)


def write_results(directory, events, paused_node, attach_time):
    """Each of `events` is (time, kind), and concerns one volume on VOLUME_NODES."""
    volume = {"name": "bench-load", "nodes": VOLUME_NODES, "attached": True, "state": "healthy"}
    node = {"cell": 1, "state": "up", "used_bytes": 0, "segment_bytes": 1}
    common = {
        "machine_count": 5, "errors": {}, "samples": [],
        "phases": [{"name": name, "start_time": 10 * index, "end_time": 10 * index + 10}
                   for index, name in enumerate(PHASE_NAMES)],
        "cells_by_node": {f"node-{index}-0": 1 for index in range(5)},
        "first_snapshot": {"nodes": [node], "volumes": {"7": volume}},
        "load": {"start_unix_seconds": attach_time, "series": []}}
    records = {
        "events": [{"time": time, "kind": kind, "node": "node-0-0", "arguments": ["7", "2"]}
                   for time, kind in events],
        "faults": [{"fault": "pause", "nodes": [paused_node], "start_time": 40, "end_time": 50}]}
    for index in range(5):
        result = {**common, "index": index, **(records if index == 0 else {})}
        (directory / str(index)).mkdir()
        (directory / str(index) / "result.json.gz").write_bytes(
            gzip.compress(json.dumps(result).encode()))
    return [directory / str(index) for index in range(5)]


@pytest.mark.parametrize("events, paused_node, attach_time, failure", [
    ([(41, "election")], "node-4-0", 25, None),
    ([(41, "election")], "node-2-0", 25, b"FAILED pause: election"),
    ([(35, "election")], "node-4-0", 25, b"FAILED steady: election"),
    ([(35, "transfer"), (35.1, "election")], "node-4-0", 36, None),
    ([(35, "transfer"), (35.1, "election")], "node-4-0", 25, b"FAILED steady: election"),
    ([(5, "root leader"), (35, "transfer"), (35.1, "election")], "node-4-0", 25, None),
    ([(5, "root leader"), (35, "election")], "node-4-0", 25, b"FAILED steady: election"),
    ([(41, "crash")], "node-4-0", 25, b"FAILED pause: crash"),
])
def test_report_permits_only_the_events_that_a_fault_or_a_new_writer_explains(
    tmp_path, events, paused_node, attach_time, failure
):
    directories = write_results(tmp_path, events, paused_node, attach_time)
    report = run_report(tmp_path / "check", directories)
    assert report.returncode == bool(failure), report.stdout + report.stderr
    assert failure in report.stdout if failure else b"FAILED" not in report.stdout


@pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")
@pytest.mark.parametrize("run_options", [
    pytest.param(RUN_OPTIONS, id="uncapped"),
    pytest.param(CAPPED_RUN_OPTIONS, id="capped",
                 marks=mark_known_issue("an upgrade beside a capped link can cause elections",
                                        failure="report.returncode == 0")),
])
def test_run_on_five_namespaces_has_no_failure(
    cluster_directory_factory, is_full_size, run_options
):
    if not is_full_size:
        pytest.skip("needs --full-size")
    network = NamespaceCluster(cluster_directory_factory())
    secret_path = network.make_path("secret")
    secret_path.touch(mode=0o600)
    secret_path.write_text(secrets.token_hex(32))
    directories = [network.make_path(name) for name in HOST_NAMES]
    result_paths = [directory / "result.json.gz" for directory in directories]
    options = ("--hosts", ",".join(map(get_ip_address, HOST_NAMES)), "--secret-file", secret_path,
               "--start-at", time.time() + 1, "--build", BUILD_DIRECTORY, *run_options)
    with contextlib.ExitStack() as stack:
        stack.callback(network.stop)
        network.create_network(HOST_NAMES)
        for index, (name, directory) in enumerate(zip(HOST_NAMES, directories)):
            network.hosts[name].spawn(FLEET_SCRIPT, "run", *options, "--host-index", index,
                                      "--output", directory, program=Path(sys.executable))
        wait_until(lambda: all(map(Path.exists, result_paths)), "every machine had a result", 240)

    report = run_report(network.make_path("check"), directories)
    assert report.returncode == 0, report.stdout + report.stderr
    assert re.search(rb"kill-root:30 \| +[1-9]\d* \| +\d+ \| +1 \|", report.stdout)
    assert (b"the busiest node sent" in report.stdout) == ("--cache-mib" in run_options)
