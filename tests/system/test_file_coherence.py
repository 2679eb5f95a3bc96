"""An acknowledged change is visible through every mount, whatever the kernel has cached."""

import errno
import mmap
import os
import random
import signal
import threading
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from harness.files import MIB, WRITER_MODES, assert_errno, describe_tree
from harness.front_ends import is_mounted, mount_volume
from harness.guest import scale_count
from harness.processes import kill_processes, pause_processes
from harness.programs import assert_error, run_command
from harness.waiting import FAILOVER_SECONDS, assert_duration_below, wait_until


def test_reader_sees_each_change_at_once(writer, reader):
    for index in range(scale_count(200)):
        assert not (reader.path / "directory/file").exists()
        (writer.path / "directory").mkdir()
        assert os.listdir(reader.path / "directory") == []
        with open(writer.path / "directory/file", "wb", buffering=0) as output:
            with open(reader.path / "directory/file", "rb", buffering=0) as file:
                assert file.read() == b""
                output.write(b"first")
                assert file.read() == b"first"
                # Neither the size nor the modification time shows this change.
                status = os.fstat(file.fileno())
                os.pwrite(output.fileno(), b"other", 0)
                os.utime(output.fileno(), ns=(status.st_atime_ns, status.st_mtime_ns))
                assert os.pread(file.fileno(), 10, 0) == b"other"
                output.truncate(2)
                assert os.fstat(file.fileno()).st_size == 2
        (writer.path / "directory").rename(writer.path / f"moved-{index}")
        assert (reader.path / f"moved-{index}/file").read_bytes() == b"ot"


@pytest.mark.parametrize("flags", [os.O_RDONLY, os.O_PATH], ids=["readable", "path"])
def test_open_without_lookup_sees_the_current_size(writer, reader, tmp_path, flags):
    (writer.path / "file").write_bytes(b"old")
    descriptor = os.open(reader.path / "file", flags)
    try:
        for content in (b"same page", b"longer" * 5000, b"shorter", b"", b"x" * 4097):
            (writer.path / "file").write_bytes(content)
            # Python's open() would call fstat, which refreshes the size.
            reopened = os.open(f"/proc/self/fd/{descriptor}", os.O_RDONLY)
            with open(tmp_path / "copy", "wb") as copy:
                while os.sendfile(copy.fileno(), reopened, None, MIB):
                    pass
            os.close(reopened)
            assert (tmp_path / "copy").read_bytes() == content
    finally:
        os.close(descriptor)


def test_seek_finds_the_end_of_a_file_with_cached_pages(writer, reader):
    (writer.path / "file").write_bytes(b"x" * 5000)
    with open(reader.path / "file", "rb", buffering=0) as file, open(os.devnull, "wb") as sink:
        for size in (9000, 100, 200, 50, 0, 70):
            os.sendfile(sink.fileno(), file.fileno(), 0, MIB)
            os.truncate(writer.path / "file", size)
            assert os.lseek(file.fileno(), 0, os.SEEK_END) == size


def test_sendfile_copies_a_growing_file_up_to_its_size_before_the_open(writer, reader, tmp_path):
    content = random.randbytes(100 * scale_count(3000))
    acknowledged_size = 0

    def copy_repeatedly(index):
        descriptor = os.open(reader.path / "file", os.O_PATH)
        paths = [reader.path / "file", f"/proc/self/fd/{descriptor}"]
        minimum_size = 0
        while minimum_size < len(content):
            minimum_size = acknowledged_size
            source = os.open(paths[index % 2], os.O_RDONLY)
            with open(tmp_path / f"copy-{index}", "w+b") as copy:
                while os.sendfile(copy.fileno(), source, None, MIB):
                    pass
                copied = os.pread(copy.fileno(), MIB, 0)
            os.close(source)
            assert len(copied) >= minimum_size
            assert content.startswith(copied)
        os.close(descriptor)

    with open(writer.path / "file", "wb", buffering=0) as output, ThreadPoolExecutor() as pool:
        copies = [pool.submit(copy_repeatedly, index) for index in range(4)]
        for end in range(100, len(content) + 1, 100):
            output.write(content[acknowledged_size:end])
            acknowledged_size = end
    for copy in copies:
        copy.result()


