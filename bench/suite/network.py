"""The hosts of a whole job: on loopback, a chosen round trip apart, or separate machines."""

import contextlib
import fcntl
import os
import secrets
import socket
import statistics
import struct
import subprocess
import sys
import time
import uuid
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from suite import tcp_server
from suite.environment import (COMMAND_TIMEOUT_SECONDS, BenchmarkError, restrict_cpus, run_command,
                               start_server, wait_until)

REPLICA_COUNT = 3
SESSION_PORT = 7390
SECRET_BYTES = 32
ROUND_TRIP_SAMPLE_COUNT = 200
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x0001, 0x1000  # From linux/if_tun.h.


@dataclass(frozen=True)
class Host:
    index: int  # 0 is the job's host.
    address: str
    cpus: Sequence[int] = ()  # Empty if the host is another machine.
    command_prefix: Sequence[str] = ()

    def start_server(
        self, stack: contextlib.ExitStack, port: int | None, *arguments: object, **options: Any
    ) -> subprocess.Popen[bytes]:
        """Start a server, and wait until it listens on `port`, if that is given.

        Like a service, it has its own session, and so its own autogroup in the scheduler.
        """
        with restrict_cpus(self.cpus):
            return start_server(stack, lambda: port is None or self.is_listening(port),
                                *self.command_prefix, *arguments, start_new_session=True, **options)

    def is_listening(self, port: int) -> bool:
        with socket.socket() as connection:
            return connection.connect_ex((self.address, port)) == 0

    def wait_for_port(self, port: int) -> None:
        wait_until(lambda: self.is_listening(port), f"{self.address} listened on port {port}")


@dataclass
class Network:
    hosts: list[Host]  # The last REPLICA_COUNT run the servers, and the first of those leads.
    secret: bytes  # Random, and the same on all machines.
    round_trip_us: float = 0  # As emulated, or as of the last update_round_trip().

    def derive_id(self) -> uuid.UUID:
        """Return an id on which all machines agree."""
        return uuid.uuid5(uuid.NAMESPACE_OID, self.secret.hex())

    def get_servers(self) -> list[Host]:
        return self.hosts[-REPLICA_COUNT:]

    def get_local_servers(self) -> list[Host]:
        """Return the hosts whose servers this process must start."""
        return [host for host in self.get_servers() if host.cpus]

    def is_job_machine(self) -> bool:
        return bool(self.hosts[0].cpus)

    def has_local_node(self) -> bool:
        return len(self.hosts) == REPLICA_COUNT

    def get_neighbors(self) -> list[Host]:
        """Return the hosts to which the job's host sends: the followers, or else the leader."""
        return self.hosts[1:] if self.has_local_node() else self.hosts[1:2]

    def start_tcp_servers(self, stack: contextlib.ExitStack) -> None:
        for host in self.get_neighbors():
            if host.cpus:
                host.start_server(stack, None, sys.executable, tcp_server.__file__, host.address)
            if self.is_job_machine():
                host.wait_for_port(tcp_server.PORT)

    def measure_round_trip_us(self) -> float:
        """Return the median round trip to the nearest neighbor."""
        return 1e6 * min(statistics.median(time_transfers(host, 0, 1, ROUND_TRIP_SAMPLE_COUNT))
                         for host in self.get_neighbors())

    def update_round_trip(self) -> None:
        if not all(host.cpus for host in self.hosts):
            self.round_trip_us = self.measure_round_trip_us()

    def measure_transfer_seconds(self, sent_bytes: int, received_bytes: int) -> float:
        """Return the time that one TCP connection to the slowest neighbor takes."""
        return max(time_transfers(host, sent_bytes, max(received_bytes, 1), 1)[0]
                   for host in self.get_neighbors())


def time_transfers(host: Host, sent_bytes: int, received_bytes: int, count: int) -> list[float]:
    durations = []
    with socket.create_connection((host.address, tcp_server.PORT)) as connection:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        for _ in range(count):
            start_time = time.monotonic()
            connection.sendall(tcp_server.HEADER.pack(sent_bytes, received_bytes))
            tcp_server.send_bytes(connection, sent_bytes)
            tcp_server.receive_bytes(connection, received_bytes)
            durations.append(time.monotonic() - start_time)
    return durations


