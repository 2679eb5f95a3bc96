#!/usr/bin/env python3
"""Measures what job starts and ends cost the root leader. Run it as root.

Each node has its own network namespace, so jobs reach only their own node without TLS. The root
leader's daemon has the first CPU to itself, and its machine runs no jobs. Every job creates a
volume, commits a write, reads it back, and deletes or publishes the volume.
"""

import argparse
import collections
import json
import math
import os
import signal
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from suite.environment import (WORK_DIRECTORY, BenchmarkError, enter_namespaces, get_program,
                               restrict_cpus, run_command, wait_until)

PORT = 7400
SEED_COUNT = 5
ROUTER_ADDRESS = "10.21.255.254"
LINK_ADDRESS = "02:00:00:00:00:01"  # Of every interface, so that no neighbor table is needed.


@dataclass(frozen=True)
class JobResult:
    start_seconds: float
    write_seconds: float
    end_seconds: float
    error: str


def build_host_prefix(name: str) -> list[str]:
    return ["nsenter", f"--net=/run/netns/{name}"]


def run_ip_commands(prefix: list[str], commands: list[str]) -> None:
    subprocess.run([*prefix, "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def create_host(name: str, address: str) -> None:
    """Connect a new network namespace to this process's, which routes between all of them."""
    router_commands = [
        f"netns add {name}",
        f"link add {name} address {LINK_ADDRESS} type veth "
        f"peer name uplink address {LINK_ADDRESS} netns {name}",
        f"link set {name} addrgenmode none arp off", f"link set {name} up",
        f"route add {address} dev {name} src {ROUTER_ADDRESS}"]
    host_commands = ["link set uplink addrgenmode none arp off", "link set uplink up",
                     "link set lo up", f"address add {address}/16 dev uplink"]
    run_ip_commands([], router_commands)
    run_ip_commands(build_host_prefix(name), host_commands)


class RoutedCluster:
    """Its processes end with the benchmark's pid namespace."""

    def __init__(self, build_directory: Path, node_count: int) -> None:
        self.program = get_program(build_directory, "bin/ramvol")
        directory = WORK_DIRECTORY / "cluster"
        os.environ["RAMVOL_CONFIG"] = str(directory / "client.toml")
        run_command("ip", "address", "add", ROUTER_ADDRESS, "dev", "lo")
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")  # Only in this network namespace.
        addresses = [f"10.21.{index // 200}.{index % 200 + 1}" for index in range(node_count)]
        seeds = [f"{address}:{PORT}" for address in addresses[:SEED_COUNT]]
        run_command(self.program, "cluster", "configure", "--dir", directory,
                    "--seed", ",".join(seeds))
        for index, address in enumerate(addresses):
            name = f"node-{index}"
            create_host(name, address)
            log_path = directory / f"{name}.log"
            with log_path.open("w") as log_file:
                anchor = subprocess.Popen(
                    [*build_host_prefix(name), f"{self.program}-anchor", "--name", name,
                     "--failure-domain", name, "--listen", f"{address}:{PORT}",
                     "--secret-file", str(directory / "secret"), "--segment-size", "64GiB",
                     "--allow-overcommit", *(f"--seed={seed}" for seed in seeds)],
                    stdout=subprocess.PIPE, stderr=log_file)
            if not anchor.stdout or not anchor.stdout.readline():
                raise BenchmarkError(f"{name} did not start: {log_path.read_text()}")
            if index == SEED_COUNT - 1:
                run_command(self.program, "cluster", "init")
        wait_until(lambda: len(self.list_running_nodes()) == node_count, "all nodes were up")
        run_command(self.program, "run", "--size", "4MiB", "--cache", f"main:{directory}/main",
                    "--", "touch", directory / "main" / "file")

    def list_running_nodes(self) -> list[dict[str, Any]]:
        nodes = json.loads(run_command(self.program, "node", "list", "--json"))
        return [node for node in nodes if node["state"] == "up"]


def read_cpu_seconds(pid: int) -> float:
    return sum(int((task / "schedstat").read_text().split()[0])
               for task in Path(f"/proc/{pid}/task").iterdir()) / 1e9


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
            for line in output_file.read().splitlines()[1:]:
                start, write, end, error = line.split(" ", 3)
                results.append(JobResult(float(start), float(write), float(end), error))
        return results


def compute_quantile(values: list[float], fraction: float) -> float:
    return sorted(values)[math.ceil(fraction * len(values)) - 1] if values else math.nan


def measure_load(cluster: RoutedCluster, options: argparse.Namespace, rate: float,
                 name_prefix: str) -> None:
    nodes = cluster.list_running_nodes()
    leader_pid = next(node["daemon_pid"] for node in nodes if node["root_leader"])
    for node in nodes:
        os.sched_setaffinity(node["daemon_pid"],
                             options.cpus[:1] if node["root_leader"] else options.cpus[1:])
    load = JobLoad(options.driver, [node["name"] for node in nodes if not node["root_leader"]],
                   name_prefix, rate=rate, burst_count=options.burst,
                   arguments=["--mode", options.mode, "--seconds", options.seconds,
                              "--job-seconds", options.job_seconds])
    # The first and the last second are left out, so that as many jobs start as end.
    first_seconds, last_seconds = 1 + options.job_seconds, options.seconds - 1
    time.sleep(first_seconds)
    start_cpu_seconds = read_cpu_seconds(leader_pid)
    if options.fault:
        os.kill(leader_pid, signal.SIGSTOP if options.fault == "pause" else signal.SIGKILL)
    time.sleep(last_seconds - first_seconds)
    cpu_seconds = math.nan if options.fault else read_cpu_seconds(leader_pid) - start_cpu_seconds
    results = load.wait_for_results()
    if options.fault == "pause":
        os.kill(leader_pid, signal.SIGCONT)

    errors = collections.Counter(result.error[:120] for result in results if result.error)
    for error, count in errors.most_common(3):
        print(f"{count} jobs: {error}")
    successes = [result for result in results if not result.error]
    start_ms = [1e3 * (result.write_seconds - result.start_seconds) for result in successes]
    # Under overload, starts and ends do not complete at the same rate.
    job_count = sum((first_seconds <= result.write_seconds < last_seconds)
                    + (first_seconds <= result.end_seconds < last_seconds)
                    for result in successes) / 2
    print(f"offered_per_s={rate:.0f} jobs={len(results)} failed_jobs={errors.total()} "
          f"completed_per_s={job_count / (last_seconds - first_seconds):.0f} "
          f"last_end_s={max(result.end_seconds for result in results):.1f} "
          f"start_p50_ms={compute_quantile(start_ms, 0.5):.1f} "
          f"start_p99_ms={compute_quantile(start_ms, 0.99):.1f} "
          f"start_max_ms={compute_quantile(start_ms, 1):.0f} "
          f"leader_cores={cpu_seconds / (last_seconds - first_seconds):.3f} "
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
    parser.add_argument("--mode", choices=["rm", "cache-read", "cache-publish"], default="rm")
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