def test_sendfile_copies_one_version_of_an_overwritten_page(writer, reader, tmp_path):
    def copy_repeatedly(index):
        with open(tmp_path / f"copy-{index}", "w+b", buffering=0) as copy:
            for _ in range(scale_count(500)):
                with open(reader.path / "file", "rb", buffering=0) as source:
                    copy.seek(0)
                    assert os.sendfile(copy.fileno(), source.fileno(), None, MIB) == 4096
                assert len(set(os.pread(copy.fileno(), 4096, 0))) == 1

    with open(writer.path / "file", "wb", buffering=0) as output, ThreadPoolExecutor() as pool:
        output.write(bytes(4096))
        copies = [pool.submit(copy_repeatedly, index) for index in range(4)]
        while not all(copy.done() for copy in copies):
            os.pwrite(output.fileno(), random.randbytes(1) * 4096, 0)
    for copy in copies:
        copy.result()


def test_reader_cannot_change_anything(writer, reader):
    (writer.path / "file").touch()
    for change in (lambda path: open(path, "w"), os.unlink, lambda path: os.chmod(path, 0)):
        with assert_errno(errno.EROFS):
            change(reader.path / "file")


def test_readers_see_whole_artifacts_in_order(writer, reader):
    """Several thousand renames also make the reader follow checkpoints."""
    published_version = 0
    has_finished = threading.Event()

    def make_contents(version):
        return b"%08d" % version * (1 + version * 37 % 5000)

    def read_artifacts():
        read_count = 0
        while not has_finished.is_set():
            minimum_version = published_version
            contents = (reader.path / "artifact").read_bytes()
            assert int(contents[:8]) >= minimum_version
            assert contents == make_contents(int(contents[:8]))
            read_count += 1
        return read_count

    (writer.path / "artifact").write_bytes(make_contents(0))
    with ThreadPoolExecutor(4) as executor:
        futures = [executor.submit(read_artifacts) for _ in range(4)]
        try:
            for version in range(1, scale_count(3000)):
                (writer.path / "temporary").write_bytes(make_contents(version))
                (writer.path / "temporary").rename(writer.path / "artifact")
                published_version = version
        finally:
            has_finished.set()
        assert all(future.result() > 10 for future in futures)


@pytest.mark.parametrize("offset", [0, 100])
def test_reader_never_sees_part_of_a_write(writer, reader, offset):
    """The kernel may send the unaligned first page of a write before the other pages."""
    length, head_length = MIB // 2, -offset % 4096
    with open(writer.path / "file", "wb", buffering=0) as output, ThreadPoolExecutor(1) as executor:

        def overwrite_range():
            for value in range(scale_count(256)):
                os.pwrite(output.fileno(), bytes([value]) * length, offset)

        os.pwrite(output.fileno(), b"\0" * length, offset)
        future = executor.submit(overwrite_range)
        with open(reader.path / "file", "rb") as file:
            while not future.done():
                data = os.pread(file.fileno(), length, offset)
                assert data == data[:1] * head_length + data[-1:] * (length - head_length)
                assert data[0] - data[-1] in (0, 1)
        future.result()


def test_mapping_is_current_at_open_and_follows_changes(writer, reader):
    def map_file():
        with open(reader.path / "mapped", "rb") as file:
            return mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY)

    with open(writer.path / "mapped", "wb", buffering=0) as output:
        output.write(b"first")
        with map_file() as first_mapping:
            assert first_mapping[:] == b"first"
            os.pwrite(output.fileno(), b"other", 0)
            wait_until(lambda: first_mapping[:] == b"other", "the mapping was invalidated")
            os.pwrite(output.fileno(), b"third", 0)
            with map_file() as second_mapping:
                assert second_mapping[:] == b"third"


