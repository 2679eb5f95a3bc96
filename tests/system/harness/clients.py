"""Reads and writes of a byte range, in the same form for the API, NBD and the mount."""

import abc
import contextlib
import errno
import os
import subprocess
from collections.abc import Iterator

import nbd
import psutil

from harness.cluster import Cluster
from harness.front_ends import FrontEnd, export_volume, mount_volume
from harness.processes import kill_processes
from harness.programs import API_DRIVER

INTERFACES = ["api", "nbd", "mount"]


class VolumeError(Exception):
    """`name` is the name of a ramvol error, or of an errno value that stands for several."""

    def __init__(self, name: str, message: str) -> None:
        super().__init__(f"{name}: {message}")
        self.name = name


class VolumeClient(abc.ABC):
    processes: list[psutil.Process]  # They hold the attachment.

    @abc.abstractmethod
    def write_bytes(self, offset: int, data: bytes) -> None:
        """Return once the write is acknowledged."""

    @abc.abstractmethod
    def read_bytes(self, offset: int, length: int) -> bytes:
        """Read through to the volume. Unwritten bytes are zero."""


class ApiClient(VolumeClient):
    def __init__(self, process: psutil.Popen) -> None:
        self.processes = [process]
        self._process = process

    def run_command(self, *words: object) -> str:
        """Run one command of api_driver.cc."""
        print(*words, file=self._process.stdin, flush=True)
        reply: str = self._process.stdout.readline()
        if not reply.startswith("ok "):
            name, _, message = reply.partition(": ")
            raise VolumeError(name or "driver_exited", message)
        return reply.removeprefix("ok ")

    def write_bytes(self, offset: int, data: bytes) -> None:
        self.run_command("write", offset, data.hex())

    def read_bytes(self, offset: int, length: int) -> bytes:
        return bytes.fromhex(self.run_command("read", offset, length))


@contextlib.contextmanager
def translate_errors(expired_errno: int) -> Iterator[None]:
    try:
        yield
    except (nbd.Error, OSError) as error:
        number = error.errnum if isinstance(error, nbd.Error) else error.errno
        name = "expired" if number == expired_errno else errno.errorcode[number]
        raise VolumeError(name, str(error)) from error


class NbdClient(VolumeClient):
    def __init__(self, export: FrontEnd) -> None:
        self.processes = export.get_processes()
        self._connection = export.connect_nbd()

    def disconnect(self) -> None:
        del self._connection

    def write_bytes(self, offset: int, data: bytes) -> None:
        with translate_errors(errno.EPERM):
            self._connection.pwrite(data, offset)

    def read_bytes(self, offset: int, length: int) -> bytes:
        with translate_errors(errno.EPERM):
            return bytes(self._connection.pread(length, offset))


class MountClient(VolumeClient):
    """Opens one file of the mount for each operation, as a job would."""

    def __init__(self, mount: FrontEnd) -> None:
        self.processes = mount.get_processes()
        self._path = mount.path / "data"

    def write_bytes(self, offset: int, data: bytes) -> None:
        with translate_errors(errno.ESTALE):
            with open(os.open(self._path, os.O_WRONLY | os.O_CREAT), "wb", buffering=0) as file:
                assert os.pwrite(file.fileno(), data, offset) == len(data)

    def read_bytes(self, offset: int, length: int) -> bytes:
        with translate_errors(errno.ESTALE), self._path.open("rb", buffering=0) as file:
            return os.pread(file.fileno(), length, offset).ljust(length, b"\0")


def get_volume_kind(interface: str) -> str:
    return "files" if interface == "mount" else "block"


@contextlib.contextmanager
def start_api_client(cluster: Cluster, *options: str) -> Iterator[ApiClient]:
    """Start a client without an attachment. It is killed on exit, so it releases nothing."""
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    process, _ = cluster.spawn(*options, program=API_DRIVER, **pipes)
    try:
        yield ApiClient(process)
    finally:
        kill_processes([process])
        process.communicate()


@contextlib.contextmanager
def attach_client(
    cluster: Cluster, volume_name: str, interface: str, mode: str, *options: str
) -> Iterator[VolumeClient]:
    """`mode` is "read" or "write". A writer waits up to 20 s for its predecessor."""
    mode_options = ["--wait", "20s"] if mode == "write" else ["--read-only"]
    if interface == "api":
        with start_api_client(cluster, *options) as api_client:
            api_client.run_command("attach", volume_name, mode, 20)
            yield api_client
    elif interface == "nbd":
        with export_volume(cluster, volume_name, *mode_options, *options) as export:
            nbd_client = NbdClient(export)
            try:
                yield nbd_client
            finally:
                nbd_client.disconnect()
    else:
        with mount_volume(cluster, volume_name, *mode_options, *options) as mount:
            yield MountClient(mount)
