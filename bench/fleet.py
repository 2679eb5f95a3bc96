#!/usr/bin/python3
"""Runs nodes, block load, whole jobs and histories on many machines, through scheduled faults.

`run` needs root. docs/fleet-runs.md describes the phases and the report.
"""

import argparse
import contextlib
import dataclasses
import functools
import gzip
import json
import os
import socket
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from suite import fleet_cache, fleet_load
from suite.arguments import parse_count
from suite.environment import WORK_DIRECTORY, BenchmarkError, enter_namespaces, report_progress
from suite.fleet_faults import cause_faults
from suite.fleet_machine import Machine
from suite.fleet_plan import (COORDINATOR_INDEX, FAULT_NAMES, LOAD_NAMES, MIN_MACHINE_COUNT,
                              JsonObject, Layout, parse_plan, sleep_until)
from suite.fleet_report import RESULT_NAME, FleetReport
from suite.job_definitions import WHOLE_JOBS

DEFAULT_PLAN = ("start:30,fill:60,attach:75,steady:25,upgrade:608,pause:25,cut:30,cache:120,"
                "starts:15,starts+peak-starts:20,starts+pause-root:25,starts+kill-root:15,"
                "steady:25,upgrade+cap:70,steady:25,cap-root:60,steady:25,lose:50")


def take_snapshot(machine: Machine, _layout: Layout, phase_index: int) -> JsonObject:
    if machine.index != COORDINATOR_INDEX:
        return {}
    sleep_until(machine.phases[phase_index].end_time)
    return machine.take_snapshot()


# Each runs on its own thread, and its return value has that key in the machine's result.
TASKS: dict[str, Callable[[Machine, Layout], object]] = {
    "load": fleet_load.run_block_load,
    "fill": fleet_load.fill_cells,
    "short_jobs": fleet_load.start_short_jobs,
    "driver_jobs": fleet_load.start_driver_jobs,
    "cache_traffic": fleet_cache.measure_cache_traffic,
    "cache_jobs": fleet_cache.read_cache,
    "jobs": fleet_load.repeat_jobs,
    "history": fleet_load.record_history,
    "faults": cause_faults,
    "first_snapshot": functools.partial(take_snapshot, phase_index=2),
    "last_snapshot": functools.partial(take_snapshot, phase_index=-1),
}


def run_tasks(machine: Machine) -> JsonObject:
    layout = machine.form_cluster()
    report_progress(f"{len(layout.cells_by_node)} nodes had joined "
                    f"{time.time() - machine.arguments.start_at:.1f} s after --start-at")
    result: JsonObject = {
        "index": machine.index, "machine_count": layout.machine_count, "errors": {},
        "phases": [dataclasses.asdict(phase) for phase in machine.phases],
        "cells_by_node": layout.cells_by_node, "samples": machine.samples}
    with ThreadPoolExecutor(len(TASKS) + 1) as executor:
        executor.submit(machine.record_samples)
        futures = {key: executor.submit(task, machine, layout) for key, task in TASKS.items()}
    for key, future in futures.items():
        if error := future.exception():
            result["errors"][key] = repr(error)
        else:
            result[key] = future.result()
    return result | {"events": list(machine.read_events())}


def run_machine(arguments: argparse.Namespace) -> int:
    if len(arguments.hosts) < MIN_MACHINE_COUNT:
        raise BenchmarkError(f"--hosts needs at least {MIN_MACHINE_COUNT} machines")
    if not 0 <= arguments.host_index < len(arguments.hosts):
        raise BenchmarkError(f"--host-index {arguments.host_index} is not an index in --hosts")
    enter_namespaces(sorted(os.sched_getaffinity(0)), has_private_network=False)
    os.umask(0o022)
    os.environ["TMPDIR"] = str(WORK_DIRECTORY)
    arguments.output.mkdir(parents=True)
    with contextlib.ExitStack() as stack:
        machine = Machine(arguments, stack)
        sleep_until(arguments.start_at)
        machine.start_nodes()
        result = run_tasks(machine)
        partial_path = arguments.output / f"{RESULT_NAME}.partial"
        partial_path.write_bytes(gzip.compress(json.dumps(result).encode()))
        partial_path.rename(arguments.output / RESULT_NAME)
        report_progress(f"the result was written {time.time() - machine.end_time:.1f} s after the "
                        "last phase")
        sleep_until(machine.end_time + arguments.linger)
    return 0


