"""Valkey shards, each a primary and two replicas without persistence."""

import contextlib
import itertools
import json
import os
from pathlib import Path
from typing import Any

from suite.environment import (Settings, create_directory, install_conda_package, run_command,
                               start_server, wait_until)

PACKAGE = "valkey-server=9.1"
REPLICA_COUNT = 2
PORTS = itertools.count(17000)  # The benchmark has its own network namespace.


def get_valkey_directory(settings: Settings) -> Path:
    return settings.build_directory / "peers" / "valkey"


def install_valkey(settings: Settings) -> None:
    install_conda_package(PACKAGE, get_valkey_directory(settings))


class Valkey:
    def __init__(self, settings: Settings, stack: contextlib.ExitStack, shard_count: int) -> None:
        """Start the servers. They stop when `stack` closes."""
        self._programs = get_valkey_directory(settings) / "bin"
        self._driver = settings.get_program("bench/valkey_driver")
        self._stack = stack
        self._pids: list[int] = []
        self._primary_sockets = []
        for _ in range(shard_count):
            primary_port = next(PORTS)
            self._primary_sockets.append(self._start_server(primary_port))
            for _ in range(REPLICA_COUNT):
                self._start_server(next(PORTS), "--replicaof", "127.0.0.1", primary_port)
        wait_until(self._are_replicas_online, "the Valkey replicas were online")

    def run_driver(self, *options: object) -> Any:
        output = run_command(self._driver, *options, "--sockets", *self._primary_sockets,
                             "--server-pids", *self._pids)
        return json.loads(output)

    def _start_server(self, port: int, *options: object) -> Path:
        directory = create_directory(self._stack)
        socket_path = directory / "socket"
        process = start_server(
            self._stack, socket_path.exists, self._programs / "valkey-server",
            "--bind", "127.0.0.1", "--port", port, "--unixsocket", socket_path, "--dir", directory,
            "--save", "", "--appendonly", "no", "--disable-thp", "no", "--shutdown-timeout", 0,
            "--repl-diskless-sync-delay", 0, "--client-output-buffer-limit", "replica 0 0 0",
            *options, env={**os.environ, "JE_MALLOC_CONF": "thp:always"})
        self._pids.append(process.pid)
        return socket_path

    def _are_replicas_online(self) -> bool:
        return all(
            run_command(self._programs / "valkey-cli", "-s", socket_path, "info", "replication")
            .count("state=online") == REPLICA_COUNT
            for socket_path in self._primary_sockets)
