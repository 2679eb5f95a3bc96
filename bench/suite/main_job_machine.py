"""One machine of bench/main_job.py: its nodes, its counters, and the barrier between steps."""

import argparse
import contextlib
import functools
import json
import os
import random
import re
import signal
import socket
import subprocess
import time
from collections import Counter
from datetime import datetime
from pathlib import Path
from typing import Any

JsonObject = dict[str, Any]

FIRST_PORT = 7400
BARRIER_PORT = 7390
SEED_COUNT = 5
FAILURE_DOMAIN_COUNT = 20
FIXTURE_COUNT = 16
FILE_COUNT = 150
START_TIMEOUT_SECONDS = 240
LIVE_VOLUME_NAME = "fixture-live"
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
EVENT_PATTERNS = {
    "election": r"volume_id=\d+ replica_id=\d+ leads raft_term=(?!1\b)",
    "transfer": r"campaigns by transfer",
    "root leader": r"this node leads the root group",
    "rebuild": r"volume=\S+ moves to ",
    "suspect": r"node=\S+ is suspect",
    "dead": r"node=\S+ is dead",
    "crash": r"ended on signal (4|6|7|8|11) ",
}


@functools.cache
def generate_files(fixture_index: int) -> list[bytes]:
    generator = random.Random(fixture_index)
    return [generator.randbytes(int(2 ** generator.uniform(8, 16))) for _ in range(FILE_COUNT)]


def read_process_status(pid: int) -> tuple[str, float]:
    """Return the process's name and its CPU time in seconds."""
    name, fields = Path(f"/proc/{pid}/stat").read_text().split("(", 1)[1].rsplit(")", 1)
    return name, sum(map(int, fields.split()[11:13])) / os.sysconf("SC_CLK_TCK")


def list_descendants(pid: int) -> list[int]:
    with contextlib.suppress(OSError):  # The process has ended.
        children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
        return [descendant for child in map(int, children)
                for descendant in (child, *list_descendants(child))]
    return []