@pytest.mark.parametrize("mount_options", WRITER_MODES)
def test_lapsed_mount_answers_nothing_and_stays_failed(cluster, writer, mount_options, tmp_path):
    (writer.path / "directory").mkdir()
    path = writer.path / "directory/file"
    path.write_text("old")
    with open(path, "r+b", buffering=0) as file, ThreadPoolExecutor(16) as executor:
        os.fsync(file)
        calls = [
            path.stat,
            path.read_text,
            lambda: os.close(os.open(path, os.O_PATH)),
            lambda: os.listdir(path.parent),
            lambda: os.stat(path.parent / "missing"),
            lambda: os.fstat(file.fileno()),
            lambda: os.pread(file.fileno(), 3, 0),
        ]
        warm_up = [executor.submit(call).exception() for call in calls]
        assert [error.errno for error in warm_up if error] == [errno.ENOENT]
        calls.append(lambda: os.pwrite(file.fileno(), b"bad", 0))
        # Started before the pause: its exec closes `file`, which a write-back mount must answer.
        script = "cd $0/directory; printf new > file; touch missing"
        options = ("--wait", "30s", "--volume", f"files:{tmp_path}")
        successor_process, _ = cluster.spawn("run", *options, "--", "sh", "-c", script, tmp_path)
        with pause_processes(writer.get_processes()):
            assert successor_process.wait(30) == 0
            futures = [executor.submit(call) for call in calls]
        for call in [future.result for future in futures] + calls:
            with assert_errno(errno.ESTALE):
                call()
        with assert_errno(errno.ESTALE):
            os.fsync(file)
        if mount_options != ("--async",):
            for close in (lambda: os.close(os.dup(file.fileno())), file.close):
                with assert_errno(errno.ESTALE):
                    close()
    assert writer.stop() == 5
    assert "expired:" in writer.log_path.read_text()
    with mount_volume(cluster, "files") as successor:
        assert (successor.path / "directory/file").read_text() == "new"


def test_reader_fails_within_bound_and_resumes_with_majority(cluster, writer, reader):
    (writer.path / "file").write_text("data")
    assert writer.stop() == 0
    assert (reader.path / "file").read_text() == "data"
    with cluster.pause_daemons(*cluster.get_replica_nodes("files")[:2]):
        with assert_duration_below(FAILOVER_SECONDS, "the failed stat"), assert_errno(errno.EIO):
            (reader.path / "file").stat()
    wait_until(lambda: os.access(reader.path / "file", os.R_OK), "the reader resumed")
    assert (reader.path / "file").read_text() == "data"
    assert reader.stop() == 0


@pytest.mark.parametrize("mount_name", ["writer", "reader"])
def test_no_name_is_revealed_without_majority(cluster, writer, reader, mount_name):
    """The kernel ends each of these calls once it knows that the directory exists."""
    (writer.path / "parent/child").mkdir(parents=True)
    root = {"writer": writer, "reader": reader}[mount_name].path
    child = root / "parent/child"
    parent_descriptor = os.open(child.parent, os.O_PATH)
    calls = [
        (lambda: os.close(os.open(child, os.O_PATH)), None),
        (lambda: os.close(os.open("child", os.O_PATH, dir_fd=parent_descriptor)), None),
        (lambda: os.stat(child / "../../.."), None),
        (lambda: os.readlink(child), errno.EINVAL),
        (lambda: os.open(child, os.O_WRONLY), errno.EISDIR),
        (lambda: os.mkdir(child), errno.EEXIST),
    ]

    def get_errnos(futures):
        return [getattr(future.exception(), "errno", None) for future in futures]

    expected_errnos = [expected_errno for _, expected_errno in calls]
    with ThreadPoolExecutor(len(calls)) as executor:
        assert get_errnos([executor.submit(call) for call, _ in calls]) == expected_errnos
        with cluster.pause_daemons(*cluster.get_replica_nodes("files")[:2]):
            futures = [executor.submit(call) for call, _ in calls]
            assert not wait(futures, timeout=0.3).done, "answered without a majority"
        assert get_errnos(futures) == expected_errnos
    os.close(parent_descriptor)


