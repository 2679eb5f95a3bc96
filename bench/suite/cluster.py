"""Controls a ramvol cluster through the command line."""

import contextlib
import functools
import itertools
import json
from pathlib import Path
from typing import Any

from suite.environment import Settings, create_directory, run_command


@functools.cache
def list_required_cache_options(program: Path) -> tuple[str, ...]:
    """Release 0.3.0 has neither the local fallback of a cache nor the option that disables it."""
    return ("required",) if "--cache-timeout" in run_command(program, "run", "--help") else ()


class Client:
    def __init__(self, program: Path, config_path: Path) -> None:
        self._program = program
        self._config_path = config_path
        self._volume_numbers = itertools.count()

    def build_command(self, *arguments: object) -> list[str]:
        return [str(part) for part in (self._program, "--config", self._config_path, *arguments)]

    def run_ramvol(self, *arguments: object) -> str:
        return run_command(*self.build_command(*arguments))

    def read_report(self, *arguments: object) -> Any:
        return json.loads(self.run_ramvol(*arguments, "--json"))

    def format_cache_argument(self, key: str, directory: Path, *options: str) -> str:
        """Without `required`, a job of a slow cluster would be timed on an empty directory."""
        all_options = ",".join([*options, *list_required_cache_options(self._program)])
        return f"{key}:{directory}:{all_options}" if all_options else f"{key}:{directory}"

    def generate_volume_name(self) -> str:
        return f"volume-{next(self._volume_numbers)}"

    def create_volume(self, kind: str, size_mib: int) -> str:
        name = self.generate_volume_name()
        self.create_named_volume(name, kind, f"{size_mib}MiB")
        return name

    def create_named_volume(self, name: str, kind: str, size: str, *options: object) -> None:
        self.run_ramvol("volume", "create", name, "--kind", kind, "--size", size, *options)


class Cluster(Client):
    def __init__(self, settings: Settings, stack: contextlib.ExitStack, node_count: int) -> None:
        """Start a cluster on loopback. It stops when `stack` closes."""
        program = settings.get_program("bin/ramvol")
        directory = create_directory(stack)
        super().__init__(program, directory / "client.toml")
        # Segments are sparse, so only stored pages take memory.
        run_command(program, "cluster", "up", "--dir", directory, "--nodes", node_count,
                    "--segment-size", "64GiB")
        stack.callback(run_command, program, "cluster", "down", "--dir", directory)
