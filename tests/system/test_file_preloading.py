"""A mount puts prefetched or newly written files into the page cache before they are read."""

import contextlib
import ctypes
import mmap
import os
import time
from pathlib import Path

import psutil
import pytest

from harness.private_directories import mount_private_directory, mount_published_tree
from harness.waiting import wait_until

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="fusectl and ptrace need root")

PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207
WAIT_FOR_ANY_THREAD = 0x40000000  # __WALL
FILE_COUNT = 200
FILE_BYTES = 150_001  # Above the size that a private mount stores when a file is opened.


def make_contents(name):
    return (name.encode() * FILE_BYTES)[:FILE_BYTES]


@pytest.fixture
def published_cluster(cluster):
    with mount_private_directory(cluster, "cache", "key") as directory:
        for name in (f"file-{index:03}" for index in range(FILE_COUNT)):
            (directory.path / name).write_bytes(make_contents(name))
        assert directory.finish_job() == 0
    return cluster


def list_files(directory):
    """Return the files in the order of a walk. The kernel then has all their inodes."""
    return [directory / entry.name for entry in os.scandir(directory) if entry.stat()]


def has_resident_page(path, offset=0):
    with (
        path.open("rb") as file,
        mmap.mmap(file.fileno(), 1, mmap.MAP_PRIVATE, offset=offset) as mapping,
    ):
        address = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(mapping)))
        flags = ctypes.create_string_buffer(1)
        assert ctypes.CDLL(None).mincore(address, ctypes.c_size_t(1), flags) == 0
        return flags.raw[0] & 1 == 1


@pytest.mark.parametrize("mount", [mount_published_tree, mount_private_directory])
def test_walk_finds_later_files_in_the_page_cache(published_cluster, mount):
    with mount(published_cluster, "cache", "key") as directory:
        paths = list_files(directory.path)
        has_found_preloaded_file = False
        for index, path in enumerate(paths):
            if index >= 10 and index % 4 == 0 and not has_found_preloaded_file:
                time.sleep(0.05)  # The check opens a file, after which that file is not preloaded.
                has_found_preloaded_file = any(map(has_resident_page, paths[index:][2:3]))
            assert path.read_bytes() == make_contents(path.name)
    assert has_found_preloaded_file


def test_open_stores_only_the_last_page_of_a_new_file(writer):
    path, contents = writer.path / "file", os.urandom(3 * mmap.PAGESIZE + 1)
    with path.open("wb", buffering=0) as file:
        file.write(contents)
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    assert has_resident_page(path, 3 * mmap.PAGESIZE)
    assert not has_resident_page(path)
    assert path.read_bytes() == contents


@contextlib.contextmanager
def pause_preloading_thread(front_end):
    libc = ctypes.CDLL(None, use_errno=True)
    (thread_id,) = (thread.id for process in front_end.get_processes()
                    for thread in process.threads()
                    if Path(f"/proc/{thread.id}/comm").read_text() == "ramvol-preload\n")
    wait_until(lambda: psutil.Process(thread_id).status() == psutil.STATUS_SLEEPING, "it was idle")
    for request in (PTRACE_SEIZE, PTRACE_INTERRUPT):
        assert libc.ptrace(request, thread_id, None, None) == 0, os.strerror(ctypes.get_errno())
    os.waitpid(thread_id, WAIT_FOR_ANY_THREAD)
    try:
        yield
    finally:
        libc.ptrace(PTRACE_DETACH, thread_id, None, None)
    wait_until(lambda: psutil.Process(thread_id).status() == psutil.STATUS_SLEEPING, "it had run")


def truncate_and_extend_file(path):
    os.truncate(path, 10)
    os.truncate(path, FILE_BYTES)
    return make_contents(path.name)[:10].ljust(FILE_BYTES, b"\0")


def overwrite_first_page(path):
    with path.open("r+b", buffering=0) as file:
        file.write(b"x" * mmap.PAGESIZE)
    return b"x" * mmap.PAGESIZE + make_contents(path.name)[mmap.PAGESIZE:]


@pytest.mark.parametrize("change_file", [truncate_and_extend_file, overwrite_first_page])
def test_queued_store_never_replaces_a_later_change(published_cluster, change_file):
    with mount_private_directory(published_cluster, "cache", "key") as directory:
        paths = list_files(directory.path)[:40]
        expected_contents = {}

        with pause_preloading_thread(directory):
            for read_path, next_path in zip(paths[::2], paths[1::2]):
                time.sleep(0.05)  # Only a file whose prefetch is complete can be queued.
                assert read_path.read_bytes() == make_contents(read_path.name)
                expected_contents[next_path] = change_file(next_path)

        for path, contents in expected_contents.items():
            assert path.read_bytes() == contents, path.name
