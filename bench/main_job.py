#!/usr/bin/python3
"""Starts the main job many times at once on many machines, and shows where the time goes.

`run` needs root. docs/main-job.md describes the rounds and the report.
"""

import argparse
import contextlib
import gzip
import json
import os
import resource
import socket
import statistics
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil

from suite import tcp_server
from suite.arguments import parse_count
from suite.environment import BenchmarkError, create_directory, enter_namespaces, report_progress
from suite.fleet_machine import Machine
from suite.fleet_plan import MIN_MACHINE_COUNT, JsonObject, Phase, sleep_until
from suite.fleet_report import RESULT_NAME
from suite.main_job_report import MainJobReport
from suite.main_job_round import SPAWN_SECONDS, Round, Tree
from suite.network import ROUND_TRIP_SAMPLE_COUNT, Host, time_transfers

DEFAULT_PLAN = "start:25,tcp:10,tmpfs:25,volume+barrier:120"
STORAGE_NAMES = ("tmpfs", "volume", "output")
FEATURE_NAMES = ("barrier", "cache", "restart", "lose")
NOTIFICATION_PORT = tcp_server.PORT + 1
TCP_CONNECTION_COUNT = 4
TCP_TRANSFER_BYTES = 4 << 20
RESTARTED_MACHINE_STRIDE = 10
RECORDER_NICENESS = -15


class SampledMachine(Machine):
    """Adds the CPU time of each kind of long-lived process to the samples, in milliseconds."""

    def __init__(self, arguments: argparse.Namespace, stack: contextlib.ExitStack) -> None:
        super().__init__(arguments, stack)
        self._totals = dict.fromkeys(["daemon_ms", "root_ms", "root_wait_ms", "runnable"], 0)
        self._previous_by_pid: dict[int, tuple[int, int]] = {}

    def _add_daemon_times(self) -> None:
        root_leader = self.find_root_leader()
        for name in self.anchors:
            with contextlib.suppress(psutil.Error, OSError, IndexError):  # It may have ended.
                daemon = self.find_daemon(name)
                cpu_ms = round(1000 * sum(daemon.cpu_times()[:2]))
                wait_ms = int(Path(f"/proc/{daemon.pid}/schedstat").read_text().split()[1]) // 10**6
                previous_cpu_ms, previous_wait_ms = self._previous_by_pid.get(daemon.pid, (0, 0))
                self._previous_by_pid[daemon.pid] = cpu_ms, wait_ms
                self._totals["daemon_ms"] += cpu_ms - previous_cpu_ms
                if name == root_leader:
                    self._totals["root_ms"] += cpu_ms - previous_cpu_ms
                    self._totals["root_wait_ms"] += wait_ms - previous_wait_ms

    def _read_counters(self) -> dict[str, int]:
        self._add_daemon_times()
        self._totals["runnable"] += int(Path("/proc/loadavg").read_text().split()[3].split("/")[0])
        cpu_times, disks = psutil.cpu_times(), psutil.disk_io_counters()
        return super()._read_counters() | self._totals | {
            "idle_ms": round(1000 * cpu_times.idle), "disk_wait_ms": round(1000 * cpu_times.iowait),
            "disk_bytes": disks.read_bytes + disks.write_bytes if disks else 0,
            "recorder_ms": round(1000 * time.process_time())}

    def get_next_host(self, distance: int = 1) -> Host:
        index = (self.index + distance) % len(self.addresses)
        return Host(index, self.addresses[index])


def measure_tcp(machine: SampledMachine, phase: Phase) -> JsonObject:
    """All machines send at once, so the rate includes the cost of receiving as much."""
    round_trips = time_transfers(machine.get_next_host(), 0, 1, ROUND_TRIP_SAMPLE_COUNT)

    def send_bytes(distance: int) -> int:
        byte_count = 0
        while time.time() < phase.end_time - 1:
            time_transfers(machine.get_next_host(distance), TCP_TRANSFER_BYTES, 1, 1)
            byte_count += TCP_TRANSFER_BYTES
        return byte_count

    sleep_until(phase.start_time + 2)
    start_time = time.time()
    with ThreadPoolExecutor(TCP_CONNECTION_COUNT) as executor:
        byte_count = sum(executor.map(send_bytes, range(1, TCP_CONNECTION_COUNT + 1)))
    return {"start_time": start_time, "end_time": time.time(), "byte_count": byte_count,
            "round_trip_seconds": statistics.median(round_trips)}


def cause_fault(machine: Machine, features: list[str]) -> None:
    if "restart" in features and machine.index % RESTARTED_MACHINE_STRIDE == 0:
        for name in machine.anchors:
            machine.find_daemon(name).kill()
    if "lose" in features and machine.index == len(machine.addresses) - 1:
        next(anchor for anchor in machine.anchors.values() if anchor.poll() is None).kill()


