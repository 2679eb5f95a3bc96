"""A reader follows a writer that moves many directories which the reader has visited."""

import contextlib
import os
import resource

import pytest

from harness.guest import scale_count
from harness.processes import pause_processes
from harness.system_calls import close_on_exit

MAX_MESSAGES_PER_DIRECTORY = 16  # It is about 13.


@pytest.fixture
def mount_options():
    return ("--async",)


@contextlib.contextmanager
def move_directories(writer, reader, directory_count, target_count, pauses_reader=True):
    """Yield the reader's path of the last directory. A pause lasts until the block ends."""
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
        exit_stack.enter_context(pause_processes([reader.process] if pauses_reader else []))
        for name, target in zip(names, targets):
            os.rename(name, f"{target}/{name}", src_dir_fd=root, dst_dir_fd=root)
        os.fsync(root)
        yield reader.path / targets[-1] / names[-1]


@pytest.mark.parametrize("pauses_reader", [True, False])
def test_update_needs_few_descriptors(writer, reader, pauses_reader):
    reader.process.rlimit(resource.RLIMIT_NOFILE, (128, 128))
    with move_directories(writer, reader, 2000, 500, pauses_reader) as path:
        pass
    assert path.is_dir()


@pytest.mark.long_fault
def test_update_sends_few_messages_for_each_directory(writer, reader):
    """tests/work_count counts the work of planning it."""
    directory_count = scale_count(40_000)
    with move_directories(writer, reader, directory_count, target_count=1) as path:
        initial_count = reader.process.io_counters().write_count
    assert path.is_dir()
    message_count = reader.process.io_counters().write_count - initial_count
    assert directory_count < message_count < MAX_MESSAGES_PER_DIRECTORY * directory_count
