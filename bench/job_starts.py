#!/usr/bin/env python3
"""Measures what job starts and ends cost the root leader. Run it as root.

Each node has its own network namespace, so jobs reach only their own node without TLS. The root
leader's daemon has the first CPU to itself, and its machine runs no jobs. Every job creates a
volume, commits a write, reads it back, and deletes or publishes the volume.
"""

import argparse
import math
import operator
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from suite.environment import (WORK_DIRECTORY, BenchmarkError, enter_namespaces, get_program,
                               restrict_cpus, wait_until)
from suite.job_results import JobResult, parse_results, print_summary
from suite.routed_cluster import SEED_COUNT, RoutedCluster, build_host_prefix, read_process_costs


class JobLoad:
    """Has one driver on each host. They start their jobs together, when it is constructed."""

    def __init__(self, driver: Path, host_names: list[str], name_prefix: str, *, rate: float,
                 burst_count: int = 0, arguments: list[object]) -> None:
        self.output_files = [tempfile.TemporaryFile("a+", dir=WORK_DIRECTORY) for _ in host_names]
        self.processes = []
        for index, (name, output_file) in enumerate(zip(host_names, self.output_files)):
            command = [*build_host_prefix(name), driver, f"{name_prefix}{index}-", *arguments,
                       "--rate", rate / len(host_names),
                       "--burst", len(range(index, burst_count, len(host_names)))]
            self.processes.append(subprocess.Popen([str(part) for part in command],
                                                   stdin=subprocess.PIPE, stdout=output_file))
        wait_until(lambda: all(os.fstat(file.fileno()).st_size for file in self.output_files),
                   "all drivers were ready")
        for process in self.processes:
            assert process.stdin is not None
            process.stdin.close()

    def wait_for_results(self) -> list[JobResult]:
        results = []
        for process, output_file in zip(self.processes, self.output_files):
            if process.wait() != 0:
                raise BenchmarkError(f"a driver exited with code {process.returncode}")
            output_file.seek(0)
            results += parse_results(output_file.read())
        return results


def measure_load(cluster: RoutedCluster, options: argparse.Namespace, rate: float,
                 name_prefix: str) -> None:
    nodes = cluster.list_running_nodes()
    leader_pid = next(node["daemon_pid"] for node in nodes if node["root_leader"])
    for node in nodes:
        os.sched_setaffinity(node["daemon_pid"],
                             options.cpus[:1] if node["root_leader"] else options.cpus[1:])
    if options.leader_competitors:
        os.setpriority(os.PRIO_PROCESS, leader_pid, 0)  # Gives it the same share as each of them.
    load = JobLoad(options.driver, [node["name"] for node in nodes if not node["root_leader"]],
                   name_prefix, rate=rate, burst_count=options.burst,
                   arguments=["--mode", options.mode, "--seconds", options.seconds,
                              "--job-seconds", options.job_seconds])
    # The first and the last second are left out, so that as many jobs start as end.
    first_seconds, last_seconds = 1 + options.job_seconds, options.seconds - 1
    time.sleep(first_seconds)
    start_costs = read_process_costs(leader_pid)
    if options.fault:
        os.kill(leader_pid, signal.SIGSTOP if options.fault == "pause" else signal.SIGKILL)
    time.sleep(last_seconds - first_seconds)
    end_costs = [math.nan] * 3 if options.fault else read_process_costs(leader_pid)
    cpu_seconds, wakeup_count, segment_count = map(operator.sub, end_costs, start_costs)
    results = load.wait_for_results()
    if options.fault == "pause":
        os.kill(leader_pid, signal.SIGCONT)

    job_count = print_summary(results, first_seconds, last_seconds)
    print(f"offered_per_s={rate:.0f} "
          f"leader_cores={cpu_seconds / (last_seconds - first_seconds):.3f} "
          f"leader_wakeups_per_job={wakeup_count / max(job_count, 1):.2f} "
          f"leader_packets_per_job={segment_count / max(job_count, 1):.2f} "
          f"leader_us_per_job={1e6 * cpu_seconds / max(job_count, 1):.0f}", flush=True)


def parse_options() -> argparse.Namespace:
    default_build = Path(__file__).resolve().parent.parent / "build"
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--build", type=Path, default=default_build,
                        help="of the nodes; the jobs always use this checkout's")
    parser.add_argument("--nodes", type=int, default=200)
    parser.add_argument("--rates", type=float, nargs="+", default=[2000], help="jobs per second")
    parser.add_argument("--burst", type=int, default=0, help="further jobs that start at once")
    parser.add_argument("--seconds", type=float, default=10, help="of each rate")
    parser.add_argument("--job-seconds", type=float, default=1, help="for which each job runs")
    parser.add_argument("--mode", choices=["rm", "cache-read", "cache-publish", "pipeline"],
                        default="rm", help="a pipeline job publishes an output and one of 16 keys")
    parser.add_argument("--fault", choices=["kill", "pause"],
                        help="of the root leader's daemon, 1 s after the first job has ended")
    parser.add_argument("--leader-competitors", type=int, default=0,
                        help="busy processes on the leader's CPU, which lower its capacity")
    options = parser.parse_args()
    if options.nodes < SEED_COUNT or options.seconds < options.job_seconds + 3:
        parser.error(f"--nodes must be at least {SEED_COUNT}, and --seconds must exceed "
                     "--job-seconds by at least 3")
    options.build = options.build.resolve()
    options.driver = get_program(default_build, "bench/job_start_driver")
    options.cpus = sorted(os.sched_getaffinity(0))
    return options


def main() -> None:
    options = parse_options()
    enter_namespaces(options.cpus)
    os.sched_setaffinity(0, options.cpus[1:])
    cluster = RoutedCluster(options.build, options.nodes)
    # This opens the connections within each cell.
    JobLoad(options.driver, [node["name"] for node in cluster.list_running_nodes()], "warm",
            rate=0, burst_count=20 * options.nodes, arguments=[]).wait_for_results()
    with restrict_cpus(options.cpus[:1]):
        for _ in range(options.leader_competitors):
            subprocess.Popen([sys.executable, "-c", "while True: pass"])
    for index, rate in enumerate(options.rates):
        measure_load(cluster, options, rate, f"job{index}-")


if __name__ == "__main__":
    try:
        main()
    except BenchmarkError as error:
        sys.exit(f"error: {error}")
