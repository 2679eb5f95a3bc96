"""A reader follows a writer that moves many directories which the reader has visited."""

import contextlib
import os
import resource
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest

from harness.front_ends import mount_volume
from harness.guest import scale_count
from harness.processes import pause_processes
from harness.system_calls import close_on_exit
from harness.waiting import wait_until


@pytest.fixture
def mount_options():
    return ("--async",)


@pytest.fixture
def pinned_reader(cluster, writer):
    """A reader on one CPU. Across two, its requests to itself take about 3 times the user time."""
    cpus = os.sched_getaffinity(0)
    with contextlib.ExitStack() as exit_stack:
        os.sched_setaffinity(0, {psutil.Process().cpu_num()})
        try:
            mount = exit_stack.enter_context(mount_volume(cluster, "files", "--read-only"))
        finally:
            os.sched_setaffinity(0, cpus)
        yield mount


@contextlib.contextmanager
def move_directories(writer, reader, directory_count, target_count):
    """Yield the reader's path of the last directory. The reader is paused until the block ends."""
    names = [str(index) for index in range(directory_count)]
    targets = [f"target-{index % target_count}" for index in range(directory_count)]
    with contextlib.ExitStack() as exit_stack:
        root, reader_root = (
            exit_stack.enter_context(close_on_exit(os.open(mount.path, os.O_RDONLY)))
            for mount in (writer, reader)
        )
        for name in [*names, *targets[:target_count]]:
            os.mkdir(name, dir_fd=root)
        os.fsync(root)
        for name in names:
            os.stat(name, dir_fd=reader_root)
        exit_stack.enter_context(pause_processes([reader.process]))
        for name, target in zip(names, targets):
            os.rename(name, f"{target}/{name}", src_dir_fd=root, dst_dir_fd=root)
        os.fsync(root)
        yield reader.path / targets[-1] / names[-1]


def test_update_needs_few_descriptors(writer, reader):
    reader.process.rlimit(resource.RLIMIT_NOFILE, (128, 128))
    with move_directories(writer, reader, directory_count=2000, target_count=500) as path:
        pass
    assert path.is_dir()


@pytest.mark.long_fault
def test_planning_an_update_takes_linear_time(writer, pinned_reader):
    """A scan for each name takes 8 s. The helper thread starts once the plan is complete."""
    process = pinned_reader.process
    with move_directories(writer, pinned_reader, scale_count(40_000), target_count=1) as path:
        start_times, thread_ids = process.cpu_times(), {thread.id for thread in process.threads()}
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(path.is_dir)
        wait_until(lambda: {thread.id for thread in process.threads()} - thread_ids, "it planned")
        assert process.cpu_times().user - start_times.user < 1
        assert future.result()
    end_times = process.cpu_times()
    assert end_times.user - start_times.user < 2.5
    assert end_times.user - start_times.user < (end_times.system - start_times.system) / 2
