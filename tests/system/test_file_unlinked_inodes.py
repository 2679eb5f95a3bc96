"""Unlinked inodes on a volume whose space is reused."""

import contextlib
import ctypes
import errno
import mmap
import os
import shutil
import stat
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from harness.files import MIB, WRITER_MODES, assert_errno, read_mapping
from harness.forked_calls import repeat_in_processes
from harness.front_ends import mount_volume
from harness.guest import scale_count
from harness.known_issues import mark_known_issue
from harness.processes import kill_processes, pause_processes
from harness.system_calls import close_on_exit
from harness.waiting import repeat_in_background, wait_until

VOLUME_BYTES = 16 * MIB


@pytest.fixture
def writer(cluster, mount_options):
    cluster.create_volume("files", size=VOLUME_BYTES)
    with mount_volume(cluster, "files", *mount_options) as mount:
        yield mount


def reuse_space(directory):
    for _ in range(6):
        (directory / "temporary").write_bytes(bytes(VOLUME_BYTES // 4))
        (directory / "temporary").unlink()


def save_changes(writer):
    with close_on_exit(os.open(writer.path, os.O_RDONLY)) as root:
        os.fsync(root)


def fill_volume(path):
    with open(path, "wb", buffering=0) as file, pytest.raises(OSError, match="No space"):
        while True:
            file.write(bytes(MIB // 4))


def test_writer_keeps_the_inodes_that_its_kernel_holds_without_open(writer):
    os.mkfifo(writer.path / "fifo")
    (writer.path / "file").write_bytes(b"data")
    with (
        close_on_exit(os.open(writer.path / "fifo", os.O_RDWR)) as fifo,
        close_on_exit(os.open(writer.path / "file", os.O_PATH)) as file,
    ):
        for name in ("fifo", "file"):
            (writer.path / name).unlink()
        reuse_space(writer.path)
        with open(f"/proc/self/fd/{file}", "rb") as reopened:
            assert reopened.read() == b"data"
        fill_volume(writer.path / "filler")
        assert stat.S_ISFIFO(os.fstat(fifo).st_mode)


def test_full_writer_keeps_a_file_that_only_o_path_holds(writer):
    (writer.path / "file").write_bytes(bytes(MIB))
    with close_on_exit(os.open(writer.path / "file", os.O_PATH)) as file:
        (writer.path / "file").unlink()
        fill_volume(writer.path / "filler")
        assert os.fstat(file).st_size == MIB
        assert os.statvfs(writer.path).f_bavail * 4096 < MIB
    assert os.statvfs(writer.path).f_bavail * 4096 >= MIB


def test_probe_leaves_no_reference_to_an_unlinked_file(writer):
    for _ in range(2):
        with open(writer.path / "file", "w+b") as file:
            os.posix_fallocate(file.fileno(), 0, VOLUME_BYTES * 5 // 8)
            os.utime(file.fileno(), (5, 5))
        os.unlink(file.name)


@pytest.mark.parametrize("mount_options", [("--async",)])
def test_space_is_free_once_the_last_reference_has_ended(writer):
    """The kernel lets later requests overtake FUSE_FORGET while its queue is not empty."""
    directory = writer.path / "directory"
    directory.mkdir()
    with repeat_in_processes(directory.stat, 4), open(writer.path / "next", "wb") as next_file:
        for _ in range(scale_count(500)):
            with open(writer.path / "file", "wb") as file:
                os.posix_fallocate(file.fileno(), 0, VOLUME_BYTES * 5 // 8)
            with close_on_exit(os.open(file.name, os.O_PATH)):
                os.unlink(file.name)
            os.posix_fallocate(next_file.fileno(), 0, VOLUME_BYTES * 5 // 8)
            next_file.truncate(0)


@pytest.mark.parametrize("mount_options", [("--async",)])
def test_readahead_does_not_keep_the_space_of_a_closed_file(cluster, writer):
    file_bytes = VOLUME_BYTES * 5 // 8
    (writer.path / "image").write_bytes(bytes(file_bytes))
    assert writer.stop() == 0
    with mount_volume(cluster, "files", "--async") as successor, ThreadPoolExecutor(1) as executor:
        path = successor.path / "image"

        def replace_file():
            with open(path, "rb") as file:
                os.posix_fadvise(file.fileno(), file_bytes // 2, 4096, os.POSIX_FADV_WILLNEED)
            path.unlink()
            path.write_bytes(bytes(file_bytes))

        with cluster.pause_daemons(*cluster.get_replica_nodes("files")):
            future = executor.submit(replace_file)
            time.sleep(0.5)
        future.result()


def test_reader_finds_a_path_whose_replaced_files_are_deleted_at_once(writer, reader):
    def replace_file():
        (writer.path / "temporary").write_bytes(bytes(16384))
        (writer.path / "temporary").rename(writer.path / "file")

    # The space of two files and a half, and of the one that the reader holds throughout.
    with open(writer.path / "filler", "wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, (os.statvfs(writer.path).f_bavail - 14) * 4096)
    replace_file()
    with close_on_exit(os.open(reader.path / "file", os.O_PATH)) as looked_up_file:
        with repeat_in_background(replace_file, interval=0):
            for _ in range(scale_count(200)):
                assert (reader.path / "file").stat().st_size == 16384
        for _ in range(3):
            replace_file()
        # The second request of a stat(), after the unlink of the file that its lookup found.
        status = os.fstat(looked_up_file)
        assert (status.st_size, status.st_nlink) == (16384, 0)


@pytest.mark.parametrize("mount_options", WRITER_MODES, ids="".join)
def test_replaced_file_stays_readable_while_a_reader_has_it_open(writer, reader):
    with open(writer.path / "file", "wb", buffering=0) as output:
        output.write(b"data")
        os.fsync(output.fileno())
    with open(reader.path / "file", "rb") as file:
        (writer.path / "file").unlink()
        reuse_space(writer.path)
        assert file.read() == b"data"


def allocate_file(path):
    with open(path, "wb") as file:
        os.posix_fallocate(file.fileno(), 0, VOLUME_BYTES * 5 // 8)
        file.write(b"data")
        file.flush()
        os.fsync(file.fileno())


@pytest.mark.parametrize("mount_options", WRITER_MODES, ids="".join)
def test_open_file_of_a_reader_keeps_its_space_until_it_is_closed(writer, reader):
    allocate_file(writer.path / "file")
    with open(reader.path / "file", "rb") as file:
        (writer.path / "file").unlink()
        with assert_errno(errno.ENOSPC):
            allocate_file(writer.path / "file")
        assert os.statvfs(writer.path).f_bavail * 4096 < VOLUME_BYTES // 2
        fill_volume(writer.path / "file")
        assert file.read(4) == b"data"
    allocate_file(writer.path / "file")


@pytest.mark.long_fault
def test_open_file_survives_a_new_writer_a_new_leader_and_a_pause(cluster, writer, reader):
    (writer.path / "file").write_bytes(b"data")
    with open(reader.path / "file", "rb") as file:
        (writer.path / "file").unlink()
        assert writer.stop() == 0
        leader = cluster.get_leader("files")
        with pause_processes(reader.get_processes()):
            cluster.kill_daemons(leader)
            with mount_volume(cluster, "files") as successor:
                reuse_space(successor.path)
        assert file.read() == b"data"


def test_dead_reader_causes_no_enospc(writer, reader):
    allocate_file(writer.path / "file")
    with open(reader.path / "file", "rb"):
        kill_processes(reader.get_processes())
        (writer.path / "file").unlink()
        allocate_file(writer.path / "file")


def test_dead_reader_causes_no_enospc_after_a_stall_of_the_leader(cluster, writer, reader):
    allocate_file(writer.path / "file")
    with open(reader.path / "file", "rb"), ThreadPoolExecutor(1) as executor:
        kill_processes(reader.get_processes())
        (writer.path / "file").unlink()
        future = executor.submit(allocate_file, writer.path / "file")
        time.sleep(0.3)  # The call then waits for the reader's next report.
        with cluster.pause_daemons(*cluster.anchors):
            time.sleep(0.6)
        future.result()


def test_two_dead_readers_cause_no_enospc_after_a_stall_of_the_leader(cluster, writer, reader):
    (writer.path / "other").touch()
    with (
        mount_volume(cluster, "files", "--read-only") as other_reader,
        open(other_reader.path / "other", "rb"),
    ):
        kill_processes(other_reader.get_processes())
        time.sleep(0.2)
        test_dead_reader_causes_no_enospc_after_a_stall_of_the_leader(cluster, writer, reader)


def test_replaced_file_stays_readable_with_a_read_only_token(cluster, writer):
    (writer.path / "file").write_bytes(b"old" * MIB)
    with (
        mount_volume(cluster.use_token("files", "--read-only"), "files", "--read-only") as reader,
        open(reader.path / "file", "rb") as file,
    ):
        (writer.path / "temporary").write_bytes(b"new")
        (writer.path / "temporary").rename(writer.path / "file")
        fill_volume(writer.path / "filler")
        assert file.read(3) == b"old"


def test_file_beyond_the_share_of_read_only_tokens_is_deleted_only_to_avoid_enospc(cluster, writer):
    allocate_file(writer.path / "file")
    with (
        mount_volume(cluster.use_token("files", "--read-only"), "files", "--read-only") as reader,
        open(reader.path / "file", "rb") as file,
    ):
        (writer.path / "file").unlink()
        reuse_space(writer.path)
        assert file.read(4) == b"data"
        allocate_file(writer.path / "file")


@pytest.mark.long_fault
def test_missing_reader_does_not_expose_the_file_of_a_token(cluster, writer, reader):
    """A new leader does not know the files of the dead reader, so no orphan is surely closed."""
    allocate_file(writer.path / "closed")
    (writer.path / "closed").unlink()
    (writer.path / "file").write_bytes(b"data")
    with (
        mount_volume(cluster.use_token("files", "--read-only"), "files", "--read-only") as survivor,
        open(survivor.path / "file", "rb") as file,
        open(reader.path / "file", "rb"),
    ):
        leader = cluster.get_leader("files")
        kill_processes(reader.get_processes())
        cluster.kill_daemons(leader)
        (writer.path / "file").unlink()
        time.sleep(1)  # The writer lists the registered files every 0.5 s.
        allocate_file(writer.path / "new")
        assert file.read() == b"data"


def test_o_path_on_a_reader_keeps_an_unlinked_file(writer, reader):
    (writer.path / "file").write_bytes(b"data")
    with close_on_exit(os.open(reader.path / "file", os.O_PATH)) as file:
        (writer.path / "file").unlink()
        reuse_space(writer.path)
        with open(f"/proc/self/fd/{file}", "rb") as reopened:
            assert reopened.read() == b"data"


def test_file_that_is_opened_long_after_its_lookup_is_kept(writer, reader):
    (writer.path / "file").write_bytes(b"data" * MIB)
    with close_on_exit(os.open(reader.path / "file", os.O_PATH)) as descriptor:
        (writer.path / "file").unlink()
        time.sleep(1)  # The writer finds it unused meanwhile.
        with open(f"/proc/self/fd/{descriptor}", "rb") as file:
            fill_volume(writer.path / "filler")
            assert file.read(4) == b"data"


def test_directory_that_is_moved_and_removed_after_its_lookup_has_a_status(writer, reader):
    for name in ("current", "staging"):
        (writer.path / name).mkdir()
    with close_on_exit(os.open(reader.path / "current", os.O_PATH)) as directory:
        (writer.path / "current").rename(writer.path / "staging/previous").rmdir()
        assert os.fstat(directory).st_nlink == 0


@mark_known_issue("rarely, a reader's path gives ESTALE if its directory is replaced twice",
                  failure="Stale file handle")
@pytest.mark.parametrize("mount_options", [("--async",)], ids="".join)
def test_exchanged_directory_always_exists(writer, reader):
    def replace_directory():
        paths = [bytes(writer.path / name) for name in ("next", "current")]
        (writer.path / "next/child").mkdir(parents=True)
        at_fdcwd, rename_exchange = -100, 2
        ctypes.CDLL(None).renameat2(at_fdcwd, paths[0], at_fdcwd, paths[1], rename_exchange)
        shutil.rmtree(writer.path / "next")

    (writer.path / "current/child").mkdir(parents=True)
    wait_until((reader.path / "current").exists, "the directory was stored")
    deadline = time.monotonic() + 3
    with repeat_in_background(replace_directory, interval=0):
        while time.monotonic() < deadline:
            with contextlib.ExitStack() as exit_stack:
                with contextlib.suppress(FileNotFoundError):
                    exit_stack.callback(os.close, os.open(reader.path / "current/child", os.O_PATH))
                (reader.path / "current").stat()


def test_file_that_is_opened_just_after_a_list_is_kept(writer, reader):
    allocate_file(writer.path / "file")
    open(reader.path / "file", "rb").close()  # The leader then knows of the reader.
    with close_on_exit(os.open(reader.path / "file", os.O_PATH)) as descriptor:
        (writer.path / "file").unlink()
        time.sleep(1)
        with open(writer.path / "new", "wb") as output, assert_errno(errno.ENOSPC):
            os.posix_fallocate(output.fileno(), 0, VOLUME_BYTES)  # Lists the open files.
        with open(f"/proc/self/fd/{descriptor}", "rb") as file:
            with contextlib.suppress(OSError):
                allocate_file(writer.path / "new")
            assert file.read(4) == b"data"


def test_removed_directory_has_a_status_after_a_subdirectory_has_moved(writer, reader):
    (writer.path / "parent/child").mkdir(parents=True)
    with (
        close_on_exit(os.open(reader.path / "parent", os.O_RDONLY)) as parent,
        close_on_exit(os.open(reader.path / "parent/child", os.O_RDONLY)) as child,
    ):
        (writer.path / "parent/child").rename(writer.path / "child")
        (writer.path / "parent").rmdir()
        os.fstat(child)
        assert os.fstat(parent).st_nlink == 0


@pytest.mark.parametrize("is_child_open", [False, True])
def test_removed_directory_has_a_status_and_no_entries(writer, reader, is_child_open):
    (writer.path / "top/parent/child").mkdir(parents=True)
    (reader.path / "top/parent/child").stat()
    other_path = reader.path / ("top/parent/child" if is_child_open else ".")
    with (
        close_on_exit(os.open(reader.path / "top/parent", os.O_RDONLY)) as directory,
        close_on_exit(os.open(other_path, os.O_RDONLY)),
    ):
        shutil.rmtree(writer.path / "top")
        for _ in range(2):
            assert os.fstat(directory).st_nlink == 0
            assert os.listdir(directory) == []
            with assert_errno(errno.ENOENT):
                os.stat("child", dir_fd=directory)
            reuse_space(writer.path)


@pytest.mark.parametrize("is_reclaimed", [False, True])
@pytest.mark.parametrize("mount_options", [(), ("--async",)], ids="".join)
def test_removed_directory_has_no_earlier_parent(writer, reader, is_reclaimed):
    for name in ("old/moved", "old/unmoved", "new"):
        (writer.path / name).mkdir(parents=True)
    save_changes(writer)
    with (
        close_on_exit(os.open(reader.path / "old/moved", os.O_RDONLY)) as moved,
        close_on_exit(os.open(reader.path / "old/unmoved", os.O_RDONLY)) as unmoved,
    ):
        (writer.path / "old/moved").rename(writer.path / "new/moved").rmdir()
        (writer.path / "old/unmoved").rmdir()
        save_changes(writer)
        if is_reclaimed:
            reuse_space(writer.path)
        assert os.stat("..", dir_fd=unmoved).st_ino == (writer.path / "old").stat().st_ino
        assert os.stat("..", dir_fd=moved).st_ino == (writer.path / "new").stat().st_ino


@pytest.mark.parametrize("mount_options", [("--async",)], ids="".join)
def test_removed_directory_leads_to_removed_parents_that_the_reader_never_saw(writer, reader):
    (writer.path / "moved").mkdir()
    save_changes(writer)
    with close_on_exit(os.open(reader.path / "moved", os.O_RDONLY)) as moved:
        with pause_processes([reader.process]):
            (writer.path / "outer/inner").mkdir(parents=True)
            expected_ids = [(writer.path / name).stat().st_ino for name in ("outer/inner", "outer")]
            (writer.path / "moved").rename(writer.path / "outer/inner/moved")
            shutil.rmtree(writer.path / "outer")
        save_changes(writer)
        fill_volume(writer.path / "filler")
        assert [os.stat(path, dir_fd=moved).st_ino for path in ("..", "../..")] == expected_ids
        assert os.path.samestat(os.stat("../../..", dir_fd=moved), reader.path.stat())


@mark_known_issue("a removed directory leads to an earlier parent once its last one is forgotten",
                  failure="!= earlier_parent_id")
@pytest.mark.parametrize("mount_options", [("--async",)], ids="".join)
def test_removed_directory_has_no_earlier_parent_after_many_deletions(writer, reader, is_full_size):
    if not is_full_size:
        pytest.skip("needs --full-size")
    for name in ("old/moved", "new"):
        (writer.path / name).mkdir(parents=True)
    save_changes(writer)
    earlier_parent_id = (writer.path / "old").stat().st_ino
    with close_on_exit(os.open(reader.path / "old/moved", os.O_RDONLY)) as moved:
        with pause_processes([reader.process]):
            (writer.path / "old/moved").rename(writer.path / "new/moved")
            shutil.rmtree(writer.path / "new")
            for delay_seconds in (20, 0, 0):
                for _ in range(1100):
                    (writer.path / "temporary").mkdir()
                    (writer.path / "temporary").rmdir()
                fill_volume(writer.path / "filler")
                (writer.path / "filler").unlink()
                time.sleep(delay_seconds)  # The session lasts 8 s, and its orphans 10 s more.
            save_changes(writer)
        assert os.fstat(moved).st_nlink == 0
        with contextlib.suppress(FileNotFoundError):
            assert os.stat("..", dir_fd=moved).st_ino != earlier_parent_id


def test_path_of_a_directory_follows_a_rename(writer, reader):
    """The link in /proc comes from the same names as getcwd."""
    (writer.path / "old").mkdir()
    with close_on_exit(os.open(reader.path / "old", os.O_RDONLY)) as directory:
        (writer.path / "old").rename(writer.path / "new")
        assert os.readlink(f"/proc/self/fd/{directory}") == str(reader.path / "new")


def test_working_directory_follows_each_move_and_its_removal(writer, reader):
    """getcwd sends no request, so the writer waits for the reader's kernel."""
    (writer.path / "0/work").mkdir(parents=True)
    with contextlib.chdir(reader.path / "0/work"):
        for index in range(1, scale_count(100)):
            if index % 2 == 0:
                (writer.path / str(index - 1)).rename(writer.path / str(index))
            else:
                (writer.path / str(index)).mkdir()
                (writer.path / f"{index - 1}/work").rename(writer.path / f"{index}/work")
            assert os.getcwd() == str(reader.path / f"{index}/work")
        (writer.path / "empty").mkdir()
        (writer.path / "empty").rename(writer.path / f"{index}/work")
        with assert_errno(errno.ENOENT):
            os.getcwd()


@pytest.mark.parametrize("use", ["stat", "mapping", "update", "removed_parent", "old_name"])
def test_cached_names_on_a_reader_keep_no_space(writer, reader, use):
    """The reader's kernel keeps an inode for as long as it caches one of its names."""
    path, reader_path = (mount.path / "parent/file" for mount in (writer, reader))
    path.parent.mkdir()
    allocate_file(path)
    with close_on_exit(os.open(reader_path.parent, os.O_RDONLY)):
        with open(reader_path, "rb") as file:
            if use == "mapping":
                with mmap.mmap(file.fileno(), 4, access=mmap.ACCESS_COPY) as mapping:
                    assert read_mapping(mapping) == b"data"
            elif use == "update":
                os.truncate(path, path.stat().st_size + 1)
            elif use == "removed_parent":
                shutil.rmtree(path.parent)
                assert file.read(4) == b"data"
        if use == "old_name":
            path = path.rename(writer.path / "renamed")
        path.unlink(missing_ok=True)
        allocate_file(writer.path / "next")


@contextlib.contextmanager
def open_every_second_file(writer, reader, contents):
    """Yield all paths, and the open files. Their ids form 700 ranges."""
    paths = [writer.path / str(index) for index in range(1400)]
    for path in paths:
        path.write_bytes(contents)
    with contextlib.ExitStack() as exit_stack:
        yield paths, [
            exit_stack.enter_context(open(reader.path / path.name, "rb")) for path in paths[::2]
        ]


def test_reader_with_many_open_files_keeps_those_and_no_others(writer, reader):
    contents = b"x" * 8192
    with open_every_second_file(writer, reader, contents) as (paths, files):
        for path in paths[:800]:
            path.unlink()
        fill_volume(writer.path / "filler")
        assert all(file.read() == contents for file in files)
        assert (writer.path / "filler").stat().st_size > VOLUME_BYTES - 1000 * 8192 - 2 * MIB


def test_reader_with_many_open_files_keeps_one_before_it_learns_of_the_unlink(writer, reader):
    allocate_file(writer.path / "large")
    with (
        open(reader.path / "large", "rb") as file,
        open_every_second_file(writer, reader, b"") as (paths, _),
        ThreadPoolExecutor(1) as executor,
    ):
        for path in paths[1::2]:
            path.unlink()
        time.sleep(0.5)  # The reader reports every 0.4 s.
        with pause_processes([reader.process]):
            (writer.path / "large").unlink()
            future = executor.submit(allocate_file, writer.path / "large")
            time.sleep(0.2)
        with assert_errno(errno.ENOSPC):
            future.result()
        assert file.read(4) == b"data"


def test_reader_with_many_open_files_causes_no_enospc(writer, reader):
    with open_every_second_file(writer, reader, bytes(8192)) as (paths, _):
        free_bytes = os.statvfs(writer.path).f_bavail * 4096
        for path in paths[1::2]:
            path.unlink()
        with open(writer.path / "new", "wb") as file:
            os.posix_fallocate(file.fileno(), 0, free_bytes + 650 * 8192)


@pytest.mark.long_fault
def test_open_file_survives_a_pause_on_a_full_volume(writer, reader):
    """The last change waits for the reader, which alone knows whether it still has the file."""
    (writer.path / "file").write_bytes(b"x" * MIB)
    with open(reader.path / "file", "rb") as file, ThreadPoolExecutor(1) as executor:
        (writer.path / "file").unlink()
        with pause_processes(reader.get_processes()):
            time.sleep(2)
            future = executor.submit(fill_volume, writer.path / "filler")
            wait([future], timeout=3)
        future.result()
        assert file.read(1) == b"x"
