#!/usr/bin/python3
"""Compares block volumes and faults with the peers and the hardware limits, in a table of ratios.

Needs root. docs/benchmarks.md describes the rows and the method.
"""

import argparse
import functools
import os
import sys
import time
from pathlib import Path

from suite.arguments import parse_count, parse_cpu_list, parse_names
from suite.cases import CASES
from suite.environment import BenchmarkError, Settings, enter_namespaces
from suite.rows import LINES, ROW_NAMES
from suite.samples import Recorder
from suite.table import format_table
from suite.valkey import install_valkey

DEFAULT_CPU_COUNT = 16
OPTIONAL_PEERS = ("ceph",)


def parse_arguments(command_line: list[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--rows", type=lambda text: parse_names(text, ROW_NAMES), default=frozenset(ROW_NAMES),
        help="rows to run, such as S4,R1 (default: all)")
    add("--quick", action="store_true", help="one short run at a tenth of the size")
    add("--runs", type=parse_count, help="runs of each system (default: 3)")
    add("--seconds", type=parse_count, help="measured period of each load (default: 2)")
    add("--resident-mib", type=parse_count, help="data on each node in R1 (default: 1024)")
    add("--with", dest="optional_peers", type=lambda text: parse_names(text, OPTIONAL_PEERS),
        default=frozenset(), help="slow peers to add: ceph")
    add("--no-peers", action="store_true", help="run only ramvol")
    add("--cpus", type=parse_cpu_list, default=sorted(os.sched_getaffinity(0))[:DEFAULT_CPU_COUNT],
        help=f"CPUs of all processes, such as 0-7,16 (default: the first {DEFAULT_CPU_COUNT})")
    add("--build", type=Path, default=Path(__file__).resolve().parents[1] / "build",
        help="the build directory (default: build)")
    add("--json", type=Path, help="also write every sample to this file")
    return parser.parse_args(command_line)


def create_settings(arguments: argparse.Namespace) -> Settings:
    is_quick = arguments.quick
    return Settings(
        rows=arguments.rows,
        build_directory=arguments.build.resolve(),
        cpus=arguments.cpus,
        run_count=arguments.runs or (1 if is_quick else 3),
        seconds=arguments.seconds or (1 if is_quick else 2),
        working_set_mib=128 if is_quick else 1024,
        resident_mib=arguments.resident_mib or (128 if is_quick else 1024),
        has_peers=not arguments.no_peers,
        optional_peers=arguments.optional_peers,
    )


def run_benchmarks(arguments: argparse.Namespace) -> int:
    settings = create_settings(arguments)
    lines = [line for line in LINES if line.row in settings.rows]
    if settings.has_peers and any(line.peer == "valkey" for line in lines):
        install_valkey(settings)
    enter_namespaces(settings.cpus)

    start_time = time.monotonic()
    recorder = Recorder(settings.run_count, arguments.json)
    for case_name in dict.fromkeys(line.case for line in lines):
        recorder.run_case(case_name, functools.partial(CASES[case_name], settings))
    results, failures = recorder.results, recorder.failures
    print(format_table(lines, results))
    print(f"\n{len(settings.cpus)} CPUs, {settings.run_count} runs, "
          f"{time.monotonic() - start_time:.0f} s, {len(failures)} failures")
    return 1 if failures else 0


if __name__ == "__main__":
    try:
        sys.exit(run_benchmarks(parse_arguments(sys.argv[1:])))
    except (BenchmarkError, OSError) as failure:
        sys.exit(f"error: {failure}")
    except KeyboardInterrupt:
        sys.exit(130)
