#!/usr/bin/python3
"""Measures jobs that read one sealed volume or cache, on a fleet of nodes on one machine.

Needs root. The jobs start together, on the nodes in turn and on those with a replica last. Each
pass uses new mounts, so a later pass finds the node caches filled. docs/benchmarks.md has examples.
"""

import argparse
import concurrent.futures
import contextlib
import json
import os
import random
import statistics
import subprocess
import sys
import time
from pathlib import Path

from suite import job_inputs
from suite.arguments import parse_count
from suite.environment import (BenchmarkError, create_directory, enter_namespaces, restrict_cpus,
                               run_command)
from suite.namespace_fleet import MAX_NODE_COUNT, NamespaceFleet

VOLUME_NAME = "sealed"
# All mounts share this machine's memory, so a job with large files drops each from its page cache.
LARGE_FILE_BYTES = 1_000_000
LARGE_FILE_SCRIPT = 'while read f; do cksum $f; dd if=$f iflag=nocache count=0 status=none; done'
WRITES_PER_NODE_AND_SECOND = 50


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("--build", type=Path, default=Path(__file__).resolve().parents[1] / "build",
        help="the build directory")
    add("--nodes", type=parse_count, default=33, help=f"from 3 to {MAX_NODE_COUNT}")
    add("--jobs", type=parse_count, default=64, help="jobs in each pass")
    add("--passes", type=parse_count, default=1, help="how often all jobs run")
    add("--files", type=parse_count, default=64, help="files in the volume")
    add("--bytes", type=parse_count, default=10**9, help="the sum of their sizes")
    add("--order", choices=("sequential", "random", "sparse"), default="sequential",
        help="of the files that a job reads; sparse is a random 1%% of them")
    add("--cache", action="store_true", help="each job reads its own clone of a cache")
    add("--round-trip-us", type=int, default=0, help="an emulated round trip between the nodes")
    add("--write-seconds", type=int, default=0,
        help="also measure 4 KiB writes to other volumes for this long, before and beside the jobs")
    add("--job-cpus", type=int, default=0,
        help="run the jobs on this many CPUs, the writes on one other, and the nodes on the rest")
    add("--anchor-option", action="append", default=[], help="such as --node-cache-size=0")
    arguments = parser.parse_args()
    if not 3 <= arguments.nodes <= MAX_NODE_COUNT:
        parser.error(f"--nodes {arguments.nodes} is not from 3 to {MAX_NODE_COUNT}")
    if arguments.job_cpus and not 0 < arguments.job_cpus <= len(os.sched_getaffinity(0)) - 2:
        parser.error(f"--job-cpus {arguments.job_cpus} must be positive, and leave two CPUs")
    return arguments


