"""The requests of one call on a default writer share a confirmation, and no later call does."""

import contextlib
import ctypes
import mmap
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest

from harness.files import requires_root
from harness.front_ends import mount_volume
from harness.mappings import map_source_file
from harness.processes import pause_processes, read_thread_files
from harness.system_calls import AT_FDCWD, LIBC, check_result, close_on_exit
from harness.waiting import wait_until

pytestmark = requires_root  # The mount must be allowed to trace the test.

SYS_OPENAT, SYS_LINKAT = {"x86_64": (257, 265), "aarch64": (56, 37)}[os.uname().machine]


def list_daemons(cluster):
    return list(map(cluster.get_daemon, cluster.get_replica_nodes("files")))


def delay_confirmations(daemons, writer):
    """The mount inspects its callers only while its last confirmations were slow."""
    with ThreadPoolExecutor(1) as executor:
        for _ in range(16):
            with pause_processes(daemons):
                future = executor.submit(os.access, writer.path, os.R_OK)
                time.sleep(0.01)
            assert future.result()


@pytest.mark.parametrize("start", ["descriptor", "absolute", "shared_working_directory"])
def test_call_needs_no_majority_after_its_first_request(cluster, writer, start):
    """A link leads the call through a sealed mount, whose pause stops it at an uncached name.
    On a loaded machine an inspection can time out, so the test makes several attempts.
    The exception is a working directory, which another thread may have changed meanwhile."""

    def completes_without_majority(name):
        path = f"{writer.path}/{name}/b/c" if start == "absolute" else f"{name}/b/c"
        parents = "/.." * len((sealed.path / name).parts)
        (writer.path / name).symlink_to(f"{sealed.path}/{name}{parents}/proc/self/fd/{child}")
        sealed.path.stat()
        delay_confirmations(daemons, writer)
        with contextlib.ExitStack() as pauses:
            with pause_processes([sealed.process]):
                future = executor.submit(os.stat, path, dir_fd=None if is_shared else root)
                wait_until(lambda: "fuse_lookup" in stack_path.read_text(), "the call had stopped")
                pauses.enter_context(pause_processes(daemons))
            is_complete = bool(wait([future], timeout=1).done)
        future.result()
        return is_complete

    is_shared = start == "shared_working_directory"
    names = [f"attempt-{index}" for index in range(5)]
    with mount_volume(cluster, cluster.create_volume("other")) as other:
        for name in names:
            (other.path / name).mkdir()
    cluster.run("volume", "seal", "other")
    (writer.path / "a/b/c").mkdir(parents=True)
    daemons = list_daemons(cluster)
    with (
        mount_volume(cluster, "other", "--read-only") as sealed,
        close_on_exit(os.open(writer.path, os.O_PATH)) as root,
        close_on_exit(os.open(writer.path / "a", os.O_PATH)) as child,
        contextlib.chdir(writer.path),
        ThreadPoolExecutor(1) as executor,
    ):
        stack_path = Path(f"/proc/{executor.submit(threading.get_native_id).result()}/stack")
        assert any(map(completes_without_majority, names)) != is_shared


@pytest.mark.parametrize("change", ["nothing", "descriptor", "directory", "path", "link"])
def test_call_with_equal_registers_is_confirmed_again(cluster, writer, change):
    """After a change, the second call begins at the directory that the first has only named."""

    def open_path():
        arguments = (SYS_OPENAT, directory, ctypes.addressof(path), os.O_PATH, 0, 0, 0)
        os.close(check_result(LIBC.syscall(*map(ctypes.c_long, arguments))))

    (writer.path / "a/a/a").mkdir(parents=True)
    daemons = list_daemons(cluster)
    with contextlib.ExitStack() as stack:
        executor = stack.enter_context(ThreadPoolExecutor(1))
        root = stack.enter_context(close_on_exit(os.open(writer.path, os.O_PATH)))
        child = stack.enter_context(close_on_exit(os.open(writer.path / "a", os.O_PATH)))
        stack.enter_context(contextlib.chdir(writer.path))
        directory = {"directory": AT_FDCWD, "path": child}.get(change, root)
        first_path = {"path": f"{writer.path}/a", "link": f"/proc/self/fd/{root}/a"}
        path = ctypes.create_string_buffer(first_path.get(change, "a").encode(), 4096)
        delay_confirmations(daemons, writer)
        executor.submit(open_path).result()
        if change == "directory":
            os.fchdir(child)
        elif change == "path":
            path.value = b"a"
        elif change != "nothing":
            os.dup2(child, root)
        with pause_processes(daemons):
            future = executor.submit(open_path)
            assert not wait([future], timeout=0.3).done, "answered without a majority"
        future.result()


def test_second_path_confirms_no_later_call(cluster, writer):
    """The first path names the root without a search of it, so it sends no request."""

    def link_root():
        arguments = (SYS_LINKAT, AT_FDCWD, ctypes.addressof(source), directory,
                     ctypes.addressof(target), 0, 0)
        assert LIBC.syscall(*map(ctypes.c_long, arguments)) == -1

    (writer.path / "a").mkdir()
    daemons = list_daemons(cluster)
    source, target = map(ctypes.create_string_buffer, (bytes(writer.path) + b"/", b"."))
    with (
        ThreadPoolExecutor(1) as executor,
        close_on_exit(os.open(writer.path, os.O_PATH)) as directory,
        close_on_exit(os.open(writer.path / "a", os.O_PATH)) as child,
    ):
        delay_confirmations(daemons, writer)
        executor.submit(link_root).result()
        os.dup2(child, directory)
        with pause_processes(daemons):
            future = executor.submit(link_root)
            assert not wait([future], timeout=0.3).done, "answered without a majority"
        future.result()


def test_call_is_answered_although_its_path_cannot_be_read(cluster, writer):
    """The path is in a mapping of a paused mount, and is evicted after the kernel has copied it."""

    def is_reading_remote_memory():
        stacks = read_thread_files(writer.process, "stack")
        return any("process_vm_r" in stack for stack in stacks)

    (writer.path / "a/b").mkdir(parents=True)
    with (
        map_source_file(cluster, bytes(writer.path / "a/b") + b"\0") as (source_mount, source),
        open(source_mount.path / "file", "rb") as source_file,
        ThreadPoolExecutor(1) as executor,
        contextlib.ExitStack() as stack,
    ):
        address = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(source)))
        thread_id = executor.submit(threading.get_native_id).result()
        delay_confirmations(list_daemons(cluster), writer)
        with pause_processes([writer.process]):
            future = executor.submit(LIBC.access, address, os.R_OK)
            stack_path = Path(f"/proc/{thread_id}/stack")
            wait_until(lambda: "fuse_permission" in stack_path.read_text(), "the walk began")
            source.madvise(mmap.MADV_DONTNEED)
            os.posix_fadvise(source_file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            stack.enter_context(pause_processes(source_mount.get_processes()))
        assert future.result(timeout=20) == 0
        wait_until(is_reading_remote_memory, "the mount waited for the path")
