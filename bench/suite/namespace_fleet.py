"""A cluster whose nodes each have a network namespace, so that they are separate machines."""

import contextlib
import secrets
from pathlib import Path

from suite.cluster import Client
from suite.environment import create_directory, get_program, run_command, wait_until
from suite.network import Host, create_emulated_network
from suite.ramvol_storage import FIRST_PORT, write_secret

MAX_NODE_COUNT = 250
ROUTER_ADDRESS = "10.20.0.1"
SEED_COUNT = 5


def create_routed_host(stack: contextlib.ExitStack, index: int, cpus: list[int]) -> Host:
    """Each host has only the router as its neighbor, because all namespaces share one ARP table."""
    name, address = f"host{index}", f"10.20.0.{index + 1}"
    run_command("ip", "netns", "add", name)
    stack.callback(run_command, "ip", "netns", "delete", name)
    prefix = ["nsenter", f"--net=/run/netns/{name}"]
    run_command("sh", "-ec", f"""
        ip link add {name} type veth peer name {name} netns {name}
        ip address add {ROUTER_ADDRESS} peer {address} dev {name}
        ip link set {name} up
        ip -netns {name} address add {address} peer {ROUTER_ADDRESS} dev {name}
        ip -netns {name} link set {name} up
        ip -netns {name} link set lo up
        ip -netns {name} route add default via {ROUTER_ADDRESS}""")
    return Host(index, address, cpus, prefix)


class NamespaceFleet:
    """This process's namespace has no node. `hosts` has those of the nodes, by node name."""

    def __init__(self, stack: contextlib.ExitStack, build_directory: Path, node_count: int,
                 cpus: list[int], round_trip_us: int, anchor_options: list[str]) -> None:
        if round_trip_us:
            packet_delay = get_program(build_directory, "bench/packet_delay")
            hosts = create_emulated_network(stack, node_count + 1, cpus, cpus, packet_delay,
                                            round_trip_us).hosts[1:]
        else:
            Path("/proc/sys/net/ipv4/ip_forward").write_text("1")  # Of this network namespace.
            hosts = [create_routed_host(stack, index + 1, cpus) for index in range(node_count)]
        self.hosts = {f"node-{host.index}": host for host in hosts}
        directory = create_directory(stack)
        secret_path = write_secret(directory / "secret", secrets.token_bytes(32), user_id=0)
        seeds = [f"{host.address}:{FIRST_PORT}" for host in hosts[:SEED_COUNT]]
        config_path = directory / "client.toml"
        config_path.write_text(f'seeds = {seeds}\nsecret_file = "{secret_path}"\n')
        self.client = Client(get_program(build_directory, "bin/ramvol"), config_path)
        for name, host in self.hosts.items():
            host.start_server(
                stack, FIRST_PORT, get_program(build_directory, "bin/ramvol-anchor"),
                "--name", name, "--failure-domain", name, "--secret-file", secret_path,
                "--listen", f"{host.address}:{FIRST_PORT}", *(f"--seed={seed}" for seed in seeds),
                "--segment-size", "64GiB", "--allow-overcommit", *anchor_options)
        self.client.run_ramvol("cluster", "init")
        wait_until(lambda: len(self.list_daemon_pids()) == node_count, "all nodes had joined")

    def list_daemon_pids(self) -> dict[str, int]:
        return {node["name"]: node["daemon_pid"] for node in self.client.read_report("node", "list")
                if node["state"] == "up"}

    def read_sent_bytes(self) -> dict[str, int]:
        """Return what each node's machine has sent to the others so far."""
        sent_bytes = {}
        for name, pid in self.list_daemon_pids().items():
            devices = dict(line.strip().split(":")
                           for line in Path(f"/proc/{pid}/net/dev").read_text().splitlines()[2:])
            sent_bytes[name] = int(devices[f"host{self.hosts[name].index}"].split()[8])
        return sent_bytes
