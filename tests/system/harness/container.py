"""Debian 12 containers that boot systemd. Their changes to the shared root are kept in RAM."""

import contextlib
import hashlib
import os
import subprocess
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

import psutil

from harness.processes import is_alive_and_not_auxiliary, list_children, list_process_tree
from harness.programs import BUILD_DIRECTORY, CommandResult, run_command
from harness.waiting import wait_until

CGROUP_MOUNT = Path("/sys/fs/cgroup")


def prepare_root(packages: Sequence[str]) -> Path:
    """Return a minimal system with `packages`. It is downloaded once for each list of packages."""
    digest = hashlib.sha256(" ".join(packages).encode()).hexdigest()[:8]
    directory = BUILD_DIRECTORY / "tools" / f"debian-{digest}"
    if not directory.exists():
        partial_directory = directory.with_suffix(".partial")
        run_command("debootstrap", "--variant=minbase", "bookworm", partial_directory, timeout=900)
        install = ("apt-get", "install", "--yes", "--no-install-recommends", "systemd-sysv", "dbus")
        run_command("chroot", partial_directory, *install, *packages, timeout=900)
        partial_directory.rename(directory)
    return directory


@contextlib.contextmanager
def create_network_namespace() -> Iterator[Path]:
    """Yield the path of a namespace that has only a loopback interface."""
    name = f"ramvol-containers-{os.getpid()}"
    run_command("ip", "netns", "add", name)
    try:
        run_command("ip", "-netns", name, "link", "set", "lo", "up")
        yield Path("/run/netns", name)
    finally:
        run_command("ip", "netns", "delete", name)


@contextlib.contextmanager
def create_cgroups(name: str) -> Iterator[list[Path]]:
    """Yield a cgroup in each hierarchy that systemd uses to track processes."""
    with contextlib.ExitStack() as exit_stack:
        directories = []
        for hierarchy in (CGROUP_MOUNT, CGROUP_MOUNT / "systemd", CGROUP_MOUNT / "unified"):
            if (hierarchy / "cgroup.procs").exists():
                directories.append(hierarchy / name)
                directories[-1].mkdir()
                exit_stack.callback(run_command, "find", directories[-1], "-type", "d", "-delete")
        yield directories


class Container:
    def __init__(self, name: str, init_process: psutil.Process) -> None:
        self.name = name
        self.init_process = init_process

    def run_script(self, script: str, user: str = "root", **options: Any) -> CommandResult:
        """Run `script` with `bash -e`. `options` are those of run_command."""
        return run_command(
            *("nsenter", "--all", "--root", "--wd", "--target", self.init_process.pid),
            *("setpriv", "--reuid", user, "--regid", user, "--init-groups", "--reset-env"),
            *("bash", "-euo", "pipefail", "-c", script),
            **options,
        )

    def read_output(self, script: str) -> str:
        return self.run_script(script).stdout.decode().strip()

    def find_process(self, program_path: str) -> psutil.Process:
        """Return the only process of the container whose first argument is `program_path`."""
        processes = filter(is_alive_and_not_auxiliary, list_process_tree(self.init_process))
        (process,) = [process for process in processes if process.cmdline()[:1] == [program_path]]
        return process


@contextlib.contextmanager
def boot_container(
    name: str, root_directory: Path, network_namespace: Path, shared_directory: Path
) -> Iterator[Container]:
    """`shared_directory` is /mnt in the container, and receives its console output."""
    command = (
        *("systemd-nspawn", "--boot", "--directory", root_directory, "--volatile=overlay"),
        *("--machine", name, "--register=no", "--keep-unit", "--link-journal=no"),
        *(f"--network-namespace-path={network_namespace}", f"--bind={shared_directory}:/mnt"),
        # Without the capability, the container's system call filter refuses mlock2().
        *("--capability=CAP_IPC_LOCK", "--console=read-only"),
    )
    with (
        create_cgroups(f"ramvol-{os.getpid()}-{name}") as cgroups,
        (shared_directory / f"{name}.log").open("wb") as log_file,
    ):

        def enter_cgroups() -> None:
            for cgroup in cgroups:
                (cgroup / "cgroup.procs").write_text("0")

        launcher = psutil.Popen(
            command, stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file,
            preexec_fn=enter_cgroups,
        )
        try:
            (init_process,) = wait_until(
                lambda: [child for child in list_children(launcher) if child.name() == "systemd"],
                f"container={name} started systemd",
            )
            container = Container(name, init_process)
            wait_until(
                lambda: container.run_script("systemctl is-active multi-user.target", check=False)
                .returncode == 0,
                f"container={name} booted",
            )
            container.run_script(f"hostname {name}; mknod -m 666 /dev/fuse c 10 229")
            try:
                yield container
            finally:
                container.run_script(f"journalctl > /mnt/{name}-journal.log", check=False)
        finally:
            launcher.terminate()
            launcher.wait()
