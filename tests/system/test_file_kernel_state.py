"""A reader's kernel answers some calls from its own copy of an inode, which must be current."""

import contextlib
import errno
import itertools
import mmap
import os
import random
import stat
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.async_reads import AioContext, read_with_io_uring
from harness.files import MIB, assert_errno, get_kernel_version
from harness.front_ends import mount_volume
from harness.guest import scale_count
from harness.processes import kill_processes
from harness.programs import run_command
from harness.waiting import assert_duration_below, wait_until


@contextlib.contextmanager
def repeat_in_threads(*functions):
    """Call each function in a loop on its own thread within the block, and raise its exception."""
    has_finished = threading.Event()

    def repeat_call(function):
        while not has_finished.is_set():
            function()

    with ThreadPoolExecutor(len(functions)) as executor:
        futures = [executor.submit(repeat_call, function) for function in functions]
        try:
            yield
        finally:
            has_finished.set()
        for future in futures:
            future.result()


@contextlib.contextmanager
def open_descriptor(path, flags=os.O_RDONLY):
    descriptor = os.open(path, flags)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def copy_with_sendfile(path):
    with open_descriptor(path) as source, open(os.memfd_create("copy"), "rb") as copy:
        os.sendfile(copy.fileno(), source, None, MIB)
        return os.pread(copy.fileno(), MIB, 0)


def test_parent_of_working_directory_follows_moves(writer, reader):
    for name in ("old", "old/middle/leaf", "new", "new/deep"):
        (writer.path / name).mkdir(parents=True)
        (writer.path / name / "file").write_text(name)
    with contextlib.chdir(reader.path / "old/middle/leaf"):
        assert run_command("cat", "../../file").stdout == b"old"
        (writer.path / "old/middle").rename(writer.path / "new/deep/renamed")
        assert run_command("cat", "../../file").stdout == b"new/deep"
        assert os.getcwd() == str(reader.path / "new/deep/renamed/leaf")

        # The former ancestors become descendants.
        (writer.path / "new/deep/renamed/leaf").rename(writer.path / "old/leaf")
        (writer.path / "new").rename(writer.path / "old/leaf/new")
        assert sorted(os.listdir("..")) == ["file", "leaf"]
        assert os.path.samefile("new/deep/renamed/../../../../..", reader.path)

        (writer.path / "old/leaf").rename(writer.path / "leaf")
        run_command("rm", "-r", writer.path / "old")
        assert os.listdir("..") == ["leaf"]


def test_working_directory_keeps_a_path_when_it_is_renamed(writer, reader):
    """Another directory takes its name, and a thread calls getcwd throughout."""
    for name in ("current", "next"):
        (writer.path / name).mkdir()
    with contextlib.chdir(reader.path / "current"), repeat_in_threads(os.getcwd):
        (writer.path / "current").rename(writer.path / "version-0")
        assert not (reader.path / "missing").exists()
        assert os.getcwd() == str(reader.path / "version-0")
        for index in range(1, 20):
            (writer.path / f"version-{index - 1}").rename(writer.path / f"version-{index}")
            (writer.path / f"version-{index - 1}").mkdir()
            assert os.listdir(reader.path / f"version-{index - 1}") == []
            assert os.getcwd() == str(reader.path / f"version-{index}")


def test_update_of_a_deep_path_takes_a_linear_number_of_requests(writer, reader):
    def count_reads(depth):
        """Return the read calls of the reader, one for each request, when all ancestors change."""
        leaf = Path(f"depth-{depth}", *["d"] * depth)
        (writer.path / leaf).mkdir(parents=True)
        with open_descriptor(reader.path / leaf, os.O_PATH) as descriptor:
            run_command("chmod", "-R", "700", writer.path / leaf.parts[0])
            start_count = reader.process.io_counters().read_count
            assert stat.S_IMODE(os.fstat(descriptor).st_mode) == 0o700
            return reader.process.io_counters().read_count - start_count

    assert count_reads(80) < 8 * count_reads(20)