def test_no_open_file_is_read_without_majority(cluster, writer):
    """Not even by the thread that has just created it, or from the kernel's pages."""
    with ThreadPoolExecutor(1) as executor:
        for name, call in (("empty", os.fstat), ("full", lambda number: os.pread(number, 1, 0))):
            flags = os.O_RDWR | os.O_CREAT
            descriptor = executor.submit(os.open, writer.path / name, flags).result()
            if name == "full":
                os.write(descriptor, bytes(4096))
            with cluster.pause_daemons(*cluster.get_replica_nodes("files")[:2]):
                future = executor.submit(call, descriptor)
                assert not wait([future], timeout=0.3).done, "answered without a majority"
            future.result()
            os.close(descriptor)


def test_replies_are_intact_while_callers_move_and_mount_pauses(writer, reader):
    """The mount follows callers on changing CPUs, and is stopped at any point."""
    contents = os.urandom(MIB)
    (writer.path / "file").write_bytes(contents)
    cpus = sorted(os.sched_getaffinity(0))

    def read_ranges(mount, seed):
        generator = random.Random(seed)
        with open(mount.path / "file", "rb", buffering=0) as file:
            for index in range(scale_count(1500)):
                if index % 100 == 0:
                    os.sched_setaffinity(0, [generator.choice(cpus)])
                offset, length = generator.randrange(MIB), 1 << generator.randrange(19)
                assert os.pread(file.fileno(), length, offset) == contents[offset:offset + length]

    with ThreadPoolExecutor(4) as executor:
        mounts = [writer, reader] * 2
        futures = [executor.submit(read_ranges, mount, seed) for seed, mount in enumerate(mounts)]
        while wait(futures, timeout=0.05).not_done:
            with pause_processes(writer.get_processes() + reader.get_processes()):
                pass
        for future in futures:
            future.result()


def test_unmount_releases_attachment(cluster, writer, tmp_path):
    assert_error(cluster.run("mount", "files", tmp_path, check=False), "busy")
    run_command("fusermount3", "-u", writer.path)
    assert writer.wait_after_unmount() == 0
    with mount_volume(cluster, "files") as successor:
        (successor.path / "open").mkdir()
        descriptor = os.open(successor.path / "open", os.O_RDONLY)
        successor.process.send_signal(signal.SIGINT)
        assert successor.process.wait(30) == 0
        assert not is_mounted(successor.path)
        os.close(descriptor)
        cluster.run("run", "--volume", f"files:{tmp_path}", "--", "test", "-d", tmp_path / "open")


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can remove the dead mount")
def test_successor_replaces_dead_mount(cluster, writer):
    (writer.path / "file").write_text("saved")
    kill_processes(writer.get_processes())
    volume = f"files:{writer.path}"
    result = cluster.run(
        "run", "--wait", "15s", "--volume", volume, "--", "cat", writer.path / "file"
    )
    assert result.stdout == b"saved"
    assert not is_mounted(writer.path)


def test_mount_refuses_bad_arguments(cluster, tmp_path):
    cluster.create_volume("disk", kind="block")
    assert_error(cluster.run("mount", "missing", tmp_path, check=False), "not_found")
    assert_error(
        cluster.run("mount", "disk", tmp_path / "missing", check=False), "invalid_argument"
    )
    assert "kind=block" in assert_error(
        cluster.run("mount", "disk", tmp_path, check=False), "invalid_argument"
    )
    cluster.write_volume("disk", b"the attachment was released")


def test_sealed_volume_is_served_by_kernel(cluster, writer, reader):
    (writer.path / "directory").mkdir()
    (writer.path / "directory/file").write_bytes(os.urandom(MIB + 1))
    (writer.path / "link").symlink_to("directory/file")
    expected = describe_tree(writer.path)
    assert writer.stop() == 0
    cluster.run("volume", "seal", "files")
    assert describe_tree(reader.path) == expected

    with mount_volume(cluster, "files", "--read-only") as sealed:
        assert describe_tree(sealed.path) == expected
        command = ("find", "-L", sealed.path, "-type", "f", "-exec", "cksum", "{}", "+")
        checksums = run_command(*command).stdout
        with pause_processes(sealed.get_processes()):
            assert run_command(*command, timeout=30).stdout == checksums
