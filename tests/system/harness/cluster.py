"""A cluster of real processes, controlled through the command line and by pid."""

import contextlib
import copy
import itertools
import json
import os
import re
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import psutil

from harness.processes import (
    is_alive, is_alive_and_not_auxiliary, kill_processes, list_children, pause_processes,
    wait_for_exit
)
from harness.programs import RAMVOL, CommandResult, run_command
from harness.waiting import wait_until

JsonObject = dict[str, Any]

CRASH_PATTERN = (r"ended on signal (4|6|7|8|11) |SUMMARY: \w+Sanitizer: .*|: runtime error: .*"
                 r"|terminate called .*\n.*")


class Cluster:
    """The nodes of `ramvol cluster up`. The fault methods also work without the root group."""

    def __init__(self, directory: Path, program: Path = RAMVOL) -> None:
        self.program = program
        self.directory = directory
        self.config_path = directory / "client.toml"
        self.environment = {
            **os.environ,
            "RAMVOL_CONFIG": str(self.config_path),
            "RAMVOL_CACHE_TIMEOUT": "1m",  # A loaded machine must not make a job start cold.
        }
        self.command_prefix: list[str] = []  # Moves each command to another network namespace.
        self.anchors: dict[str, psutil.Process] = {}  # The latest anchor of each node name.
        self._background_processes: list[psutil.Popen] = []
        self._file_numbers = itertools.count()

    def start(self, node_count: int, segment_size: str, *options: object) -> None:
        size_options = ("--nodes", node_count, "--segment-size", segment_size)
        self.run("cluster", "up", "--dir", self.directory, *size_options, *options)
        for node in self.list_nodes():
            self.anchors[node["name"]] = psutil.Process(node["anchor_pid"])

    def stop(self) -> None:
        """End every process that this object started. The directory is kept."""
        self.kill_background_processes()
        try:
            self.run("cluster", "down", "--dir", self.directory, check=False)
        finally:
            kill_processes(list(self.anchors.values()))

    def kill_background_processes(self) -> None:
        kill_processes(self._background_processes)
        for process in self._background_processes:
            process.wait()

    def assert_no_crash(self) -> None:
        """Assert that no process crashed or has a sanitizer report. A restart would hide that."""
        for log_path in self.directory.glob("*.log"):
            text = log_path.read_text(errors="replace")
            if crash := re.search(CRASH_PATTERN, text):
                raise AssertionError(f"{log_path.name}: {text[: crash.end()][-2000:]}")

    def use_config(self, config_path: Path) -> "Cluster":
        """Return a view of this cluster whose commands use another client configuration."""
        view = copy.copy(self)
        view.config_path = config_path
        view.environment = {**self.environment, "RAMVOL_CONFIG": str(config_path)}
        return view

    def use_current_program(self) -> "Cluster":
        """Return a view of this cluster whose commands are those of the tested build."""
        view = copy.copy(self)
        view.program = RAMVOL
        return view

    def create_token(self, volume_name: str, *options: object) -> str:
        return self.run("token", "create", volume_name, *options).stdout.decode().strip()

    def use_token(self, volume_name: str, *options: object) -> "Cluster":
        """Return a view of this cluster whose commands hold only a new token."""
        return self.use_token_text(self.create_token(volume_name, *options))

    def use_token_text(self, token: str) -> "Cluster":
        config_path = self.make_path("token.toml")
        config_path.touch(mode=0o600)
        config_path.write_text(f'token = "{token}"\n')
        return self.use_config(config_path)

    def issue_token(self, *options: object) -> tuple["Cluster", str]:
        """Run `token create OPTIONS`. Return a view that holds only that token, and its id."""
        result = self.run_json("token", "create", *options)
        return self.use_token_text(result["token"]), result["id"]

    def use_tenant(self, tenant_name: str) -> "Cluster":
        """Return a view of this cluster whose commands select a tenant, with the cluster secret."""
        view = copy.copy(self)
        view.environment = {**self.environment, "RAMVOL_TENANT": tenant_name}
        return view

    def use_default_cache_timeout(self) -> "Cluster":
        """Return a view of this cluster whose jobs wait for a cache only as long as users' do."""
        view = copy.copy(self)
        view.environment = dict(self.environment)
        del view.environment["RAMVOL_CACHE_TIMEOUT"]
        return view

    def make_path(self, suffix: str) -> Path:
        """Return an unused path in the cluster directory, short enough for a Unix socket."""
        return self.directory / f"{next(self._file_numbers)}-{suffix}"

    def run(self, *arguments: object, **options: Any) -> CommandResult:
        """Run `ramvol ARGUMENTS` on this cluster. `options` are those of run_command."""
        options.setdefault("env", self.environment)
        return run_command(*self.command_prefix, self.program, *arguments, **options)

    def run_json(self, *arguments: object) -> Any:
        return json.loads(self.run(*arguments, "--json").stdout)

    def spawn(
        self, *arguments: object, program: Path | None = None, **options: Any
    ) -> tuple[psutil.Popen, Path]:
        """Start `program ARGUMENTS` in the background. Return it and the path of its output."""
        program = program or self.program
        log_path = self.make_path(f"{program.name}.log")
        command = [str(argument) for argument in (*self.command_prefix, program, *arguments)]
        with log_path.open("ab") as log_file:
            options = {"stdin": subprocess.DEVNULL, "stdout": log_file, "stderr": log_file,
                       **options}
            process = psutil.Popen(command, env=self.environment, **options)
        self._background_processes.append(process)
        return process, log_path

    def list_nodes(self) -> list[JsonObject]:
        return list(self.run_json("node", "list"))

    def get_node(self, node_name: str) -> JsonObject:
        return {node["name"]: node for node in self.list_nodes()}[node_name]

    def get_root_voters(self) -> list[str]:
        return [node["name"] for node in self.list_nodes() if node["root_voter"]]

    def create_volume(
        self, name: str, *options: object, kind: str = "files", size: object = "64MiB"
    ) -> str:
        self.run("volume", "create", name, "--kind", kind, "--size", size, *options)
        return name

    def get_volume_info(self, name: str) -> JsonObject:
        return dict(self.run_json("volume", "info", name))

    def get_replica_nodes(self, name: str) -> list[str]:
        return [replica["node"] for replica in self.get_volume_info(name)["replicas"]]

    def get_leader(self, name: str) -> str:
        def find_leader() -> str:
            return self.get_volume_info(name)["leader"] or ""

        return wait_until(find_leader, f"{name} had a leader")

    def wait_for_volume_state(self, name: str, state: str, timeout: float = 60) -> None:
        def has_state() -> bool:
            return bool(self.get_volume_info(name)["state"] == state)

        wait_until(has_state, f"{name} was {state}", timeout, interval=0.2)

    def is_settled(self) -> bool:
        """Return whether every volume and the root have all their voters, on nodes that are up."""
        results = [self.run(noun, "list", "--json", check=False) for noun in ("node", "volume")]
        if any(result.returncode != 0 for result in results):
            return False
        nodes, volumes = (json.loads(result.stdout) for result in results)
        live_names = {
            node["name"]
            for node in nodes
            if node["state"] == "up" and is_alive(self.anchors[node["name"]])
        }
        voter_names = {node["name"] for node in nodes if node["root_voter"]}
        if not voter_names <= live_names or len(voter_names) < (5 if len(live_names) >= 5 else 3):
            return False
        return all(
            volume["state"] == "healthy"
            and [replica["node"] in live_names for replica in volume["replicas"]] == [True] * 3
            for volume in volumes
        )

    def wait_until_settled(self, timeout: float = 90) -> None:
        wait_until(self.is_settled, "every group had all its replicas", timeout, interval=0.1)

    def write_volume(self, name: str, data: bytes, offset: int = 0) -> None:
        self.run("write", name, "--offset", offset, input=data)

    def read_volume(self, name: str, length: int, offset: int = 0) -> bytes:
        return self.run("read", name, "--offset", offset, "--length", length).stdout

    def get_daemon(self, node_name: str) -> psutil.Process:
        """Return the running daemon of a node, waiting for its anchor to start one."""
        anchor = self.anchors[node_name]
        return wait_until(
            lambda: list(filter(is_alive_and_not_auxiliary, list_children(anchor))),
            f"{node_name} had a daemon",
            interval=0.002,
        )[0]

    def kill_daemons(self, *node_names: str) -> None:
        """SIGKILL the daemons together. Their anchors restart them."""
        kill_processes([self.get_daemon(name) for name in node_names])

    def kill_anchors(self, *node_names: str) -> None:
        """SIGKILL the anchors together, and wait until their daemons have exited too."""
        daemons = [self.get_daemon(name) for name in node_names]
        kill_processes([self.anchors[name] for name in node_names])
        wait_for_exit(daemons)

    @contextlib.contextmanager
    def pause_daemons(self, *node_names: str) -> Iterator[None]:
        with pause_processes([self.get_daemon(name) for name in node_names]):
            yield

    def launch_anchor(self, node_name: str) -> None:
        self.run("cluster", "start-node", node_name, "--dir", self.directory)

    def start_node(self, node_name: str) -> None:
        """Start an empty anchor under a dead node's name and address, or add a node."""
        previous_anchor = self.anchors.get(node_name)
        self.launch_anchor(node_name)

        def find_new_anchor() -> psutil.Process | None:
            for node in self.list_nodes():
                is_new = previous_anchor is None or node["anchor_pid"] != previous_anchor.pid
                if node["name"] == node_name and node["state"] == "up" and is_new:
                    return psutil.Process(node["anchor_pid"])
            return None

        self.anchors[node_name] = wait_until(find_new_anchor, f"the new {node_name} was up")