def run_phases(machine: SampledMachine, stack: contextlib.ExitStack) -> list[JsonObject]:
    arguments = machine.arguments
    tree = Tree(arguments.tree, arguments.files, create_directory(stack))
    listener = stack.enter_context(socket.create_server((machine.get_address(), NOTIFICATION_PORT)))
    machine.start_process("tcp", sys.executable, tcp_server.__file__, machine.get_address())
    sleep_until(arguments.start_at)
    machine.start_nodes()
    os.nice(RECORDER_NICENESS)
    threading.Thread(target=machine.record_samples, daemon=True).start()
    node_count = len(machine.form_cluster().cells_by_node)
    next_machine = stack.enter_context(
        socket.create_connection((machine.get_next_host().address, NOTIFICATION_PORT)))
    next_machine.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    listener.settimeout(machine.phases[0].get_seconds())
    previous_machine = stack.enter_context(listener.accept()[0])
    results = []
    for phase in machine.phases[1:]:
        sleep_until(phase.start_time)
        if phase.name == "tcp":
            result = measure_tcp(machine, phase)
        else:
            threading.Timer(SPAWN_SECONDS + arguments.fault_delay, cause_fault,
                            [machine, phase.name.split("+")]).start()
            with contextlib.ExitStack() as round_stack:
                result = Round(machine, tree, phase, round_stack).run_jobs(previous_machine,
                                                                           next_machine)
        report_progress(f"{phase.name} took {time.time() - phase.start_time:.1f} s")
        results.append(result | {"name": phase.name, "node_count": node_count})
    sleep_until(machine.end_time + 1)  # Other machines may still need these nodes.
    return results


def run_machine(arguments: argparse.Namespace) -> int:
    if len(arguments.hosts) < MIN_MACHINE_COUNT:
        raise BenchmarkError(f"--hosts needs at least {MIN_MACHINE_COUNT} machines")
    if not 0 <= arguments.host_index < len(arguments.hosts):
        raise BenchmarkError(f"--host-index {arguments.host_index} is not an index in --hosts")
    enter_namespaces(sorted(os.sched_getaffinity(0)), has_private_network=False)
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    arguments.output.mkdir(parents=True)
    with contextlib.ExitStack() as stack:
        machine = SampledMachine(arguments, stack)
        result = {"index": machine.index, "machine_count": len(machine.addresses),
                  "core_count": os.cpu_count(), "rounds": run_phases(machine, stack),
                  "samples": machine.samples, "events": list(machine.read_events())}
        (arguments.output / RESULT_NAME).write_bytes(gzip.compress(json.dumps(result).encode()))
    return 0


def print_report(arguments: argparse.Namespace) -> int:
    report = MainJobReport(arguments.inputs)
    print(report.format_report())
    return 1 if report.failure_count else 0


def parse_plan(text: str) -> list[tuple[str, int]]:
    steps = [(name, int(seconds)) for name, seconds in
             (step.split(":") for step in text.split(","))]
    if [name for name, _ in steps[:3]] != ["start", "tcp", "tmpfs"]:
        raise argparse.ArgumentTypeError("the first phases must be start, tcp and tmpfs")
    for name, _ in steps[3:]:
        storage, *features = name.split("+")
        if storage not in STORAGE_NAMES or not set(features) <= set(FEATURE_NAMES):
            raise argparse.ArgumentTypeError(f"{name!r} is not one of {STORAGE_NAMES}, followed "
                                             f"by any of {FEATURE_NAMES}, joined by +")
    return steps


def parse_path(text: str) -> Path:
    return Path(text).resolve()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    run = commands.add_parser("run", help="take part in a run; use the same options everywhere",
                              formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    run.set_defaults(function=run_machine, initial_build=None)
    add = run.add_argument
    add("--hosts", required=True, help=f"all machines, at least {MIN_MACHINE_COUNT}",
        type=lambda text: [socket.gethostbyname(name) for name in text.split(",")])
    add("--host-index", type=int, required=True, help="this machine's index in --hosts")
    add("--secret-file", type=parse_path, required=True, help="a new secret, the same everywhere")
    add("--start-at", type=float, required=True, help="the start of the plan, in Unix seconds")
    add("--output", type=parse_path, required=True, help="a directory to create")
    add("--build", type=parse_path, default=Path(__file__).resolve().parents[1] / "build",
        help="the build directory")
    add("--plan", type=parse_plan, default=DEFAULT_PLAN, help="a list of NAME:SECONDS")
    add("--nodes", type=parse_count, default=8, help="per machine")
    add("--segment-mib", type=parse_count, default=768, help="of each node")
    add("--jobs", type=parse_count, default=300, help="per machine and round")
    add("--tree", type=parse_path, default="/usr/include/linux", help="has the jobs' input")
    add("--files", type=parse_count, default=300, help="of --tree, for each job")
    add("--volume-size", default="4MiB", help="of each volume, output and cache")
    add("--fault-delay", type=float, default=10, help="seconds from the jobs' start to a fault")
    report = commands.add_parser("report", help="merge and check the machines' outputs")
    report.set_defaults(function=print_report)
    report.add_argument("inputs", type=parse_path, nargs="+", help="the outputs of `run`")
    arguments = parser.parse_args()
    return int(arguments.function(arguments))


if __name__ == "__main__":
    try:
        sys.exit(main())
    except (BenchmarkError, OSError) as failure:
        sys.exit(f"error: {failure}")