class SealedReads:
    def __init__(self, arguments: argparse.Namespace, stack: contextlib.ExitStack,
                 cpus: list[int]) -> None:
        self.arguments = arguments
        self.stack = stack
        count = arguments.job_cpus
        self.job_cpus, self.writer_cpus, node_cpus = (
            (cpus[:count], [cpus[count]], cpus[count + 1:]) if count else (cpus, cpus, cpus))
        self.fleet = NamespaceFleet(stack, arguments.build.resolve(), arguments.nodes, node_cpus,
                                    arguments.round_trip_us, arguments.anchor_option)
        self.client = self.fleet.client
        source = create_directory(stack)
        paths = [job_inputs.get_tree_path(index) for index in range(arguments.files)]
        for path in paths:
            (source / path).parent.mkdir(parents=True, exist_ok=True)
            (source / path).write_bytes(os.urandom(arguments.bytes // arguments.files))
        self.publish_tree(source)
        if arguments.order != "sequential":
            read_count = len(paths) if arguments.order == "random" else max(len(paths) // 100, 1)
            paths = random.Random(1).sample(paths, read_count)
        list_path = create_directory(stack) / "paths"
        list_path.write_text("".join(f"{path}\n" for path in paths))
        has_large_files = arguments.bytes // arguments.files >= LARGE_FILE_BYTES
        self.script = f'{LARGE_FILE_SCRIPT if has_large_files else "xargs cksum"} <{list_path}'
        self.expected_output = run_command("sh", "-ec", self.script, cwd=source)

    def publish_tree(self, source: Path) -> None:
        directory = create_directory(self.stack)
        mount = f"{VOLUME_NAME}:{directory}"
        options = (["--cache", f"{mount}:required"] if self.arguments.cache
                   else ["--volume", mount, "--async", "--seal"])
        size_bytes = 2 * self.arguments.bytes + 8192 * self.arguments.files + 2**20
        self.client.run_ramvol("run", *options, "--size", size_bytes, "--",
                               "cp", "-r", f"{source}/.", directory)

    def list_job_nodes(self) -> list[str]:
        (volume,) = (volume for volume in self.client.read_report("volume", "list")
                     if volume["sealed"])
        replica_names = {replica["node"] for replica in volume["replicas"]}
        names = sorted(self.fleet.hosts, key=lambda name: name in replica_names)
        return [names[index % len(names)] for index in range(self.arguments.jobs)]

    def time_job(self, node_name: str, directory: Path) -> float:
        mount = f"{VOLUME_NAME}:{directory}"
        options = (["--cache", f"{mount}:no-save,required"] if self.arguments.cache
                   else ["--volume", f"{mount}:ro"])
        start_time = time.monotonic()
        prefix = self.fleet.hosts[node_name].command_prefix
        output = run_command(*prefix, *self.client.build_command(
            "run", *options, "--", "sh", "-ec", f"cd {directory}; {self.script}"))
        if output != self.expected_output:
            raise BenchmarkError(f"a job on {node_name} has printed wrong checksums")
        return time.monotonic() - start_time

    def start_writes(self) -> subprocess.Popen[str]:
        """Return once the measured period has begun."""
        node_count = self.arguments.nodes
        command = self.client.build_command(
            "bench", "--volumes", node_count, "--volume-size", "1MiB", "--zipf", 0, "--json",
            "--rate", WRITES_PER_NODE_AND_SECOND * node_count,
            "--duration", f"{self.arguments.write_seconds}s")
        with restrict_cpus(self.writer_cpus):
            process = subprocess.Popen(["nice", "-n", "-10", *command], text=True,
                                       stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        messages = ""
        for line in process.stderr or ():
            if line.startswith("Measuring for"):
                return process
            messages += line
        raise BenchmarkError(f"`ramvol bench` has ended before its measured period: {messages}")

    def run_pass(self) -> dict[str, float]:
        node_names = self.list_job_nodes()
        directories = [create_directory(self.stack) for _ in node_names]
        figures: dict[str, float] = {}
        writes = None
        if self.arguments.write_seconds:
            figures |= wait_for_write_latencies(self.start_writes(), "idle_write")
            writes = self.start_writes()
        start_bytes = self.fleet.read_sent_bytes()
        with (restrict_cpus(self.job_cpus),
              concurrent.futures.ThreadPoolExecutor(len(node_names)) as executor):
            durations = list(executor.map(self.time_job, node_names, directories))
        sent_bytes = [count - start_bytes[name]
                      for name, count in self.fleet.read_sent_bytes().items()]
        if writes:
            figures |= wait_for_write_latencies(writes, "write")
        return {**figures, "job_p50_s": statistics.median(durations), "job_max_s": max(durations),
                "all_nodes_sent_volumes": sum(sent_bytes) / self.arguments.bytes,
                "busiest_node_sent_volumes": max(sent_bytes) / self.arguments.bytes}


def wait_for_write_latencies(process: subprocess.Popen[str], prefix: str) -> dict[str, float]:
    output, errors = process.communicate()
    if process.returncode != 0:
        raise BenchmarkError(f"`ramvol bench` exited with code {process.returncode}: {errors}")
    writes = json.loads(output)["writes"]
    return {f"{prefix}_{name}": float(writes[name]) for name in ("p50_us", "p99_us")}


def main() -> None:
    arguments = parse_arguments()
    cpus = sorted(os.sched_getaffinity(0))
    enter_namespaces(cpus)
    with contextlib.ExitStack() as stack:
        reads = SealedReads(arguments, stack, cpus)
        for pass_index in range(arguments.passes):
            figures = " ".join(f"{name}={value:.3f}" for name, value in reads.run_pass().items())
            print(f"pass={pass_index + 1} {figures}", flush=True)


if __name__ == "__main__":
    try:
        main()
    except (BenchmarkError, OSError) as failure:
        sys.exit(f"error: {failure}")
    except KeyboardInterrupt:
        sys.exit(130)
