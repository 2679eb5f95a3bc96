"""The writer's kernel evicts an inode while the reply to a lookup of it is on its way."""

import contextlib
import mmap
import os
import time

import pytest

from harness.forked_calls import fork_call, repeat_in_processes, wait_for_exit_code
from harness.front_ends import mount_volume
from harness.guest import scale_count
from harness.private_directories import mount_private_directory


def append_bytes(path, data):
    with open(path, "ab") as file:
        file.write(data)


@contextlib.contextmanager
def mount_cache(cluster):
    with mount_private_directory(cluster, "cache", "key") as directory:
        yield directory
        assert directory.finish_job() == 0


@pytest.mark.long_fault
@pytest.mark.parametrize("is_private", [False, True])
def test_append_survives_a_preempted_lookup_of_another_link(cluster, is_private):
    """Only preemption stops a thread after that reply, so the scanner shares a busy CPU."""

    def mount_writer():
        return mount_cache(cluster) if is_private else mount_volume(cluster, "files", "--async")

    def scan_files():
        os.sched_setaffinity(0, cpus)
        os.chdir(writer.path / "scanned")
        for progress[0] in range(file_count):
            if progress[1]:
                break
            os.stat(str(progress[0]))

    file_count, cpus = scale_count(4000), [max(os.sched_getaffinity(0))]
    progress, indexes = memoryview(mmap.mmap(-1, 16)).cast("q"), set()
    cluster.create_volume("files")
    with mount_writer() as writer:
        (writer.path / "scanned").mkdir()
        for index in range(file_count):
            (writer.path / str(index)).write_bytes(b"first ")
            os.link(writer.path / str(index), writer.path / f"scanned/{index}")
    with mount_writer() as writer:
        with repeat_in_processes(lambda: os.sched_setaffinity(0, cpus), 3):
            pid, deadline = fork_call(scan_files), time.monotonic() + 10
            while (index := progress[0]) < file_count - 1 and time.monotonic() < deadline:
                time.sleep(0.0002)
                if progress[0] == index and index not in indexes:
                    indexes.add(index)
                    append_bytes(writer.path / str(index), b"second ")
                    (writer.path / str(index)).unlink()
            progress[1] = 1
        assert wait_for_exit_code(pid) == 0
        for index in indexes:
            append_bytes(writer.path / f"scanned/{index}", b"third")
            assert (writer.path / f"scanned/{index}").read_bytes() == b"first second third"
