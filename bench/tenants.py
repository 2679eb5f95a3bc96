#!/usr/bin/env python3
"""Measures what other tenants cost a job's start. It needs root, or permission to use FUSE.

flood: one tenant floods creations and writes, with pauses. The jobs alternate between both.
scale: one cluster is empty, and one has many tenants and keys. The jobs alternate between them.
"""

import argparse
import contextlib
import math
import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from suite.environment import get_program, run_command

DEFAULT_BUILD = Path(__file__).resolve().parent.parent / "build"
BUSY_SECONDS = 2.5  # For which the root leader batches its input after a flood has stopped.
SERIES_SECONDS = 2.0  # Both together are far shorter than the attachments of a stopped flood.


class TenantCluster:
    def __init__(self, build_directory: Path, node_count: int, stack: contextlib.ExitStack) -> None:
        self.program = get_program(build_directory, "bin/ramvol")
        self.driver = get_program(DEFAULT_BUILD, "bench/tenant_driver")
        self.directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="ramvol-")))
        self.config_path = self.directory / "client.toml"
        run_command(self.program, "cluster", "up", "--dir", self.directory, "--nodes", node_count,
                    "--segment-size", "16GiB")
        stack.callback(run_command, self.program, "cluster", "down", "--dir", self.directory)
        self.job_config_path = self.create_tenant("jobs")
        self.run_job("echo data >$0/file", "")

    def create_tenant(self, name: str) -> Path:
        """Return the path of a configuration that holds only a token of the new tenant."""
        command = (self.program, "--config", self.config_path)
        run_command(*command, "tenant", "create", name, "--quota", "8GiB")
        token = run_command(*command, "token", "create", "--tenant", name).strip()
        config_path = self.directory / f"{name}.toml"
        config_path.touch(mode=0o600)
        config_path.write_text(f'token = "{token}"\n')
        return config_path

    def run_job(self, script: str, suffix: str) -> str:
        mount_point = self.directory / "mount"
        return run_command(self.program, "--config", self.job_config_path, "run", "--size", "64MiB",
                           "--cache", f"key:{mount_point}:required{suffix}", "--",
                           "bash", "-ec", script, mount_point)

    def measure_start_ms(self) -> float:
        """Time a job from its start until its command has read its cache."""
        start_time = time.time()
        output = self.run_job('read line <$0/file; echo "${EPOCHREALTIME/,/.}"', ",no-save")
        return (float(output) - start_time) * 1e3

    def start_driver(self, config_path: Path, *arguments: object) -> subprocess.Popen[str]:
        return subprocess.Popen([str(part) for part in (self.driver, *arguments)], text=True,
                                env={**os.environ, "RAMVOL_CONFIG": str(config_path)},
                                stdout=subprocess.PIPE)


def print_latencies(label: str, latencies: list[float]) -> float:
    """Return the 99th percentile."""
    latencies = sorted(latencies)
    p99 = latencies[math.ceil(0.99 * len(latencies)) - 1]
    print(f"{label}: p50={latencies[len(latencies) // 2]:.1f} ms p99={p99:.1f} ms", flush=True)
    return p99


def measure_flood_round(cluster: TenantCluster, config_path: Path, options: argparse.Namespace,
                        round_index: int) -> None:
    """The flood stops and continues after each series of jobs, so other load affects both alike."""
    loads = [(load, 256 if load == "create" else 32) for load in options.loads] * options.clients
    processes = [
        cluster.start_driver(config_path, *load, "--name-prefix", f"flood{round_index}.{index}.")
        for index, load in enumerate(loads)
    ]
    latencies: dict[int, list[float]] = {signal.SIGSTOP: [], signal.SIGCONT: []}
    flood_seconds = 1.0
    try:
        time.sleep(flood_seconds)
        while len(latencies[signal.SIGCONT]) < options.starts:
            for signal_number, samples in latencies.items():
                start_time = time.monotonic()
                for process in processes:
                    process.send_signal(signal_number)
                time.sleep(BUSY_SECONDS if signal_number == signal.SIGSTOP else 0.3)
                end_time = time.monotonic() + SERIES_SECONDS
                while time.monotonic() < end_time:
                    samples.append(cluster.measure_start_ms())
            flood_seconds += time.monotonic() - start_time
        assert all(process.poll() is None for process in processes), "a flood has failed"
    finally:
        for process in processes:
            process.kill()
    output = "".join(process.communicate()[0] for process in processes)
    idle_p99 = print_latencies("idle", latencies[signal.SIGSTOP])
    flood_p99 = print_latencies("flood", latencies[signal.SIGCONT])
    print(f"  {1000 * output.count('creation_count') / flood_seconds:.0f} creations/s, "
          f"{250 * output.count('write_count') / flood_seconds:.0f} MiB/s, "
          f"p99_ratio={flood_p99 / idle_p99:.2f}", flush=True)


def measure_flood(options: argparse.Namespace, stack: contextlib.ExitStack) -> None:
    cluster = TenantCluster(options.build, options.nodes, stack)
    config_path = cluster.create_tenant("flood")
    for round_index in range(options.rounds):
        measure_flood_round(cluster, config_path, options, round_index)


def measure_scale(options: argparse.Namespace, stack: contextlib.ExitStack) -> None:
    empty, full = (TenantCluster(options.build, options.nodes, stack) for _ in range(2))
    start_time = time.monotonic()
    fill = full.start_driver(full.config_path, "fill", options.tenants,
                             "--keys-per-tenant", options.keys_per_tenant)
    assert fill.wait() == 0, "the fill has failed"
    print(f"filled in {time.monotonic() - start_time:.0f} s")
    time.sleep(options.settle_seconds)
    print(run_command(full.program, "--config", full.config_path, "status"))
    for _ in range(options.rounds):
        pairs = [(empty.measure_start_ms(), full.measure_start_ms()) for _ in range(options.starts)]
        empty_p99 = print_latencies("empty", [pair[0] for pair in pairs])
        full_p99 = print_latencies("full", [pair[1] for pair in pairs])
        print(f"  p99_ratio={full_p99 / empty_p99:.2f}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("case", choices=["flood", "scale"])
    parser.add_argument("--build", type=Path, default=DEFAULT_BUILD,
                        help="of the nodes and jobs; the loads always use this checkout's")
    parser.add_argument("--nodes", type=int,
                        help="5 for flood, and 24 for scale; each holds at most 16,384 replicas")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--starts", type=int, default=300, help="in each round")
    parser.add_argument("--loads", nargs="+", choices=["create", "write"],
                        default=["create", "write"], help="of the flood")
    parser.add_argument("--clients", type=int, default=8, help="for each load of the flood")
    parser.add_argument("--tenants", type=int, default=10_000)
    parser.add_argument("--keys-per-tenant", type=int, default=10)
    parser.add_argument("--settle-seconds", type=float, default=15,
                        help="after the fill, whose last versions become dormant after 12 s")
    options = parser.parse_args()
    options.nodes = options.nodes or (5 if options.case == "flood" else 24)
    with contextlib.ExitStack() as stack:
        (measure_flood if options.case == "flood" else measure_scale)(options, stack)


if __name__ == "__main__":
    main()
