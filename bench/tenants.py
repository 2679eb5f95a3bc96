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


class TenantCluster:
    def __init__(self, build_directory: Path, node_count: int, stack: contextlib.ExitStack) -> None:
        self.program = get_program(build_directory, "bin/ramvol")
        self.driver = get_program(build_directory, "bench/tenant_driver")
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


def print_latencies(label: str, latencies: list[float]) -> None:
    latencies = sorted(latencies)
    print(f"{label}: p50={latencies[len(latencies) // 2]:.1f} ms "
          f"p99={latencies[math.ceil(0.99 * len(latencies)) - 1]:.1f} ms", flush=True)


def measure_flood_round(cluster: TenantCluster, config_path: Path, options: argparse.Namespace,
                        round_index: int) -> None:
    """The flood stops and continues after each few jobs, so other load affects both alike."""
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
                time.sleep(0.3)
                samples.extend(cluster.measure_start_ms() for _ in range(10))
            flood_seconds += time.monotonic() - start_time
        assert all(process.poll() is None for process in processes), "a flood has failed"
    finally:
        for process in processes:
            process.kill()
    output = "".join(process.communicate()[0] for process in processes)
    print_latencies("idle", latencies[signal.SIGSTOP])
    print_latencies("flood", latencies[signal.SIGCONT])
    print(f"  {1000 * output.count('creation_count') / flood_seconds:.0f} creations/s, "
          f"{250 * output.count('write_count') / flood_seconds:.0f} MiB/s")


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
    print(run_command(full.program, "--config", full.config_path, "status"))
    for _ in range(options.rounds):
        pairs = [(empty.measure_start_ms(), full.measure_start_ms()) for _ in range(options.starts)]
        print_latencies("empty", [pair[0] for pair in pairs])
        print_latencies("full", [pair[1] for pair in pairs])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("case", choices=["flood", "scale"])
    parser.add_argument("--build", type=Path, default=Path(__file__).parent.parent / "build")
    parser.add_argument("--nodes", type=int, default=5, help="each holds at most 16,384 replicas")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--starts", type=int, default=300, help="in each round")
    parser.add_argument("--loads", nargs="+", choices=["create", "write"],
                        default=["create", "write"], help="of the flood")
    parser.add_argument("--clients", type=int, default=2, help="for each load of the flood")
    parser.add_argument("--tenants", type=int, default=10_000)
    parser.add_argument("--keys-per-tenant", type=int, default=1)
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        (measure_flood if options.case == "flood" else measure_scale)(options, stack)


if __name__ == "__main__":
    main()
