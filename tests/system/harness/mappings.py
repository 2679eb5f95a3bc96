"""Mappings with which a test forces the order of the kernel's requests."""

import contextlib
import ctypes
import mmap
import os
import re
import signal
import threading
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import IO

from harness.cluster import Cluster
from harness.forked_calls import fork_call, wait_for_exit_code
from harness.front_ends import FrontEnd, mount_volume
from harness.processes import pause_processes
from harness.system_calls import LIBC
from harness.waiting import wait_until

PAGE_FAULT_WAIT = "folio_wait|filemap_fault"


@contextlib.contextmanager
def map_without_descriptor(path: Path, size: int) -> Iterator[memoryview]:
    """Python's mmap keeps a descriptor, whose close would wait for the write-backs."""
    with open(path, "r+b") as file:
        protection = mmap.PROT_READ | mmap.PROT_WRITE
        address = LIBC.mmap(
            None, ctypes.c_size_t(size), protection, mmap.MAP_SHARED, file.fileno(), ctypes.c_long()
        )
    yield memoryview((ctypes.c_char * size).from_address(address)).cast("B")
    assert LIBC.munmap(ctypes.c_void_p(address), ctypes.c_size_t(size)) == 0


def wait_until_blocked_in(pid: int, function_pattern: str) -> None:
    path, pattern = Path(f"/proc/{pid}/wchan"), re.compile(function_pattern)
    wait_until(lambda: pattern.search(path.read_text()), f"it was in {function_pattern}", 30, 0.01)


@contextlib.contextmanager
def map_source_file(cluster: Cluster, data: bytes) -> Iterator[tuple[FrontEnd, mmap.mmap]]:
    """Yield a mount and a mapping of `data`, whose first fault waits while that mount is paused."""
    name = cluster.create_volume("source")
    with mount_volume(cluster, name) as mount:
        (mount.path / "file").write_bytes(data)
    with mount_volume(cluster, name, "--read-only") as mount, contextlib.ExitStack() as exit_stack:
        with open(mount.path / "file", "rb") as file:
            source = exit_stack.enter_context(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY))
        yield mount, source


@contextlib.contextmanager
def pause_writer_after_copy(
    cluster: Cluster, writer: FrontEnd, data: bytes, write: Callable[[mmap.mmap], object]
) -> Iterator[int]:
    """Yield the pid of a process in `write(data)`, whose request the paused `writer` has not read.

    The source is a mapping of another mount, so pausing that mount stops the call at its copy."""
    with map_source_file(cluster, data) as (mount, source), contextlib.ExitStack() as exit_stack:
        with pause_processes(mount.get_processes()):
            pid = fork_call(lambda: write(source))
            wait_until_blocked_in(pid, PAGE_FAULT_WAIT)
            exit_stack.enter_context(pause_processes([writer.process]))
        wait_until_blocked_in(pid, "request_wait_answer")
        yield pid


@contextlib.contextmanager
def kill_write(
    cluster: Cluster, writer: FrontEnd, file: IO[bytes], data: bytes, offset: int
) -> Iterator[None]:
    """Kill a pwrite after its copy, by execve. Its process closes no file until the block ends."""

    def execute_program() -> None:
        os.read(trigger_output, 1)
        os.execvp("sleep", ["sleep", "600"])

    def write_data(source: mmap.mmap) -> None:
        for name in os.listdir("/proc/self/fd"):
            with contextlib.suppress(OSError):
                os.set_inheritable(int(name), True)
        threading.Thread(target=execute_program).start()
        os.pwrite(file.fileno(), source, offset)

    trigger_output, trigger_input = os.pipe()
    with pause_writer_after_copy(cluster, writer, data, write_data) as pid:
        os.write(trigger_input, b"x")
        wait_until(lambda: Path(f"/proc/{pid}/comm").read_text() == "sleep\n", "execve returned")
    try:
        yield
    finally:
        os.kill(pid, signal.SIGKILL)
        wait_for_exit_code(pid)
        os.close(trigger_output)
        os.close(trigger_input)


@contextlib.contextmanager
def pause_direct_read(cluster: Cluster, mapping: mmap.mmap) -> Iterator[None]:
    """A sealed mount gets no request before the direct one, so the read waits with pinned pages."""

    def read_into_mapping() -> None:
        source = os.open(mount.path / "file", os.O_RDONLY | os.O_DIRECT)
        os.kill(os.getpid(), signal.SIGSTOP)
        assert os.preadv(source, [mapping], 0) == len(mapping)

    name = cluster.create_volume("input")
    with mount_volume(cluster, name) as mount:
        (mount.path / "file").write_bytes(b"D" * len(mapping))
    cluster.run("volume", "seal", name)
    with mount_volume(cluster, name, "--read-only") as mount:
        pid = fork_call(read_into_mapping)
        os.waitpid(pid, os.WUNTRACED)
        with pause_processes(mount.get_processes()):
            os.kill(pid, signal.SIGCONT)
            wait_until_blocked_in(pid, "request_wait_answer")
            yield
        assert wait_for_exit_code(pid) == 0