def print_report(arguments: argparse.Namespace) -> int:
    report = FleetReport(arguments.inputs)
    print(report.format_report(), flush=True)
    histories = [path for directory in arguments.inputs for path in directory.glob("history-*")]
    if not histories:
        return 1 if report.failures else 0
    arguments.output.mkdir(parents=True)
    (arguments.output / "faults.txt").write_text(report.format_history_faults())
    checker = subprocess.run(
        [sys.executable, "-m", "harness.shared_workload", "check", "--faults",
         arguments.output / "faults.txt", "--output", arguments.output / "merged", *histories],
        cwd=fleet_load.HARNESS_DIRECTORY,
        env={**os.environ, "RAMVOL_BUILD_DIRECTORY": str(arguments.build)})
    return 1 if report.failures or checker.returncode else 0


def parse_path(text: str) -> Path:
    return Path(text).resolve()


def parse_jobs(text: str) -> list[str]:
    names = list(filter(None, text.split(",")))
    if not set(names) <= set(WHOLE_JOBS):
        raise argparse.ArgumentTypeError(f"{text} is not a subset of {','.join(WHOLE_JOBS)}")
    return names


def add_run_options(command: argparse.ArgumentParser) -> None:
    add = command.add_argument
    add("--hosts", required=True,
        type=lambda text: [socket.gethostbyname(name) for name in text.split(",")],
        help=f"all machines, at least {MIN_MACHINE_COUNT}. The faults affect the last")
    add("--host-index", type=int, required=True, help="this machine's index in --hosts")
    add("--secret-file", type=parse_path, required=True, help="a new secret, the same everywhere")
    add("--start-at", type=float, required=True, help="the start of the plan, in Unix seconds")
    add("--plan", type=parse_plan, default=DEFAULT_PLAN,
        help="a list of NAME:SECONDS. After start, fill and attach, a NAME is one or more of "
             f"{', '.join(LOAD_NAMES + FAULT_NAMES)}, joined by +")
    add("--initial-build", type=parse_path, help="the nodes' build until the first upgrade")
    add("--nodes", type=parse_count, default=10, help="per machine")
    add("--segment-mib", type=parse_count, default=512, help="of each node")
    add("--fill-percent", type=float, default=85, help="of each node in the last machine's cells")
    add("--volumes", type=parse_count, default=300, help="attached block volumes per machine")
    add("--write-rate", type=parse_count, default=2500, help="of 4 KiB per machine and second")
    add("--jobs", type=parse_jobs, default=",".join(WHOLE_JOBS), help="whole jobs; may be empty")
    add("--observers", type=int, default=5, help="machines that record the history")
    add("--short-job-rate", type=float, default=2, help="per machine and second of `starts`")
    add("--driver-job-rate", type=float, default=18,
        help="per machine and second of `peak-starts`")
    add("--cache-mib", type=parse_count, default=96, help="the size of the popular cache")
    add("--linger", type=float, default=180,
        help="seconds for which the nodes outlive the plan, for the other machines' final reads")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    for name, function, description in [
        ("run", run_machine, "take part in a run; use the same options on every machine"),
        ("report", print_report, "merge and check the machines' outputs"),
    ]:
        command = commands.add_parser(name, help=description,
                                      formatter_class=argparse.ArgumentDefaultsHelpFormatter)
        command.set_defaults(function=function)
        command.add_argument("--output", type=parse_path, required=True,
                             help="a directory to create")
        command.add_argument("--build", type=parse_path, help="the build directory",
                             default=Path(__file__).resolve().parents[1] / "build")
        if name == "run":
            add_run_options(command)
        else:
            command.add_argument("inputs", type=parse_path, nargs="+", help="the outputs of `run`")
    arguments = parser.parse_args()
    return int(arguments.function(arguments))


if __name__ == "__main__":
    try:
        sys.exit(main())
    except (BenchmarkError, OSError) as failure:
        sys.exit(f"error: {failure}")
    except KeyboardInterrupt:
        sys.exit(130)
