#!/usr/bin/python3
"""Runs real jobs on every machine of a fleet, checks their artifacts, and shows where time goes.

All commands but `report` need root. docs/main-job.md describes the steps and the report.
"""

import argparse
import gzip
import json
import sys
from pathlib import Path

from suite.arguments import parse_count
from suite.main_job_machine import SEED_COUNT, Machine
from suite.main_job_report import StepReport
from suite.main_job_steps import STEP_KINDS, Step, start_tcp_server


def start_nodes(arguments: argparse.Namespace) -> int:
    Machine(arguments).start_nodes()
    return 0


def stop_nodes(arguments: argparse.Namespace) -> int:
    Machine(arguments).stop_nodes()
    return 0


def run_steps(arguments: argparse.Namespace) -> int:
    machine = Machine(arguments)
    arguments.output.mkdir(parents=True, exist_ok=True)
    start_tcp_server(machine)
    for kind, name in arguments.steps:
        step, path = Step(machine, kind, name), arguments.output / f"{name}.{kind}.json.gz"
        result = step.run_jobs()
        # A machine that has missed the barrier keeps this first result.
        path.write_bytes(gzip.compress(json.dumps(result | step.read_node_results()).encode()))
        machine.wait_for_all_machines()
        path.write_bytes(gzip.compress(json.dumps(result | step.read_node_results()).encode()))
        seconds = result["samples"][-1]["time"] - result["samples"][0]["time"]
        failed_count = sum(job["exit_code"] != 0 for job in result["jobs"])
        print(f"{kind}: {seconds:.0f} s, {failed_count} failed", flush=True)
    return 0


def print_report(arguments: argparse.Namespace) -> int:
    report = StepReport([json.loads(gzip.decompress(path.read_bytes()))
                         for path in arguments.results])
    print(report.format_report())
    return int(report.has_failures())


def parse_step(text: str) -> tuple[str, str]:
    kind, _, name = text.partition(":")
    if kind not in STEP_KINDS:
        raise argparse.ArgumentTypeError(f"{kind!r} is not one of {', '.join(STEP_KINDS)}")
    return kind, name or "first"


def parse_hosts(text: str) -> list[str]:
    if len(hosts := text.split(",")) < SEED_COUNT:
        raise argparse.ArgumentTypeError(f"{text!r} has fewer than {SEED_COUNT} machines")
    return hosts


def parse_path(text: str) -> Path:
    return Path(text).resolve()


def main() -> int:
    machine = argparse.ArgumentParser(add_help=False)
    add = machine.add_argument
    add("--hosts", type=parse_hosts, required=True, help="all machines, separated by commas")
    add("--host-index", type=int, required=True, help="this machine's index in --hosts")
    add("--bin", type=parse_path, default=Path(__file__).resolve().parents[1] / "build/bin",
        help="has ramvol's programs")
    add("--directory", type=parse_path, default="/dev/shm/ramvol-main-job",
        help="for the logs, fixtures and mount points; `start` creates it")
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)

    def add_command(name: str, description: str) -> argparse.ArgumentParser:
        return commands.add_parser(name, help=description, parents=[machine],
                                   formatter_class=argparse.ArgumentDefaultsHelpFormatter)

    start = add_command("start", "start the nodes; the first machine publishes the fixtures")
    start.set_defaults(function=start_nodes)
    add = start.add_argument
    add("--secret-file", type=parse_path, required=True, help="a new secret, the same everywhere")
    add("--nodes", type=parse_count, default=8, help="per machine")
    add("--segment-size", default="288GB", help="of each node; only written pages take memory")
    run = add_command("run", "run steps; use the same options on every machine")
    run.set_defaults(function=run_steps)
    add = run.add_argument
    add("steps", type=parse_step, nargs="+", metavar="KIND[:NAME]",
        help=f"KIND is one of {', '.join(STEP_KINDS)}; NAME is the prefix of the volumes' names")
    add("--output", type=parse_path, required=True, help="the directory for the results")
    add("--jobs", type=parse_count, default=300, help="per machine and step")
    add("--concurrency", type=parse_count, default=38, help="jobs per machine that work at once")
    add("--hold", default="", metavar="FILE", help="keeps the jobs of `volume` until FILE exists")
    add("--live-readers", type=int, default=0,
        help="jobs of `volume` per machine whose fixture is not sealed; `check` needs it too")
    add("--cache-options", default="", help="such as :required")
    add("--barrier-timeout", type=float, default=60,
        help="seconds for which the first machine waits for one more machine between steps")
    add("--tunnel-pid", type=int, action="append", default=[],
        help="a process that carries the network's packets, whose CPU time is reported")
    add_command("stop", "kill the nodes").set_defaults(function=stop_nodes)
    report = commands.add_parser("report", help="merge and check the results of one step")
    report.set_defaults(function=print_report)
    report.add_argument("results", type=Path, nargs="+", help="that step's file of each machine")
    arguments = parser.parse_args()
    return int(arguments.function(arguments))


if __name__ == "__main__":
    try:
        sys.exit(main())
    except OSError as failure:
        sys.exit(f"error: {failure}")