def test_parent_follows_a_move_after_the_old_parent_has_been_reclaimed(writer, reader):
    (writer.path / "old/leaf").mkdir(parents=True)
    with open_descriptor(reader.path / "old/leaf", os.O_PATH) as directory:
        (writer.path / "old/leaf").rename(writer.path / "leaf")
        (writer.path / "old").rmdir()
        # A full volume ends the grace period of the removed directory.
        with pytest.raises(OSError, match="No space"):
            (writer.path / "filler").write_bytes(bytes(65 * MIB))
        assert os.stat("..", dir_fd=directory).st_ino == reader.path.stat().st_ino


def test_parent_is_current_while_other_threads_look_up_the_directory(writer, reader):
    parents = [f"parent-{index}" for index in range(3)]
    for parent in parents:
        (writer.path / parent).mkdir()
    (writer.path / parents[-1] / "work").mkdir()
    parent_inodes = {parent: (writer.path / parent).stat().st_ino for parent in parents}

    def look_up_directory():
        with contextlib.suppress(FileNotFoundError):
            os.close(os.open(reader.path / random.choice(parents) / "work", os.O_PATH))

    with open_descriptor(reader.path / parents[-1] / "work", os.O_PATH) as work:
        with repeat_in_threads(*[look_up_directory] * 3, lambda: os.stat("..", dir_fd=work)):
            for index in range(scale_count(600)):
                source, target = parents[(index - 1) % 3], parents[index % 3]
                (writer.path / source / "work").rename(writer.path / target / "work")
                if index % 4 != 0:
                    assert os.stat("..", dir_fd=work).st_ino == parent_inodes[target]


@pytest.mark.parametrize("mount_options", [("--async",)], ids="".join)
def test_walk_beside_an_inversion_of_two_directories_gives_no_eloop(writer, reader):
    """The kernel refuses a lookup whose result it has as an ancestor of the parent."""

    def invert_directories():
        for outer, inner in ("ab", "ba"):
            os.rename(writer.path / outer / inner, writer.path / inner)
            os.rename(writer.path / outer, writer.path / inner / outer)
            os.fsync(root)

    def look_up_entry(directory, name):
        with contextlib.suppress(FileNotFoundError):
            os.close(os.open(name, os.O_PATH, dir_fd=directory))

    (writer.path / "a/b").mkdir(parents=True)
    with open_descriptor(writer.path) as root:
        os.fsync(root)
        with open_descriptor(reader.path / "a") as a, open_descriptor(reader.path / "a/b") as b:
            lookups = [lambda: look_up_entry(a, "b"), lambda: look_up_entry(b, "a")]
            with repeat_in_threads(*lookups * 3):
                for _ in range(scale_count(300)):
                    invert_directories()


def test_cached_directory_names_follow_changes(writer, reader):
    def get_inode(path):
        try:
            with open_descriptor(path, os.O_PATH) as descriptor:
                return os.fstat(descriptor).st_ino
        except FileNotFoundError:
            return None

    generator = random.Random(1)
    paths = [*"abc", *map("/".join, itertools.product("abc", repeat=2))]

    def look_up_path():
        with contextlib.suppress(FileNotFoundError):
            os.close(os.open(reader.path / random.choice(paths), os.O_PATH))

    with repeat_in_threads(look_up_path, look_up_path):
        for _ in range(scale_count(400)):
            source, target = (writer.path / path for path in generator.sample(paths, 2))
            with contextlib.suppress(OSError):
                generator.choice([source.mkdir, source.rmdir, lambda: source.rename(target)])()
            for path in generator.sample(paths, 6):
                assert get_inode(reader.path / path) == get_inode(writer.path / path)


def test_removed_directory_has_no_subdirectories(writer, reader):
    (writer.path / "parent/child").mkdir(parents=True)
    with (
        open_descriptor(reader.path / "parent") as parent,
        open_descriptor(reader.path / "parent/child") as child,
    ):
        (writer.path / "parent/child").rename(writer.path / "child")
        (writer.path / "parent").rmdir()
        (writer.path / "parent").mkdir()
        with contextlib.chdir(reader.path / "parent"):
            with assert_errno(errno.ENOENT):
                os.open("child", os.O_PATH, dir_fd=parent)
            assert os.path.samestat(os.stat("..", dir_fd=child), reader.path.stat())
            assert os.getcwd() == str(reader.path / "parent")


