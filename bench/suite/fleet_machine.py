"""One machine of a fleet run: its nodes, their logs, and its use of CPUs, link and memory."""

import argparse
import contextlib
import functools
import random
import re
import socket
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from pathlib import Path
from typing import Any

import psutil

from suite.cluster import Client
from suite.environment import BenchmarkError, get_program, stop_process, wait_until
from suite.fleet_plan import (COORDINATOR_INDEX, SEED_COUNT, JsonObject, Layout, format_node_name,
                              schedule_phases, sleep_until)

FIRST_PORT = 7400
POLL_SECONDS = 0.5
COMPARED_VOLUME_COUNT = 30
READY_VOLUME_NAME = "bench-ready"
# The groups of each pattern are the arguments of its event.
EVENT_PATTERNS = {
    "election": r"volume_id=(\d+) replica_id=\d+ leads raft_term=(\d+)",
    "transfer": r"volume_id=(\d+) replica_id=\d+ campaigns by transfer in raft_term=(\d+)",
    "root leader": r"this node leads the root group in raft_term=(\d+)",
    "rebuild": r"volume=(\S+) moves to (.*)",
    "dead": r"node=(\S+) is dead",
    "suspect": r"node=(\S+) is suspect",
    "slow": r"node=(\S+) is slow",
    "copy pass": r"volume_id=(\d+) replica_id=\d+ finished a copy pass",
    "crash": r"ended on signal (4|6|7|8|11) ",
}


def describe_group(volume: JsonObject) -> tuple[object, ...]:
    return (volume["leader"], volume["raft_term"], volume["writer_term"],
            {replica["node"] for replica in volume["replicas"]})