class Machine:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.hosts: list[str] = arguments.hosts
        self.index: int = arguments.host_index
        self.directory: Path = arguments.directory
        self.ramvol = str(arguments.bin / "ramvol")
        self._node_seconds_by_pid: dict[int, float] = {}
        os.environ["RAMVOL_CONFIG"] = str(self.directory / "client.toml")

    def run_ramvol_until_success(self, *words: object) -> str:
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while (result := subprocess.run([self.ramvol, *map(str, words)], capture_output=True,
                                        text=True, stdin=subprocess.DEVNULL)).returncode:
            if time.monotonic() > deadline:
                raise TimeoutError(f"ramvol {words}: {result.stderr}")
            time.sleep(1)
        return result.stdout

    def start_nodes(self) -> None:
        arguments = self.arguments
        self.directory.mkdir(parents=True)
        seeds = [f"{host}:{FIRST_PORT}" for host in self.hosts[:SEED_COUNT]]
        (self.directory / "client.toml").write_text(
            f'seeds = {seeds}\nsecret_file = "{arguments.secret_file}"\n')
        os.mkfifo(self.directory / "idle")
        for node_index in range(arguments.nodes):
            name = f"m{self.index}-{node_index}"
            with (self.directory / f"{name}.log").open("w") as log:
                subprocess.Popen(
                    [arguments.bin / "ramvol-anchor", "--name", name, "--allow-overcommit",
                     "--failure-domain", f"rack-{self.index % FAILURE_DOMAIN_COUNT}",
                     "--listen", f"{self.hosts[self.index]}:{FIRST_PORT + node_index}",
                     "--secret-file", arguments.secret_file,
                     "--segment-size", arguments.segment_size, "--node-cache-size", "128MiB",
                     "--pid-file", self.directory / f"{name}.pid",
                     *(f"--seed={seed}" for seed in seeds)],
                    stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)
        for fixture_index in range(FIXTURE_COUNT):
            (tree := self.directory / f"fixture-{fixture_index}/tree").mkdir(parents=True)
            for file_index, content in enumerate(generate_files(fixture_index)):
                (tree / f"{file_index:04}").write_bytes(content)
        if self.index == 0:
            self._form_cluster()

    def _form_cluster(self) -> None:
        self.run_ramvol_until_success("cluster", "init")
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        expected_count = len(self.hosts) * self.arguments.nodes
        while (up_count := json.loads(self.run_ramvol_until_success("status", "--json"))
               ["nodes"]["up"]) < expected_count:
            if time.monotonic() > deadline:
                raise TimeoutError(f"only {up_count} of {expected_count} nodes are up")
            time.sleep(1)
        cache, output = self.directory / "cache", self.directory / "output"
        for index in range(FIXTURE_COUNT):
            self.run_ramvol_until_success(
                "run", "--cache", f"deps/{index}:{cache}:required",
                "--output", f"fixture-{index}:{output}", "--",
                "sh", "-c", "cp -r $0/tree $1; cp -r $0/tree $2",
                self.directory / f"fixture-{index}", cache, output)
        self.run_ramvol_until_success("run", "--volume", f"{LIVE_VOLUME_NAME}:{output}", "--async",
                                      "--", "cp", "-r", self.directory / "fixture-0/tree", output)

    def _list_anchors(self) -> list[int]:
        pids = []
        for path in self.directory.glob("*.pid"):
            with contextlib.suppress(OSError, ValueError):  # The anchor has ended.
                if read_process_status(pid := int(path.read_text()))[0] == "ramvol-anchor":
                    pids.append(pid)
        return pids

    def stop_nodes(self) -> None:
        for pid in self._list_anchors():
            os.kill(pid, signal.SIGKILL)

    def wait_for_all_machines(self) -> None:
        """The first machine closes all connections once all machines, or all in time, have one."""
        if self.index != 0:
            deadline = time.monotonic() + START_TIMEOUT_SECONDS + self.arguments.barrier_timeout
            while True:
                try:
                    with socket.create_connection((self.hosts[0], BARRIER_PORT)) as connection:
                        connection.recv(1)
                    return
                except ConnectionError:
                    if time.monotonic() > deadline:
                        raise
                    time.sleep(0.2)
        with contextlib.ExitStack() as connections, contextlib.suppress(TimeoutError), \
                socket.create_server((self.hosts[0], BARRIER_PORT), backlog=1024) as listener:
            listener.settimeout(self.arguments.barrier_timeout)
            for _ in self.hosts[1:]:
                connections.enter_context(listener.accept()[0])

    def read_counters(self) -> dict[str, float]:
        """Times are in seconds. `nodes` includes the processes that have ended since the first."""
        for anchor_pid in self._list_anchors():
            for pid in list_descendants(anchor_pid):
                with contextlib.suppress(OSError):  # The process has ended.
                    self._node_seconds_by_pid[pid] = read_process_status(pid)[1]
        ticks = Path("/proc/stat").read_text().split()[1:]
        interfaces = [line.replace(":", " ").split()
                      for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
        sent_bytes, sent_packets = max(((int(fields[9]), int(fields[10])) for fields in interfaces
                                        if fields[0] != "lo"), default=(0, 0))
        tcp_names, tcp_values = (line.split() for line in
                                 Path("/proc/net/snmp").read_text().splitlines()
                                 if line.startswith("Tcp:"))
        memory = Path("/proc/meminfo").read_text().split("MemAvailable:")[1]
        counters = {
            "time": time.time(), "nodes": sum(self._node_seconds_by_pid.values()),
            **{state: int(count) / os.sysconf("SC_CLK_TCK")
               for state, count in zip(CPU_STATES, ticks)},
            "tunnel": sum(read_process_status(pid)[1] for pid in self.arguments.tunnel_pid),
            "recorder": time.process_time(), "sent_bytes": sent_bytes, "sent_packets": sent_packets,
            "connections": int(tcp_values[tcp_names.index("ActiveOpens")]),
            "available_mib": int(memory.split()[0]) // 1024}
        return {name: round(value, 2) for name, value in counters.items()}

    def read_root_leader_seconds(self) -> dict[int, float]:
        """Return the CPU time of the daemon on this machine that leads the root group, by pid."""
        for path in self.directory.glob("*.log"):
            changes = re.findall(r"this node (leads|no longer leads) the root group",
                                 path.read_text(errors="replace"))
            if changes[-1:] == ["leads"]:
                with contextlib.suppress(OSError, ValueError):  # The node has ended.
                    pids = list_descendants(int(path.with_suffix(".pid").read_text()))
                    return {pid: status[1] for pid in pids
                            if (status := read_process_status(pid))[0] == "ramvold"}
        return {}

    def count_events(self, start_time: float) -> dict[str, int]:
        counts: Counter[str] = Counter()
        for path in self.directory.glob("*.log"):
            for line in path.read_text(errors="replace").splitlines():
                for kind, pattern in EVENT_PATTERNS.items():
                    if (re.search(pattern, line)
                            and datetime.fromisoformat(line.split()[0]).timestamp() >= start_time):
                        counts[kind] += 1
        return counts
