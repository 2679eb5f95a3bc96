"""A ramvol cluster of three nodes for whole jobs. Each command runs under `ramvol run`."""

import contextlib
import os
from collections.abc import Sequence
from dataclasses import dataclass, replace
from pathlib import Path

from suite.cluster import Client
from suite.environment import (JOB_USER_ID, SERVICE_USER_ID, build_user_prefix, create_directory,
                               get_program, wait_until)
from suite.network import REPLICA_COUNT, Network
from suite.storage import Access, Storage, Volume, create_public_directory

FIRST_PORT = 7400
PRIVATE_KINDS = ("output", "cache")
SEGMENT_OPTIONS = ("--segment-size", "16GiB")
# Each clone reserves its whole size, and stores little.
CLONE_SEGMENT_OPTIONS = ("--segment-size", "512GiB", "--allow-overcommit")


def write_secret(path: Path, secret: bytes, user_id: int) -> Path:
    path.touch(mode=0o600)
    path.write_text(secret.hex())
    os.chown(path, user_id, user_id)
    return path


class Ramvol(Storage):
    def __init__(self, stack: contextlib.ExitStack, network: Network, build_directory: Path,
                 cluster_index: int, has_root: bool, has_clones: bool) -> None:
        """Without root, the nodes and the job run as two unprivileged users."""
        super().__init__()
        service_user_id, self._job_user_id = (0, 0) if has_root else (SERVICE_USER_ID, JOB_USER_ID)
        directory = create_public_directory(stack)
        port = FIRST_PORT + cluster_index
        seeds = [f"{host.address}:{port}" for host in network.get_servers()]
        node_secret = write_secret(directory / "node-secret", network.secret, service_user_id)
        for host in network.get_local_servers():
            name = f"node-{host.index}"
            self._start_server(
                stack, host, port, *build_user_prefix(service_user_id),
                get_program(build_directory, "bin/ramvol-anchor"), "--name", name,
                "--failure-domain", name, "--listen", f"{host.address}:{port}",
                *(f"--seed={seed}" for seed in seeds), "--secret-file", node_secret,
                *(CLONE_SEGMENT_OPTIONS if has_clones else SEGMENT_OPTIONS))
        if not network.is_job_machine():
            return
        self._remote_prefix = network.hosts[-1].command_prefix
        job_secret = write_secret(directory / "job-secret", network.secret, self._job_user_id)
        config_path = directory / "client.toml"
        config_path.write_text(f'seeds = {seeds}\nsecret_file = "{job_secret}"\n'
                               f'local_node = "node-{network.get_servers()[0].index}"\n')
        self.client = Client(get_program(build_directory, "bin/ramvol"), config_path)
        for host in network.get_servers():
            host.wait_for_port(port)
        self.client.run_ramvol("cluster", "init")
        wait_until(lambda: len(self.client.read_report("node", "list")) == REPLICA_COUNT,
                   "all nodes had joined")

    def create_volume(self, stack: contextlib.ExitStack, options: list[str]) -> Volume:
        """The options `output` and `cache` select a private directory instead of a volume.

        With `lease`, each reader has a read lease.
        """
        name = self.client.generate_volume_name()
        kind = next((option for option in options if option in PRIVATE_KINDS), "volume")
        stack.callback(self._delete_cache if kind == "cache" else self._delete_volume, name)
        flags = [f"--{option}" for option in options
                 if option not in ("default", "lease", *PRIVATE_KINDS)]
        path = create_directory(stack)
        os.chown(path, self._job_user_id, self._job_user_id)
        return RamvolVolume(self.client, kind, name, path, flags, self._job_user_id,
                            self._remote_prefix, "ro,lease" if "lease" in options else "ro")

    def _delete_cache(self, key: str) -> None:
        if any(cache["key"] == key for cache in self.client.read_report("cache", "list")):
            self.client.run_ramvol("cache", "delete", key)

    def _delete_volume(self, name: str) -> None:
        if any(volume["name"] == name for volume in self.client.read_report("volume", "list")):
            self.client.run_ramvol("volume", "delete", name)


@dataclass(frozen=True)
class RamvolVolume(Volume):
    """The first writable `ramvol run` creates it."""

    client: Client
    kind: str  # The option of `ramvol run` that mounts it for writing, without dashes.
    name: str
    path: Path  # The same for every mount, because the caches of some tools depend on it.
    writer_flags: list[str]
    user_id: int
    remote_prefix: Sequence[str]  # Runs a command on another emulated host.
    reader_options: str

    def open(self, stack: contextlib.ExitStack, is_read_only: bool) -> Access:
        mount = f"{self.name}:{self.path}"
        if self.kind == "cache":
            options = ["no-save"] if is_read_only else []
            mount = self.client.format_cache_argument(self.name, self.path, *options)
        if not is_read_only:
            arguments = [f"--{self.kind}", mount, *self.writer_flags]
        elif self.kind == "cache":
            arguments = ["--cache", mount]
        else:
            arguments = ["--volume", f"{mount}:{self.reader_options}"]
        return Access(self.path, [*build_user_prefix(self.user_id),
                                  *self.client.build_command("run", *arguments, "--")])

    def open_remotely(self, stack: contextlib.ExitStack) -> Access:
        return Access(self.path,
                      [*self.remote_prefix, *self.open(stack, is_read_only=True).command_prefix])

    def open_neighbour(self, stack: contextlib.ExitStack, is_read_only: bool) -> Access:
        path = create_directory(stack)
        os.chown(path, self.user_id, self.user_id)
        access = replace(self, path=path).open(stack, is_read_only)
        # In one namespace, each `ramvol run` would read the mount table after every other's mount.
        return Access(path, [*self.remote_prefix, "unshare", "--mount", *access.command_prefix])

    def seal(self) -> None:
        if self.kind not in PRIVATE_KINDS:
            self.client.run_ramvol("volume", "seal", self.name)
