"""What a reader still answers wrongly. Each test is expected to fail."""

import contextlib
import mmap
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.files import MIB, read_mapping, requires_root
from harness.front_ends import mount_volume
from harness.known_issues import mark_known_issue
from harness.private_mounts import NOBODY, mount_privately, run_python_as_owner
from harness.processes import kill_processes, pause_processes
from harness.waiting import FAILOVER_SECONDS, wait_until
from test_file_page_cache import cache_file
from test_file_registration import overwrite_file

MADV_POPULATE_READ = 22

# Prints what the mapping has after its mount has been dead for longer than a lease.
UNREADABLE_MAPPING_SOURCE = """
import contextlib, mmap, os, signal, sys, time
descriptor = os.open(sys.argv[1] + "/file", os.O_RDONLY)
mapping = mmap.mmap(descriptor, 0, access=mmap.ACCESS_COPY)
os.mkdir(sys.argv[1] + ".mapped")
while os.fstat(descriptor).st_mode & 0o777:
    time.sleep(0.01)
assert mapping[:] == b"old"
os.kill({mount_pid}, signal.SIGKILL)
time.sleep(2)
with contextlib.suppress(OSError):
    os.write(1, mapping)
"""


@pytest.mark.long_fault
@mark_known_issue("a mapping keeps its old data if the reader's watchdog is killed with it")
def test_mapping_of_a_killed_reader_has_no_old_data(writer, reader):
    (writer.path / "file").write_bytes(b"old")
    with (
        open(reader.path / "file", "rb") as file,
        mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY) as mapping,
    ):
        assert read_mapping(mapping) == b"old"
        reader.process.suspend()  # Otherwise it would drop the pages itself.
        kill_processes(reader.process.children())
        kill_processes([reader.process])
        with open(writer.path / "file", "r+b") as output:
            output.write(b"new")
        time.sleep(FAILOVER_SECONDS)
        with contextlib.suppress(OSError):
            assert read_mapping(mapping) == b"new"


@requires_root
@mark_known_issue("without root, a watchdog cannot drop the pages of a file that it may not read")
def test_mapping_of_an_unreadable_file_ends_with_its_mount(cluster, writer):
    (writer.path / "file").write_bytes(b"old")
    with mount_privately(cluster, NOBODY, "--read-only") as reader, ThreadPoolExecutor(1) as pool:
        source = UNREADABLE_MAPPING_SOURCE.format(mount_pid=reader.process.pid)
        future = pool.submit(run_python_as_owner, reader, source)
        wait_until(reader.path.with_suffix(".mapped").exists, "the file was mapped")
        (writer.path / "file").chmod(0)
        assert future.result() == b""


@mark_known_issue("until a write is acknowledged, a mapping can be older than another mount's read")
def test_mapping_is_not_older_than_a_read_on_another_mount(cluster, writer, reader):
    (writer.path / "file").write_bytes(b"old")
    with (
        mount_volume(cluster, "files", "--read-only") as other_reader,
        cache_file(reader.path / "file") as (read_mapped_data, *_),
        ThreadPoolExecutor(2) as executor,
    ):
        with pause_processes([reader.process]):
            executor.submit(overwrite_file, writer.path / "file", b"new")
            wait_until(lambda: (other_reader.path / "file").read_bytes() == b"new",
                       "the write was stored")
            future = executor.submit(read_mapped_data)
            time.sleep(0.2)
        assert future.result() == b"new"


@pytest.mark.long_fault
@mark_known_issue("a reader needs longer than its lease to drop about 100 GB of mappings")
def test_many_mappings_see_an_acknowledged_write(cluster):
    cluster.create_volume("files", size="300MiB")
    with (
        mount_volume(cluster, "files") as writer,
        mount_volume(cluster, "files", "--read-only") as reader,
        open(writer.path / "file", "wb", buffering=0) as output,
        open(reader.path / "file", "rb") as file,
        contextlib.ExitStack() as exit_stack,
    ):
        output.truncate(256 * MIB)
        mappings = [mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE, mmap.PROT_READ)
                    for _ in range(900)]
        for mapping in mappings:  # Only now, because each mmap drops the pages.
            exit_stack.enter_context(mapping).madvise(MADV_POPULATE_READ)
        os.pwrite(output.fileno(), b"x", 256 * MIB - 1)
        assert mapping[-1:] == b"x"
