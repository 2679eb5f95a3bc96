"""A local ramvol cluster, controlled through the command line."""

import contextlib
import itertools
import json
from typing import Any

from suite.environment import Mount, Settings, create_directory, run_command, start_mount


class Cluster:
    def __init__(self, settings: Settings, stack: contextlib.ExitStack, node_count: int) -> None:
        """Start the cluster. It stops when `stack` closes."""
        self._program = settings.get_program("bin/ramvol")
        self._volume_numbers = itertools.count()
        self._config_path = create_directory(stack) / "client.toml"
        self._start_nodes(settings, stack, node_count)

    def _start_nodes(self, settings: Settings, stack: contextlib.ExitStack, count: int) -> None:
        directory = self._config_path.parent
        # Segments are sparse, so only stored pages take memory.
        run_command(self._program, "cluster", "up", "--dir", directory, "--nodes", count,
                    "--segment-size", "64GiB")
        stack.callback(run_command, self._program, "cluster", "down", "--dir", directory)

    def build_command(self, *arguments: object) -> list[str]:
        return [str(part) for part in (self._program, "--config", self._config_path, *arguments)]

    def run_ramvol(self, *arguments: object) -> str:
        return run_command(*self.build_command(*arguments))

    def read_report(self, *arguments: object) -> Any:
        return json.loads(self.run_ramvol(*arguments, "--json"))

    def generate_volume_name(self) -> str:
        return f"volume-{next(self._volume_numbers)}"

    def create_volume(self, kind: str, size_mib: int) -> str:
        name = self.generate_volume_name()
        self.run_ramvol("volume", "create", name, "--kind", kind, "--size", f"{size_mib}MiB")
        return name

    def mount_volume(self, stack: contextlib.ExitStack, name: str, *options: str) -> Mount:
        return start_mount(stack, *self.build_command("mount", *options, name))