def test_size_and_mode_are_current_while_other_threads_ask_for_them(writer, reader):
    path = reader.path / "file"
    with open(writer.path / "file", "wb") as output, open_descriptor(path) as descriptor:
        with repeat_in_threads(path.stat, path.stat, lambda: copy_with_sendfile(path)):
            for mode in [0o755, 0o644] * scale_count(300):
                size = random.randrange(20_000)
                output.truncate(size)
                assert os.lseek(descriptor, 0, os.SEEK_END) == size
                os.fchmod(output.fileno(), mode)
                assert os.access(path, os.X_OK) == (mode == 0o755)


def test_splice_copies_one_version_of_a_page_that_grows_and_is_overwritten(writer, reader):
    index = 0

    def check_copy():
        pipe_output, pipe_input = os.pipe()
        with open_descriptor(reader.path / f"file-{index}") as source, open(pipe_input, "wb"):
            os.splice(source, pipe_input, MIB)
        with open(pipe_output, "rb") as copy:
            assert len(set(copy.read())) <= 1

    (writer.path / "file-0").touch()
    with repeat_in_threads(*[check_copy] * 4):
        for next_index in range(1, 4):
            with open(writer.path / f"file-{next_index}", "wb") as output:
                index = next_index
                for size in range(1, scale_count(mmap.PAGESIZE), 2):
                    os.pwrite(output.fileno(), bytes([size % 255 + 1]) * size, 0)


def test_sendfile_invents_no_zeros_after_a_truncation(writer, reader):
    path = reader.path / "file"
    with open(writer.path / "file", "wb") as output, repeat_in_threads(*[path.stat] * 3):
        for size in [0, 100, 5000] * scale_count(40):
            os.pwrite(output.fileno(), b"x" * 20_000, 0)
            with open_descriptor(path) as source, open(os.memfd_create("copy"), "rb") as copy:
                output.truncate(size)
                while os.sendfile(copy.fileno(), source, None, MIB):
                    pass
                assert os.pread(copy.fileno(), MIB, 0) == b"x" * size


@pytest.mark.parametrize("flags", [os.O_RDONLY, os.O_DIRECT], ids=["buffered", "direct"])
def test_asynchronous_reads_follow_a_growing_file(writer, reader, flags):
    with (
        open(writer.path / "file", "wb", buffering=0) as output,
        open_descriptor(reader.path / "file", flags) as descriptor,
        contextlib.closing(AioContext()) as context,
    ):
        (writer.path / "file").unlink()  # The update needs no name.
        for offset in range(0, 12, 4):
            output.write(b"data")
            with assert_duration_below(2, "the update of the size"):
                wait_until(lambda: context.read_range(descriptor, 4, offset) == b"data", "it grew")
        if flags == os.O_DIRECT and get_kernel_version() < (6, 12):
            pytest.skip("this kernel's io_uring may read without a poll")
        for offset in range(12, 100, 4):
            output.write(b"more")
            assert read_with_io_uring(descriptor, 4, offset) == b"more"


def test_reader_can_be_unmounted_right_after_an_update(writer, reader):
    (writer.path / "file").touch()
    assert (reader.path / "file").stat().st_size == 0
    (writer.path / "file").write_text("data")
    assert (reader.path / "file").stat().st_size == 4
    run_command("fusermount3", "-u", reader.path)
    assert reader.wait_after_unmount() == 0


def test_reader_is_updated_after_it_is_detached(writer, reader):
    (writer.path / "file").touch()
    with open_descriptor(reader.path / "file") as descriptor:
        run_command("fusermount3", "-u", "-z", reader.path)
        os.truncate(writer.path / "file", 2)
        assert os.lseek(descriptor, 0, os.SEEK_END) == 2
    assert reader.process.wait(30) == 0


@pytest.mark.long_fault
def test_killed_reader_exits_during_updates(cluster, writer):
    """Its helper thread is then waiting for a reply, or for a page that another thread reads."""
    sizes = itertools.count(MIB)

    def copy_file():
        with contextlib.suppress(OSError):
            copy_with_sendfile(mount.path / "file")

    with open(writer.path / "file", "wb") as output:
        for _ in range(10):
            with mount_volume(cluster, "files", "--read-only") as mount:
                with repeat_in_threads(lambda: output.truncate(next(sizes)), *[copy_file] * 3):
                    time.sleep(0.05)
                    kill_processes(mount.get_processes())
                    mount.process.wait(10)
