#!/usr/bin/env python3
"""Measures the CPU time of nodes without load, as a share of one core. Run it as root.

Each node has its own network namespace. The volumes are first idle, and then each has a write
attachment from one node's machine. The figures are means over the nodes other than the root leader.
"""

import argparse
import operator
import os
import subprocess
import sys
import time
from pathlib import Path

from suite.environment import BenchmarkError, enter_namespaces, get_program
from suite.routed_cluster import RoutedCluster, build_host_prefix, read_process_costs

DORMANCY_SECONDS = 15


def measure_nodes(cluster: RoutedCluster, label: str, seconds: float) -> None:
    nodes = [node for node in cluster.list_running_nodes() if not node["root_leader"]]

    def read_total_costs() -> list[float]:
        costs = [read_process_costs(node[key])[:2]
                 for node in nodes for key in ("anchor_pid", "daemon_pid")]
        return [sum(column) for column in zip(*costs)]

    start_costs = read_total_costs()
    time.sleep(seconds)
    cpu_seconds, wakeup_count = map(operator.sub, read_total_costs(), start_costs)
    print(f"{label}: replicas_per_node={sum(n['replica_count'] for n in nodes) / len(nodes):.0f} "
          f"wakeups_per_s={wakeup_count / seconds / len(nodes):.0f} "
          f"core_percent={100 * cpu_seconds / seconds / len(nodes):.3f}", flush=True)


def run_drivers(cluster: RoutedCluster, options: argparse.Namespace, load: str) -> None:
    """Return once each node's machine has created or attached its volumes."""
    processes = [
        subprocess.Popen([*build_host_prefix(node["name"]), options.driver, load,
                          str(options.volumes_per_node), "--name-prefix", f"{node['name']}."],
                         stdout=subprocess.PIPE)
        for node in cluster.list_running_nodes()]
    if not all(process.stdout and process.stdout.readline() for process in processes):
        raise BenchmarkError(f"a driver of load={load} has failed")


def main() -> None:
    default_build = Path(__file__).resolve().parent.parent / "build"
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--build", type=Path, default=default_build, help="of the nodes")
    parser.add_argument("--nodes", type=int, default=66)
    parser.add_argument("--volumes-per-node", type=int, default=38, help="each has 3 replicas")
    parser.add_argument("--seconds", type=float, default=10, help="of each measurement")
    options = parser.parse_args()
    options.driver = get_program(default_build, "bench/tenant_driver")
    build_directory = options.build.resolve()
    enter_namespaces(sorted(os.sched_getaffinity(0)))
    cluster = RoutedCluster(build_directory, options.nodes)
    run_drivers(cluster, options, "idle")
    time.sleep(DORMANCY_SECONDS)
    measure_nodes(cluster, "idle", options.seconds)
    run_drivers(cluster, options, "attach")
    time.sleep(2)
    measure_nodes(cluster, "attached", options.seconds)


if __name__ == "__main__":
    try:
        main()
    except BenchmarkError as error:
        sys.exit(f"error: {error}")
