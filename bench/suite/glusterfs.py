"""GlusterFS replica 3 with bricks on tmpfs, started from volume files without glusterd."""

import contextlib
import os
import uuid
from pathlib import Path

from suite.environment import WORK_DIRECTORY, Mount, create_directory, start_mount
from suite.network import Host, Network
from suite.storage import SharedFileSystem

PORT = 7380
CACHE_SECONDS = 600
TRANSPORT = {"transport-type": "tcp", "transport.address-family": "inet", "event-threads": 4}
CACHE_INVALIDATION = {"cache-invalidation": "on"}

Translator = tuple[str, str, dict[str, object]]  # Name, type and options.


def format_translator(translator: Translator, subvolumes: list[str]) -> str:
    name, translator_type, options = translator
    lines = [f"volume {name}", f"type {translator_type}"]
    lines += [f"option {key} {value}" for key, value in options.items()]
    lines += [f"subvolumes {' '.join(subvolumes)}"] if subvolumes else []
    return "\n".join([*lines, "end-volume\n"])


def format_chain(translators: list[Translator], subvolumes: list[str]) -> str:
    """The first translator is on top of `subvolumes`, and each other on top of the previous."""
    inputs = [subvolumes, *([name] for name, _, _ in translators)]
    return "".join(map(format_translator, translators, inputs))


def get_brick_path(host: Host) -> Path:
    return WORK_DIRECTORY / f"brick{host.index}"


def create_brick(host: Host, volume_id: uuid.UUID) -> Path:
    """Return the path of the brick's volume file."""
    brick = get_brick_path(host)
    (brick / ".glusterfs" / "indices").mkdir(parents=True)
    os.setxattr(brick, "trusted.glusterfs.volume-id", volume_id.bytes)
    volume_file = brick.with_suffix(".vol")
    volume_file.write_text(format_chain([
        ("posix", "storage/posix", {"directory": brick, "volume-id": volume_id}),
        ("locks", "features/locks", {}),
        ("upcall", "features/upcall", {**CACHE_INVALIDATION,
                                       "cache-invalidation-timeout": CACHE_SECONDS}),
        ("threads", "performance/io-threads", {}),
        ("index", "features/index", {"index-base": brick / ".glusterfs" / "indices",
                                     "xattrop-dirty-watchlist": "trusted.afr.dirty",
                                     "xattrop-pending-watchlist": "trusted.afr.client"}),
        (str(brick), "debug/io-stats", {}),
        ("server", "protocol/server", {**TRANSPORT, "transport.socket.bind-address": host.address,
                                       "transport.socket.listen-port": PORT, "auth-path": brick,
                                       f"auth.addr.{brick}.allow": "*"}),
    ], []))
    return volume_file


def format_client(hosts: list[Host], volume_id: uuid.UUID) -> str:
    clients: list[Translator] = [
        (f"client{host.index}", "protocol/client", {
            **TRANSPORT, "remote-host": host.address, "remote-port": PORT,
            "remote-subvolume": get_brick_path(host)})
        for host in hosts]
    names = [name for name, _, _ in clients]
    return "".join(format_translator(client, []) for client in clients) + format_chain([
        ("replicate", "cluster/replicate", {
            "quorum-type": "auto", "volume-id": volume_id, "afr-pending-xattr": ",".join(names),
            "read-subvolume-index": 0}),
        ("write-behind", "performance/write-behind", {"cache-size": "64MB"}),
        ("readdir-ahead", "performance/readdir-ahead", {}),
        ("open-behind", "performance/open-behind", {}),
        ("quick-read", "performance/quick-read", {"cache-timeout": 60}),
        ("nl-cache", "performance/nl-cache", {"nl-cache-timeout": CACHE_SECONDS,
                                              "nl-cache-positive-entry": "on"}),
        ("md-cache", "performance/md-cache", {
            **CACHE_INVALIDATION, "md-cache-timeout": CACHE_SECONDS,
            "cache-capability-xattrs": "on", "cache-ima-xattrs": "on"}),
        ("statistics", "debug/io-stats", {}),
    ], names)


class GlusterFs(SharedFileSystem):
    def __init__(self, stack: contextlib.ExitStack, network: Network) -> None:
        super().__init__()
        Path("/run/gluster").mkdir(exist_ok=True)
        volume_id = network.derive_id()
        for host in network.get_local_servers():
            path = create_brick(host, volume_id)
            self._start_server(stack, host, PORT, "glusterfsd", "-N", "-f", path,
                               "-l", path.with_suffix(".log"), "-L", "WARNING")
        self._volume_file = create_directory(stack) / "client.vol"
        self._volume_file.write_text(format_client(network.get_servers(), volume_id))
        if network.is_job_machine():
            for host in network.get_servers():
                host.wait_for_port(PORT)

    def mount(self, stack: contextlib.ExitStack, options: list[str]) -> Mount:
        return start_mount(
            stack, "glusterfs", "-N", "-f", self._volume_file,
            "-l", self._volume_file.with_suffix(".log"), "-L", "WARNING", "--fopen-keep-cache",
            *(f"--{kind}-timeout={CACHE_SECONDS}" for kind in ("entry", "negative", "attribute")),
            *(f"--{option}" for option in options))
