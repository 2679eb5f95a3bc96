"""Context managers for `ramvol mount` and `ramvol nbd`."""

import contextlib
import dataclasses
import re
import signal
from collections.abc import Callable, Iterator
from pathlib import Path

import nbd
import psutil

from harness.cluster import Cluster
from harness.processes import (
    is_alive, kill_processes, list_process_tree, send_signal, wait_for_exit
)
from harness.programs import RAMVOL, run_command
from harness.waiting import wait_until


class StartError(Exception):
    """A program exited before it was ready. The argument is its output."""


@dataclasses.dataclass
class FrontEnd:
    path: Path  # What exists once it is ready: a mount, an NBD socket or a history file.
    process: psutil.Popen
    log_path: Path

    def get_processes(self) -> list[psutil.Process]:
        """Return the command and its descendants, for pause_processes or kill_processes."""
        if not is_alive(self.process):
            return []
        return list_process_tree(self.process)

    def get_nbd_uri(self) -> str:
        return f"nbd+unix:///?socket={self.path}"

    def connect_nbd(self) -> nbd.NBD:
        connection = nbd.NBD()
        connection.connect_unix(str(self.path))
        return connection

    def wait_after_unmount(self, timeout: int = 30) -> int:
        """Return the exit code of a mount that another program has unmounted."""
        self.path.rmdir()  # Removes the copies of the mount in the namespaces of concurrent tests.
        return int(self.process.wait(timeout))

    def stop(self) -> int:
        """Send SIGTERM, which releases the attachment, and return the exit code."""
        processes = self.get_processes()
        send_signal(processes, signal.SIGCONT)
        send_signal([self.process], signal.SIGTERM)
        try:
            wait_for_exit(processes)
        finally:
            kill_processes(processes)
        return int(self.process.wait())


def is_mounted(directory: Path) -> bool:
    """Unlike os.path.ismount, this does not block on a paused mount or fail on a dead one."""
    return f" {directory} " in Path("/proc/self/mountinfo").read_text()


@contextlib.contextmanager
def run_front_end(front_end: FrontEnd, is_ready: Callable[[Path], bool]) -> Iterator[FrontEnd]:
    def check_readiness() -> bool:
        if not is_alive(front_end.process):
            raise StartError(front_end.log_path.read_text())
        return is_ready(front_end.path)

    try:
        wait_until(check_readiness, f"{front_end.path} was ready", 60, interval=0.02)
        yield front_end
    finally:
        front_end.stop()


@contextlib.contextmanager
def mount_volume(cluster: Cluster, volume_name: str, *options: object) -> Iterator[FrontEnd]:
    """Run `ramvol mount` on a new directory, which is FrontEnd.path."""
    directory = cluster.make_path("mount")
    directory.mkdir()
    process, log_path = cluster.spawn("mount", volume_name, directory, *options)
    try:
        with run_front_end(FrontEnd(directory, process, log_path), is_mounted) as front_end:
            yield front_end
    finally:
        if is_mounted(directory):
            run_command("fusermount3", "-u", "-z", directory)


@contextlib.contextmanager
def export_volume(cluster: Cluster, volume_name: str, *options: object) -> Iterator[FrontEnd]:
    """Run `ramvol nbd` on a new socket, which is FrontEnd.path."""
    socket_path = cluster.make_path("nbd.sock")
    process, log_path = cluster.spawn("nbd", volume_name, "--socket", socket_path, *options)
    with run_front_end(FrontEnd(socket_path, process, log_path), Path.exists) as front_end:
        yield front_end


def list_runtime_libraries(path: Path) -> list[str]:
    """Return a sanitizer's runtime, and the C++ library whose exceptions that intercepts."""
    return re.findall(
        r"/\S*/lib(?:asan|tsan|stdc\+\+)\.so\S*", run_command("ldd", path).stdout.decode()
    )


def has_thread_sanitizer() -> bool:
    return any("libtsan" in path for path in list_runtime_libraries(RAMVOL))


def get_nbdkit_command(plugin_path: Path) -> list[str]:
    # nbdkit is not instrumented, so it must load those libraries before the plugin.
    libraries = list_runtime_libraries(plugin_path)
    if len(libraries) > 1:
        # Constructors run in reverse order. If that of p11-kit ran first, the sanitizer would start
        # inside newlocale() and corrupt glibc's locale lock, on which nbdkit's exit then hangs.
        libraries.insert(1, "libp11-kit.so.0")
    return ["/usr/bin/env", f"LD_PRELOAD={':'.join(libraries)}", "nbdkit"]


@contextlib.contextmanager
def export_with_nbdkit(
    cluster: Cluster, plugin_path: Path, *parameters: str
) -> Iterator[FrontEnd]:
    """Run nbdkit with the plugin on a new socket, which is FrontEnd.path."""
    socket_path, pid_path = cluster.make_path("nbd.sock"), cluster.make_path("nbdkit.pid")
    program, *arguments = get_nbdkit_command(plugin_path)
    process, log_path = cluster.spawn(
        *arguments, "--foreground", "--unix", socket_path, "--pidfile", pid_path, plugin_path,
        *parameters, program=Path(program),
    )
    front_end = FrontEnd(socket_path, process, log_path)
    with run_front_end(front_end, lambda _: pid_path.exists()):
        yield front_end
