"""Private directories that stay mounted while a test uses them."""

import contextlib
import dataclasses
import os
from collections.abc import Iterator
from pathlib import Path

from harness.cluster import Cluster
from harness.files import CAN_STAGE
from harness.front_ends import FrontEnd, is_mounted, mount_volume, run_front_end
from harness.programs import run_command

# For each kind, the option of `ramvol run` that mounts it, and the suffix of its argument.
PRIVATE_KINDS = {"cache": ("--cache", ""), "unstaged-output": ("--output", ":no-staging")}
if CAN_STAGE:
    PRIVATE_KINDS["staged-output"] = ("--output", "")


@dataclasses.dataclass
class PrivateDirectory(FrontEnd):
    """The command of its job waits for an exit code on a FIFO."""

    exit_path: Path

    def finish_job(self, exit_code: int = 0) -> int:
        """Return the exit code of `ramvol run`. The caller must have closed its writable files."""
        descriptor = os.open(self.exit_path, os.O_WRONLY | os.O_NONBLOCK)
        os.write(descriptor, b"%d\n" % exit_code)
        os.close(descriptor)
        return int(self.process.wait(90))


@contextlib.contextmanager
def mount_private_directory(
    cluster: Cluster, kind: str, name: str, *options: object, size: object = "256MiB"
) -> Iterator[PrivateDirectory]:
    """Leaving the block without finish_job() cancels the job."""
    directory, exit_path, ready_path = map(cluster.make_path, ("private", "exit", "ready"))
    os.mkfifo(exit_path)
    option, suffix = PRIVATE_KINDS[kind]
    process, log_path = cluster.spawn(
        "run", option, f"{name}:{directory}{suffix}", "--size", size, *options, "--", "sh", "-c",
        'exec 3<>"$1"; : >"$2"; read -r exit_code <&3; exit "$exit_code"', "sh", exit_path,
        ready_path,
    )
    private_directory = PrivateDirectory(directory, process, log_path, exit_path)
    try:
        with run_front_end(private_directory, lambda _: ready_path.exists()):
            yield private_directory
    finally:
        if is_mounted(directory):
            run_command("fusermount3", "-u", "-z", directory)


def find_cache_volume(cluster: Cluster, key: str) -> str | None:
    caches = cluster.run_json("cache", "list")
    return next((cache["volume"] for cache in caches if cache["key"] == key), None)


def mount_published_tree(
    cluster: Cluster, kind: str, name: str
) -> contextlib.AbstractContextManager[FrontEnd]:
    """Mount what the last job has published under `name`, in another process."""
    volume_name = find_cache_volume(cluster, name) if kind == "cache" else name
    assert volume_name is not None, f"key={name} has no version"
    return mount_volume(cluster, volume_name, "--read-only")
