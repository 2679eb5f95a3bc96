"""A cluster whose nodes each have their own network namespace, and so use TLS with each other."""

import json
import os
import subprocess
from pathlib import Path
from typing import Any

from suite.environment import WORK_DIRECTORY, BenchmarkError, get_program, run_command, wait_until

PORT = 7400
SEED_COUNT = 5
ROUTER_ADDRESS = "10.21.255.254"
LINK_ADDRESS = "02:00:00:00:00:01"  # Of every interface, so that no neighbor table is needed.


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


def read_process_costs(pid: int) -> list[float]:
    """Return the CPU seconds and wake-ups of `pid`, and the TCP segments sent by its host."""
    statistics = [(task / "schedstat").read_text().split()
                  for task in Path(f"/proc/{pid}/task").iterdir()]
    names, values = (line.split() for line in Path(f"/proc/{pid}/net/snmp").read_text().splitlines()
                     if line.startswith("Tcp:"))
    return [sum(int(fields[0]) for fields in statistics) / 1e9,
            sum(int(fields[2]) for fields in statistics), int(values[names.index("OutSegs")])]