def create_loopback_network(host_count: int, cpus: list[int]) -> Network:
    hosts = [Host(index, f"127.0.0.{index + 1}", cpus) for index in range(host_count)]
    return Network(hosts, secrets.token_bytes(SECRET_BYTES))


def create_tun_host(stack: contextlib.ExitStack, index: int, cpus: list[int]) -> tuple[Host, int]:
    """Return the host and the descriptor of its TUN device. Host 0 has this process's namespace."""
    name, address = f"host{index}", f"10.20.0.{index + 1}"
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    stack.callback(os.close, descriptor)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", name.encode(), IFF_TUN | IFF_NO_PI))
    prefix = []
    if index > 0:
        run_command("ip", "netns", "add", name)
        stack.callback(run_command, "ip", "netns", "delete", name)
        run_command("ip", "link", "set", name, "netns", name)
        prefix = ["nsenter", f"--net=/run/netns/{name}"]
    run_command(*prefix, "ip", "address", "add", f"{address}/24", "dev", name)
    run_command(*prefix, "ip", "link", "set", name, "mtu", 60000, "up")
    run_command(*prefix, "ip", "link", "set", "lo", "up")
    return Host(index, address, cpus, prefix), descriptor


def create_emulated_network(stack: contextlib.ExitStack, host_count: int, job_cpus: list[int],
                            other_cpus: list[int], packet_delay: Path,
                            round_trip_us: int) -> Network:
    """The program packet_delay gets the last of `other_cpus`, and the other hosts the rest."""
    hosts, descriptors = zip(*(
        create_tun_host(stack, index, other_cpus[:-1] if index else job_cpus)
        for index in range(host_count)))
    with restrict_cpus(other_cpus[-1:]):
        start_server(stack, lambda: True, packet_delay, "--round-trip-us", round_trip_us,
                     *descriptors, pass_fds=descriptors)
    return Network(list(hosts), secrets.token_bytes(SECRET_BYTES), round_trip_us)


def limit_link_rates(network: Network, megabits_per_second: int) -> None:
    """Limit what each host of an emulated network sends to all others together."""
    for host in network.hosts:
        run_command(*host.command_prefix, "tc", "qdisc", "add", "dev", f"host{host.index}", "root",
                    "tbf", "rate", f"{megabits_per_second}mbit", "burst", "512kb",
                    "latency", "50ms")


def accept_machines(stack: contextlib.ExitStack, addresses: list[str], cpus: list[int]) -> Network:
    """On the job's machine: wait for the others, which serve until `stack` closes."""
    with socket.create_server((addresses[0], SESSION_PORT)) as listener:
        listener.settimeout(COMMAND_TIMEOUT_SECONDS)
        connections = [stack.enter_context(listener.accept()[0]) for _ in addresses[1:]]
    secret = secrets.token_bytes(SECRET_BYTES)
    for connection in connections:
        connection.sendall(secret)
    return Network(list_machines(addresses, 0, cpus), secret)


def join_job_machine(stack: contextlib.ExitStack, addresses: list[str], own_index: int,
                     cpus: list[int]) -> tuple[Network, socket.socket]:
    """On another machine: also return a connection that closes when the benchmark has ended."""
    deadline = time.monotonic() + COMMAND_TIMEOUT_SECONDS
    while True:
        try:
            connection = stack.enter_context(socket.create_connection((addresses[0], SESSION_PORT)))
            break
        except ConnectionRefusedError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.1)
    secret = connection.recv(SECRET_BYTES, socket.MSG_WAITALL)
    if len(secret) != SECRET_BYTES:
        raise BenchmarkError(f"the job's machine {addresses[0]} closed the connection")
    return Network(list_machines(addresses, own_index, cpus), secret), connection


def list_machines(addresses: list[str], own_index: int, cpus: list[int]) -> list[Host]:
    return [Host(index, address, cpus if index == own_index else ())
            for index, address in enumerate(addresses)]
