"""Mounts by another user. Needs root."""

import contextlib
import shutil
from collections.abc import Iterator
from pathlib import Path

from harness.cluster import Cluster
from harness.files import PROVIDE_FUSE
from harness.front_ends import FrontEnd, run_front_end
from harness.programs import RAMVOL, run_command

NOBODY = 65534


@contextlib.contextmanager
def mount_privately(cluster: Cluster, uid: int, *options: str) -> Iterator[FrontEnd]:
    """Mount the volume "files" as `uid`, in a mount namespace of its own."""
    cluster.directory.chmod(0o755)
    home = cluster.make_path("home")
    for name in ("mount", "moved", "container"):
        (home / name).mkdir(parents=True)
    shutil.copy(RAMVOL, home)
    token_options = [option for option in options if option == "--read-only"]
    shutil.copy(cluster.use_token("files", *token_options).config_path, home / "job.toml")
    run_command("chown", "-R", uid, home)
    process, log_path = cluster.spawn(
        *PROVIDE_FUSE, "setpriv", f"--reuid={uid}", f"--regid={uid}", "--clear-groups",
        "./ramvol", "--config", "job.toml", "mount", "files", "mount", *options,
        program=Path("/usr/bin/env"), cwd=home,
    )
    mount_table = Path(f"/proc/{process.pid}/mountinfo")
    front_end = FrontEnd(home / "mount", process, log_path)
    with run_front_end(front_end, lambda path: f" {path} " in mount_table.read_text()):
        yield front_end


def run_python_as_owner(mount: FrontEnd, source: str) -> bytes:
    """Run `source` as the mount's user, with the mount as its argument. Return its output."""
    uid = mount.process.uids().effective
    return run_command(
        "nsenter", "--mount", "--target", mount.process.pid, f"--setuid={uid}", f"--setgid={uid}",
        "/usr/bin/python3", "-c", source, mount.path, timeout=200,
    ).stdout
