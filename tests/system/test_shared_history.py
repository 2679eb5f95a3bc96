"""The history workload for several machines, with two simulated machines on this one."""

import json
import re
import socket
import sys
import time
from pathlib import Path

from harness.processes import pause_processes
from harness.programs import run_command
from harness.waiting import wait_until

MODULE_OPTIONS = ("-m", "harness.shared_workload")
WORKING_DIRECTORY = Path(__file__).parent


def shift_reference_times(path, nanoseconds):
    samples = [map(int, line.split()) for line in path.read_text().splitlines()]
    path.write_text("".join(f"{send} {time + nanoseconds} {end}\n" for send, time, end in samples))


def test_merged_history_orders_the_clients_of_two_machines(cluster):
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.bind(("127.0.0.1", 0))
        reference = f"127.0.0.1:{probe.getsockname()[1]}"

    def start(command, output_directory, *extra_options):
        options = ("--config", cluster.config_path, "--reference", reference, "--seconds", 4)
        options += extra_options
        arguments = (*MODULE_OPTIONS, command, *options, "--output", output_directory)
        return cluster.spawn(*arguments, program=Path(sys.executable), cwd=WORKING_DIRECTORY)

    def run_checker(*options):
        arguments = (*MODULE_OPTIONS, "check", "--output", cluster.make_path("all"), *options)
        return run_command(sys.executable, *arguments, check=False, cwd=WORKING_DIRECTORY)

    reference_process, reference_log = start("reference", cluster.make_path("reference"))
    wait_until(lambda: "serving" in reference_log.read_text(), "the volumes were created")
    directories = [cluster.make_path("machine"), cluster.make_path("machine")]
    start_seconds = time.time()
    with pause_processes([reference_process]):  # Both loads begin with its first answer.
        recorders = [start("record", directory, "--cache-jobs", 1) for directory in directories]
        for directory in directories:
            wait_until((directory / "clock.txt").exists, f"{directory.name} had started")
    for process, log_path in recorders:
        assert process.wait(60) == 0, log_path.read_text()

    faults_path = cluster.make_path("faults.txt")
    faults_path.write_text(f"no_quorum {start_seconds - 60} {start_seconds - 1} *\n")
    result = run_checker("--faults", faults_path, *directories)
    assert result.returncode == 0, result.stderr
    assert json.loads(result.stdout)["counts"]["mount.write.ok"] > 0
    assert json.loads(result.stdout)["counts"]["cache.restored"] > 0

    faults_path.write_text(f"no_quorum {start_seconds} {time.time()} *\n")
    assert b"success_without_quorum" in run_checker("--faults", faults_path, *directories).stderr

    shift_reference_times(directories[0] / "clock.txt", 1_000_000_000)
    assert re.search(b"stale_read|read_before_write", run_checker(*directories).stderr)