class Machine:
    def __init__(self, arguments: argparse.Namespace, stack: contextlib.ExitStack) -> None:
        self.arguments = arguments
        self.index: int = arguments.host_index
        self.addresses: list[str] = arguments.hosts
        self.directory: Path = arguments.output
        self.phases = schedule_phases(arguments.plan, arguments.start_at)
        self.end_time = self.phases[-1].end_time
        self.config_path = self.directory / "client.toml"
        self.client = Client(get_program(arguments.build, "bin/ramvol"), self.config_path)
        self.interface = next(
            name for name, addresses in psutil.net_if_addrs().items()
            if any(address.family == socket.AF_INET and address.address == self.get_address()
                   for address in addresses))
        self.anchors: dict[str, subprocess.Popen[bytes]] = {}
        self.samples: list[JsonObject] = []
        self.stack = stack

    def get_address(self) -> str:
        return self.addresses[self.index]

    def start_process(self, log_name: str, *arguments: object,
                      **options: Any) -> subprocess.Popen[bytes]:
        """Each has its own session, and so its own scheduler autogroup, like a service."""
        with (self.directory / f"{log_name}.log").open("ab") as log_file:
            options.setdefault("stdout", log_file)
            process = subprocess.Popen(
                [str(argument) for argument in arguments], stdin=subprocess.DEVNULL,
                stderr=log_file, start_new_session=True, **options)
        self.stack.callback(stop_process, process)
        return process

    def start_nodes(self) -> None:
        seeds = [f"{address}:{FIRST_PORT}" for address in self.addresses[:SEED_COUNT]]
        secret_path = self.arguments.secret_file
        self.config_path.write_text(f'seeds = {seeds}\nsecret_file = "{secret_path}"\n')
        anchor = get_program(self.arguments.initial_build or self.arguments.build,
                             "bin/ramvol-anchor")
        for node_index in range(self.arguments.nodes):
            name = format_node_name(self.index, node_index)
            self.anchors[name] = self.start_process(
                name, anchor, "--name", name, "--failure-domain", f"machine-{self.index}",
                "--listen", f"{self.get_address()}:{FIRST_PORT + node_index}",
                *(f"--seed={seed}" for seed in seeds), "--secret-file", secret_path,
                "--segment-size", f"{self.arguments.segment_mib}MiB")

    def form_cluster(self) -> Layout:
        """The coordinator leaves out the nodes that have not joined when `start` ends."""
        if self.index == COORDINATOR_INDEX:
            wait_until(lambda: self._try_command("cluster", "init"), "the seeds were running")
            node_count = len(self.addresses) * self.arguments.nodes
            while (self.client.read_report("status")["nodes"]["up"] < node_count
                   and time.time() < self.phases[0].end_time):
                time.sleep(POLL_SECONDS)
            self.client.create_named_volume(READY_VOLUME_NAME, "block", "4KiB")
        wait_until(lambda: self._try_command("volume", "info", READY_VOLUME_NAME),
                   "the cluster was ready")
        nodes = self.client.read_report("node", "list")
        return Layout(len(self.addresses), {node["name"]: node["cell"] for node in nodes})

    def _try_command(self, *arguments: object) -> bool:
        try:
            self.client.run_ramvol(*arguments)
        except BenchmarkError:
            time.sleep(POLL_SECONDS)
            return False
        return True

    def find_daemon(self, node_name: str) -> psutil.Process:
        pids = re.findall(r"daemon\[(\d+)\] info: serving", self._read_log(node_name))
        return psutil.Process(int(pids[-1]))

    def find_root_leader(self) -> str:
        """Return the name of this machine's node that leads the root group, or an empty one."""
        return next((name for name, anchor in self.anchors.items() if anchor.poll() is None
                     and re.findall(r"this node (leads|no longer leads) the root group",
                                    self._read_log(name))[-1:] == ["leads"]), "")

    def _read_log(self, node_name: str) -> str:
        return (self.directory / f"{node_name}.log").read_text(errors="replace")

    def record_samples(self) -> None:
        """Each sample describes the second before its time."""
        previous = self._read_counters()
        while (now := time.time()) < self.end_time:
            sleep_until(int(now) + 1)
            counters = self._read_counters()
            self.samples.append({
                "time": round(time.time(), 2), "cpu_percent": psutil.cpu_percent(),
                **{name: count - previous[name] for name, count in counters.items()},
                "available_mib": psutil.virtual_memory().available >> 20})
            previous = counters

    def _read_counters(self) -> dict[str, int]:
        link = psutil.net_io_counters(pernic=True)[self.interface]
        names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines()
                         if line.startswith("Tcp:"))
        return {"sent_bytes": link.bytes_sent, "received_bytes": link.bytes_recv,
                "packets": link.packets_sent + link.packets_recv,
                "retransmissions": int(values[names.index("RetransSegs")]),
                "stolen_ms": round(1000 * psutil.cpu_times().steal)}

    def read_events(self) -> Iterator[JsonObject]:
        for name in self.anchors:
            for line in self._read_log(name).splitlines():
                for kind, pattern in EVENT_PATTERNS.items():
                    if match := re.search(pattern, line):
                        yield {"time": datetime.fromisoformat(line.split()[0]).timestamp(),
                               "kind": kind, "node": name, "arguments": match.groups()}

    def take_snapshot(self) -> JsonObject:
        """Return the root's records of the nodes and of the volumes, the root volume included.

        A sample of the load's volumes is compared with what their replicas answer.
        """
        volumes = [self.client.read_report("status")["root"],
                   *self.client.read_report("volume", "list")]
        fixed_volumes = [volume for volume in volumes[1:] if volume["kind"] == "block"
                         and volume["name"].startswith("bench-")]
        sample = random.sample(fixed_volumes, min(len(fixed_volumes), COMPARED_VOLUME_COUNT))
        with ThreadPoolExecutor(len(sample)) as executor:
            read_group = functools.partial(self.client.read_report, "volume", "info")
            groups = list(executor.map(read_group, [volume["name"] for volume in sample]))
        return {
            "disagreements": [volume["name"] for volume, group in zip(sample, groups)
                              if describe_group(volume) != describe_group(group)],
            "nodes": self.client.read_report("node", "list"),
            "volumes": {volume["volume_id"]: {
                "name": volume["name"], "raft_term": volume["raft_term"], "state": volume["state"],
                "attached": volume["attached"],
                "nodes": [replica["node"] for replica in volume["replicas"]]}
                for volume in volumes}}
