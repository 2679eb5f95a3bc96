"""A reader's path walks through a directory that the writer replaces and then removes."""

import errno
import os
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest

from harness.call_generator import RENAME_EXCHANGE
from harness.files import assert_errno
from harness.forked_calls import repeat_in_processes
from harness.guest import scale_count
from harness.processes import pause_processes
from harness.system_calls import AT_FDCWD, LIBC, close_on_exit
from harness.waiting import wait_until

# Each of these components sends one request for the directory that the walk has reached.
SLOW_COMPONENTS = "/." * 1000


def open_path(path, dir_fd=None):
    os.close(os.open(path, os.O_RDONLY, dir_fd=dir_fd))


parametrize_path_call = pytest.mark.parametrize("call", [os.stat, open_path])


def create_tree(path):
    (path / "child").mkdir(parents=True)
    (path / "file").touch()
    (path / "child/file").touch()


def exchange_directory(writer):
    """Replace "current", and return the new path of its previous directory."""
    source = writer.path / "staging/next"
    create_tree(source)
    target = writer.path / "current"
    assert LIBC.renameat2(AT_FDCWD, bytes(source), AT_FDCWD, bytes(target), RENAME_EXCHANGE) == 0
    return source


def replace_during_walk(writer, reader, call, directory_name, name, remove=shutil.rmtree):
    """Replace "current" while `call` is in `directory_name`, and has yet to resolve `name`."""
    with ThreadPoolExecutor(1) as executor:
        thread = psutil.Process(executor.submit(threading.get_native_id).result())
        future = executor.submit(call, f"{reader.path / directory_name}{SLOW_COMPONENTS}/{name}")
        wait_until(lambda: future.done() or sum(thread.num_ctx_switches()) > 50,
                   "the walk reached the directory", interval=0.001)
        with pause_processes([reader.process]):
            if sum(thread.num_ctx_switches()) > 900:  # Its last request could see a partial tree.
                pytest.skip("the mount was paused too late")
            remove(exchange_directory(writer))
        future.result()


@pytest.fixture(autouse=True)
def create_first_tree(writer):
    create_tree(writer.path / "current")


@parametrize_path_call
@pytest.mark.parametrize("cached_name, directory_name, name", [
    ("child", "current", "."),
    ("child", "current", "child"),
    (".", "current", "file"),
    ("file", "current", "file"),
    (".", "current/child", "file"),
])
def test_walk_in_a_replaced_and_removed_directory_succeeds(
    writer, reader, call, cached_name, directory_name, name
):
    for _ in range(2):
        (reader.path / "current" / cached_name).stat()
        replace_during_walk(writer, reader, call, directory_name, name)


@parametrize_path_call
def test_repeated_walk_to_a_missing_name_gives_enoent(writer, reader, call):
    with assert_errno(errno.ENOENT):
        replace_during_walk(writer, reader, call, "current", "missing")


@parametrize_path_call
def test_repeated_walk_from_the_removed_directory_gives_enoent(writer, reader, call):
    def call_relative(path):
        call(path.removeprefix(f"{reader.path}/current/"), dir_fd=directory)

    with (
        close_on_exit(os.open(reader.path / "current", os.O_RDONLY)) as directory,
        assert_errno(errno.ENOENT),
    ):
        replace_during_walk(writer, reader, call_relative, "current/child", "missing")


@parametrize_path_call
@pytest.mark.parametrize("cached_name", ["child", "file"])
def test_call_relative_to_a_removed_directory_gives_enoent(writer, reader, call, cached_name):
    (reader.path / "current" / cached_name).stat()
    with close_on_exit(os.open(reader.path / "current", os.O_RDONLY)) as directory:
        shutil.rmtree(exchange_directory(writer))
        for path in ("child", "file", "missing", f"/proc/self/fd/{directory}/child"):
            with ThreadPoolExecutor(1) as executor:  # The mount treats each thread separately.
                for _ in range(2):
                    with assert_errno(errno.ENOENT):
                        executor.submit(call, path, dir_fd=directory).result()


def test_replaced_and_removed_directory_keeps_its_status(writer, reader):
    """The kernel does not repeat fstat, so a request for a retry would fail that call."""
    with (
        close_on_exit(os.open(reader.path / "current", os.O_RDONLY)) as directory,
        close_on_exit(os.open(reader.path / "current/child", os.O_RDONLY)),
    ):
        old_tree = exchange_directory(writer)
        assert os.fstat(directory).st_nlink == 3
        for path in (old_tree, old_tree.parent):
            shutil.rmtree(path)
            assert os.fstat(directory).st_nlink == 0
            with assert_errno(errno.ENOENT):
                os.stat("child", dir_fd=directory)


@parametrize_path_call
@pytest.mark.parametrize("directory_name", ["current", "current/child"])
def test_walk_in_a_replaced_and_emptied_directory_succeeds(writer, reader, call, directory_name):
    def empty_directory(path):
        (path / "file").unlink()
        shutil.rmtree(path / "child")

    for _ in range(2):
        replace_during_walk(writer, reader, call, directory_name, "file", remove=empty_directory)
        shutil.rmtree(writer.path / "staging")


def test_missing_name_gives_enoent_while_two_trees_are_exchanged(writer, reader):
    """Each exchange and change would justify a retry, but the kernel repeats an open only once."""

    def exchange_trees():
        paths = bytes(writer.path / "other"), bytes(writer.path / "current")
        assert LIBC.renameat2(AT_FDCWD, paths[0], AT_FDCWD, paths[1], RENAME_EXCHANGE) == 0
        os.utime(writer.path / "other")

    create_tree(writer.path / "other")
    with repeat_in_processes(exchange_trees, 1):
        for _ in range(scale_count(500)):
            with assert_errno(errno.ENOENT):
                open_path(reader.path / "current/././missing")


@parametrize_path_call
@pytest.mark.parametrize("unlinks_old_link", [True, False])
def test_walk_through_a_replaced_link_succeeds(writer, reader, call, unlinks_old_link):
    def remove_old_tree(link):
        if unlinks_old_link:
            link.unlink()
        shutil.rmtree(old_tree)

    old_tree = (writer.path / "current").rename(writer.path / "old")
    (writer.path / "current").symlink_to("old")
    replace_during_walk(writer, reader, call, "current", "file", remove=remove_old_tree)


def test_walk_succeeds_after_an_undone_rename(writer, reader):
    (reader.path / "current").stat()
    (writer.path / "current").rename(writer.path / "moved").rename(writer.path / "current")
    replace_during_walk(writer, reader, os.stat, "current", "file")
