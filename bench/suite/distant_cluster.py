"""A cluster whose nodes are a chosen round trip apart, and communicate over TCP with TLS.

The first node shares the benchmark's network namespace, as a job shares the machine of a node.
"""

import contextlib
import fcntl
import os
import secrets
import socket
import statistics
import struct
import time

from suite.cluster import Cluster
from suite.environment import Settings, run_command, start_server, wait_until

PORT = 7400
CLOSED_PORT = 7401
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x0001, 0x1000  # From linux/if_tun.h.


def get_ip_address(node_index: int) -> str:
    return f"10.20.0.{node_index + 1}"


def create_device(stack: contextlib.ExitStack, node_index: int) -> tuple[int, list[str]]:
    """Return the descriptor of the node's TUN device, and the prefix of commands on that node."""
    name = f"node{node_index}"
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    stack.callback(os.close, descriptor)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", name.encode(), IFF_TUN | IFF_NO_PI))
    prefix = []
    if node_index > 0:
        run_command("ip", "netns", "add", name)
        stack.callback(run_command, "ip", "netns", "delete", name)
        run_command("ip", "link", "set", name, "netns", name)
        prefix = ["nsenter", f"--net=/run/netns/{name}"]
    run_command(*prefix, "ip", "address", "add", f"{get_ip_address(node_index)}/24", "dev", name)
    run_command(*prefix, "ip", "link", "set", name, "mtu", 60000, "up")
    run_command(*prefix, "ip", "link", "set", "lo", "up")
    return descriptor, prefix


def try_connection(node_index: int, port: int) -> bool:
    with socket.socket() as connection:
        return connection.connect_ex((get_ip_address(node_index), port)) == 0


def measure_round_trip_us() -> float:
    """Return the median time until the second node refuses a connection."""
    durations = []
    for _ in range(100):
        start_time = time.monotonic()
        try_connection(1, CLOSED_PORT)
        durations.append(time.monotonic() - start_time)
    return statistics.median(durations) * 1e6


class DistantCluster(Cluster):
    def _start_nodes(self, settings: Settings, stack: contextlib.ExitStack, count: int) -> None:
        descriptors, prefixes = zip(*(create_device(stack, index) for index in range(count)))
        start_server(stack, lambda: True, settings.get_program("bench/packet_delay"),
                     "--round-trip-us", settings.round_trip_us, *descriptors, pass_fds=descriptors)
        seeds = [f"{get_ip_address(index)}:{PORT}" for index in range(count)]
        secret_path = self._config_path.with_name("secret")
        secret_path.touch(mode=0o600)
        secret_path.write_text(secrets.token_hex(32))
        self._config_path.write_text(
            f'seeds = {seeds}\nsecret_file = "{secret_path}"\nlocal_node = "node-0"\n')
        for index, prefix in enumerate(prefixes):
            start_server(stack, lambda: try_connection(index, PORT), *prefix,
                         settings.get_program("bin/ramvol-anchor"), "--name", f"node-{index}",
                         "--failure-domain", f"node-{index}", "--listen", seeds[index],
                         *(f"--seed={seed}" for seed in seeds), "--secret-file", secret_path,
                         "--segment-size", "64GiB")
        self.run_ramvol("cluster", "init")
        wait_until(lambda: len(self.read_report("node", "list")) == count, "all nodes had joined")
