"""bench/fleet.py on five network namespaces."""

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

from harness.namespace_cluster import NamespaceCluster, get_ip_address
from harness.programs import BUILD_DIRECTORY, REPOSITORY_DIRECTORY, run_command
from harness.waiting import wait_until

FLEET_SCRIPT = REPOSITORY_DIRECTORY / "bench" / "fleet.py"
HOST_NAMES = [f"node-{index}" for index in range(5)]
SHORT_OPTIONS = ("--plan", "start:4,fill:0,attach:1,steady:1,starts+upgrade:2,kill-root:3",
                 "--jobs", "", "--observers", 0, "--fill-percent", 0, "--nodes", 1,
                 "--write-rate", 20)
FULL_OPTIONS = ("--plan", "start:5,fill:10,attach:10,steady:10,upgrade+cap:20,steady:20,pause:20,"
                "cut:15,kill-root:30", "--jobs", "python", "--fill-percent", 10, "--nodes", 2)


@pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")
def test_report_permits_only_the_elections_that_a_fault_explains(
    cluster_directory_factory, is_full_size
):
    network = NamespaceCluster(cluster_directory_factory())
    secret_path = network.make_path("secret")
    secret_path.touch(mode=0o600)
    secret_path.write_text(secrets.token_hex(32))
    directories = [network.make_path(name) for name in HOST_NAMES]
    result_paths = [directory / "result.json.gz" for directory in directories]
    options = ("--hosts", ",".join(map(get_ip_address, HOST_NAMES)), "--secret-file", secret_path,
               "--start-at", time.time() + 1, "--build", BUILD_DIRECTORY, "--volumes", 10,
               *(FULL_OPTIONS if is_full_size else SHORT_OPTIONS))
    with contextlib.ExitStack() as stack:
        stack.callback(network.stop)
        network.create_network(HOST_NAMES)
        for index, (name, directory) in enumerate(zip(HOST_NAMES, directories)):
            network.hosts[name].spawn(FLEET_SCRIPT, "run", *options, "--host-index", index,
                                      "--output", directory, program=Path(sys.executable))
        wait_until(lambda: all(map(Path.exists, result_paths)), "every machine had a result", 240)

    def run_report(**options):
        return run_command(sys.executable, FLEET_SCRIPT, "report", "--build", BUILD_DIRECTORY,
                           "--output", network.make_path("check"), *directories, **options)

    assert re.search(rb"kill-root:\d+ \| +[1-9]\d* \| +1 \|", run_report().stdout)

    for path in result_paths:
        result = json.loads(gzip.decompress(path.read_bytes()))
        path.write_bytes(gzip.compress(json.dumps({**result, "faults": []}).encode()))
    report = run_report(check=False)
    assert report.returncode == 1
    assert b"FAILED kill-root: election" in report.stdout
