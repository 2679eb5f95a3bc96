"""What a whole job runs on, and the unreplicated references: tmpfs, bindfs and the FUSE probe."""

import contextlib
import itertools
import subprocess
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from suite.environment import Mount, create_directory, start_mount
from suite.network import Host, Network


@dataclass(frozen=True)
class Access:
    """How a command reaches a volume."""

    path: Path
    command_prefix: Sequence[str] = ()  # Mounts the volume while the command runs.
    mount_pid: int | None = None  # Or a process that already serves the path.
    is_lenient: bool = False  # Ignore the failures that job_definitions.py lists for the peers.


class Volume:
    def open(self, stack: contextlib.ExitStack, is_read_only: bool) -> Access:
        """Where the system has them, each call uses a new mount."""
        raise NotImplementedError

    def open_remotely(self, stack: contextlib.ExitStack) -> Access:
        """Open for reading. Where the system allows it, another host than the job's does."""
        return self.open(stack, is_read_only=True)

    def open_neighbour(self, stack: contextlib.ExitStack, is_read_only: bool) -> Access:
        """Like open_remotely(), for a command that runs beside the job."""
        return self.open(stack, is_read_only)

    def seal(self) -> None:
        """Only ramvol has this state."""


class Storage:
    """On every machine, the constructor starts that machine's servers."""

    def __init__(self) -> None:
        self.servers: list[tuple[Host, subprocess.Popen[bytes]]] = []

    def create_volume(self, stack: contextlib.ExitStack, options: list[str]) -> Volume:
        """`options` are names of the mount's options, without dashes."""
        raise NotImplementedError

    def _start_server(self, stack: contextlib.ExitStack, host: Host, port: int | None,
                      *arguments: object, **options: Any) -> subprocess.Popen[bytes]:
        process = host.start_server(stack, port, *arguments, **options)
        self.servers.append((host, process))
        return process


@dataclass(frozen=True)
class FixedVolume(Volume):
    access: Access

    def open(self, stack: contextlib.ExitStack, is_read_only: bool) -> Access:
        return self.access


def create_public_directory(stack: contextlib.ExitStack) -> Path:
    directory = create_directory(stack)
    directory.chmod(0o777)
    return directory


class Tmpfs(Storage):
    def create_volume(self, stack: contextlib.ExitStack, options: list[str]) -> Volume:
        return FixedVolume(Access(create_public_directory(stack)))


class FuseProbe(Storage):
    """The first option is the mode. The data lives in the one mount's process."""

    def __init__(self, network: Network, program: Path) -> None:
        super().__init__()
        self._network = network
        self._program = program

    def create_volume(self, stack: contextlib.ExitStack, options: list[str]) -> Volume:
        mode, *flags = options or ["default"]
        hop_count = 1 if self._network.has_local_node() else 2
        mount = start_mount(stack, self._program, "--mode", mode, "--round-trip-us",
                            round(hop_count * self._network.round_trip_us),
                            *(f"--{flag}" for flag in flags))
        return FixedVolume(Access(mount.path, mount_pid=mount.process.pid))


class SharedFileSystem(Storage):
    """A volume is a new directory of one file system."""

    def __init__(self) -> None:
        super().__init__()
        self._volume_numbers = itertools.count()

    def mount(self, stack: contextlib.ExitStack, options: list[str]) -> Mount:
        raise NotImplementedError

    def create_volume(self, stack: contextlib.ExitStack, options: list[str]) -> Volume:
        return DirectoryVolume(self, f"volume-{next(self._volume_numbers)}", options)


@dataclass(frozen=True)
class DirectoryVolume(Volume):
    file_system: SharedFileSystem
    name: str
    options: list[str]

    def open(self, stack: contextlib.ExitStack, is_read_only: bool) -> Access:
        mount = self.file_system.mount(stack, self.options)
        # An unmount lets the server flush, which SIGTERM may not.
        stack.callback(mount.unmount)
        path = mount.path / self.name
        if not is_read_only:
            path.mkdir(exist_ok=True)
            path.chmod(0o777)
        return Access(path, mount_pid=mount.process.pid, is_lenient=True)


class Bindfs(SharedFileSystem):
    def create_volume(self, stack: contextlib.ExitStack, options: list[str]) -> Volume:
        self._directory = create_public_directory(stack)
        return super().create_volume(stack, options)

    def mount(self, stack: contextlib.ExitStack, options: list[str]) -> Mount:
        return start_mount(stack, "bindfs", "-f", *(f"--{option}" for option in options),
                           self._directory)
