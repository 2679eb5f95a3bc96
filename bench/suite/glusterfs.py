"""GlusterFS replica 3 with bricks on tmpfs, started from volume files without glusterd."""

import contextlib
import functools
import os
import uuid
from pathlib import Path

from suite.environment import create_directory, run_command, start_mount, start_server

BRICK_PORTS = (24100, 24101, 24102)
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


def is_listening(port: int) -> bool:
    return bool(run_command("ss", "-Hltn", f"sport = :{port}"))


def start_brick(stack: contextlib.ExitStack, brick: Path, port: int, volume_id: uuid.UUID) -> None:
    (brick / ".glusterfs" / "indices").mkdir(parents=True)
    os.setxattr(brick, "trusted.glusterfs.volume-id", volume_id.bytes)
    volume_file = brick.with_suffix(".vol")
    volume_file.write_text(format_chain([
        ("posix", "storage/posix", {"directory": brick, "volume-id": volume_id}),
        ("locks", "features/locks", {}),
        ("upcall", "features/upcall", {**CACHE_INVALIDATION, "cache-invalidation-timeout": 600}),
        ("threads", "performance/io-threads", {}),
        ("index", "features/index", {"index-base": brick / ".glusterfs" / "indices",
                                     "xattrop-dirty-watchlist": "trusted.afr.dirty",
                                     "xattrop-pending-watchlist": "trusted.afr.client"}),
        (str(brick), "debug/io-stats", {}),
        ("server", "protocol/server", {**TRANSPORT, "transport.socket.bind-address": "127.0.0.1",
                                       "transport.socket.listen-port": port, "auth-path": brick,
                                       f"auth.addr.{brick}.allow": "127.0.0.1"}),
    ], []))
    start_server(stack, functools.partial(is_listening, port), "glusterfsd", "-N", "-f",
                 volume_file, "-l", brick.with_suffix(".log"), "-L", "WARNING")


def mount_glusterfs(stack: contextlib.ExitStack) -> tuple[Path, Path]:
    """Return two mounts of a new volume."""
    Path("/run/gluster").mkdir(exist_ok=True)
    directory = create_directory(stack)
    volume_id = uuid.uuid4()
    clients: list[Translator] = []
    for index, port in enumerate(BRICK_PORTS):
        brick = directory / f"brick{index}"
        start_brick(stack, brick, port, volume_id)
        clients.append((f"client{index}", "protocol/client", {
            **TRANSPORT, "remote-host": "127.0.0.1", "remote-port": port,
            "remote-subvolume": brick}))
    client_names = [name for name, _, _ in clients]
    volume_file = directory / "client.vol"
    volume_file.write_text("".join(format_translator(client, []) for client in clients))
    with volume_file.open("a") as output:
        output.write(format_chain([
            ("replicate", "cluster/replicate", {"quorum-type": "auto", "volume-id": volume_id,
                                                "afr-pending-xattr": ",".join(client_names)}),
            ("write-behind", "performance/write-behind", {}),
            ("readdir-ahead", "performance/readdir-ahead", {}),
            ("open-behind", "performance/open-behind", {}),
            ("quick-read", "performance/quick-read", {}),
            ("md-cache", "performance/md-cache", {**CACHE_INVALIDATION, "md-cache-timeout": 600}),
            ("statistics", "debug/io-stats", {}),
        ], client_names))
    log_path = directory / "client.log"
    command = ("glusterfs", "-N", "-f", volume_file, "-l", log_path, "-L", "WARNING")
    return start_mount(stack, *command).path, start_mount(stack, *command).path
