"""The writer's kernel holds no bytes, size or time that the volume does not."""

import contextlib
import errno
import mmap
import os
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from harness.files import MIB, WRITER_MODES, assert_errno, punch_hole, read_mapping
from harness.forked_calls import fork_call, repeat_in_processes, wait_for_exit_code
from harness.front_ends import mount_volume
from harness.guest import requires_native_speed, scale_count
from harness.mappings import pause_writer_after_copy
from harness.waiting import wait_until

PAGE_SIZE = 4096


@pytest.fixture(params=WRITER_MODES, ids="".join)
def mount_options(request):
    return request.param


@pytest.fixture
def small_writer(cluster, mount_options):
    name = cluster.create_volume("files", size=2 * MIB)
    with mount_volume(cluster, name, *mount_options) as mount:
        yield mount


def fill_volume(mount):
    with open(mount.path / "filler", "wb", buffering=0) as file, assert_errno(errno.ENOSPC):
        while True:
            file.write(bytes(PAGE_SIZE))


def read_saved_file(cluster, writer, name):
    assert writer.stop() == 0
    with mount_volume(cluster, "files", "--read-only") as reader:
        return (reader.path / name).read_bytes()


def read_with_sendfile(descriptor, length, offset=0):
    with open(os.memfd_create("output"), "rb") as output:
        sent_length = os.sendfile(output.fileno(), descriptor, offset, length)
        return os.pread(output.fileno(), sent_length, 0)


def write_until_refused(descriptor, data, offset):
    try:
        return os.pwrite(descriptor, data, offset)
    except OSError as error:
        assert error.errno == errno.ENOSPC
        return 0


def test_refused_overwrite_reaches_neither_a_read_nor_the_volume(cluster, small_writer):
    path, old_data = small_writer.path / "file", b"A" * (256 << 10)
    path.write_bytes(old_data)
    fill_volume(small_writer)
    with open(os.open(path, os.O_WRONLY), "wb", buffering=0) as file, assert_errno(errno.ENOSPC):
        file.write(b"R" * (512 << 10))
    (small_writer.path / "filler").unlink()

    assert path.read_bytes() == old_data
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[:1] = b"S"
    assert read_saved_file(cluster, small_writer, "file") == b"S" + old_data[1:]


def test_every_view_has_only_the_accepted_part_of_each_write(cluster, small_writer):
    size, generator = 64 * PAGE_SIZE + 100, random.Random(1)
    expected, refusal_count = bytearray(size), 0
    with open(small_writer.path / "file", "w+b", buffering=0) as file:
        descriptor = file.fileno()
        file.truncate(size)
        for offset in generator.sample(range(0, size - PAGE_SIZE, PAGE_SIZE), 40):
            expected[offset:offset + PAGE_SIZE] = b"A" * PAGE_SIZE
            os.pwrite(descriptor, b"A" * PAGE_SIZE, offset)
        fill_volume(small_writer)
        with mmap.mmap(descriptor, size) as mapping:
            for _ in range(scale_count(600)):
                if generator.random() < 0.5:
                    mapping.madvise(mmap.MADV_DONTNEED)
                    first_offset = generator.randrange(size)
                    os.posix_fadvise(descriptor, first_offset, 0, os.POSIX_FADV_DONTNEED)
                offset = generator.randrange(size)
                data = generator.randbytes(generator.choice([1, 100, PAGE_SIZE, 9000, 30000]))
                length = write_until_refused(descriptor, data, offset)
                expected[offset:offset + length] = data[:length]
                refusal_count += length < len(data)
                assert mapping[:] == expected[:size]
                assert read_with_sendfile(descriptor, size) == expected[:size]
                assert os.pread(descriptor, 2 * size, 0) == expected
    assert refusal_count > 0
    assert read_saved_file(cluster, small_writer, "file") == expected


def test_refused_write_into_a_hole_fails_only_that_call(cluster, small_writer):
    with open(small_writer.path / "file", "w+b", buffering=0) as file:
        file.truncate(MIB)
        fill_volume(small_writer)
        with assert_errno(errno.ENOSPC):
            file.write(b"R" * MIB)
        (small_writer.path / "filler").unlink()
        file.write(b"accepted")
    assert read_saved_file(cluster, small_writer, "file") == b"accepted".ljust(MIB, b"\0")


@pytest.mark.parametrize("is_mapped", [False, True])
def test_write_that_is_killed_in_the_queue_leaves_no_bytes(cluster, writer, is_mapped):
    def overwrite_file(source):
        descriptor = os.open(path, os.O_RDWR if is_mapped else os.O_WRONLY)
        with mmap.mmap(descriptor, 0) if is_mapped else contextlib.nullcontext():
            os.pwrite(descriptor, source, 0)

    path = writer.path / "file"
    path.write_bytes(b"A" * MIB)
    with open(path, "rb", buffering=0) as file:
        with pause_writer_after_copy(cluster, writer, b"K" * MIB, overwrite_file) as pid:
            os.kill(pid, signal.SIGKILL)
            time.sleep(0.2)
        assert wait_for_exit_code(pid) == -signal.SIGKILL
        os.fsync(file.fileno())
        data = file.read()
    assert set(data) == set(read_saved_file(cluster, writer, "file")) == set(b"A")


def test_every_byte_below_the_size_is_readable_beside_an_append(writer):
    record, record_count = b"x" * 100_000, scale_count(300)
    path = writer.path / "log"
    path.touch()

    def read_last_byte():
        if size := os.fstat(file.fileno()).st_size:
            assert os.pread(file.fileno(), 1, size - 1) == b"x"
            with mmap.mmap(file.fileno(), size, prot=mmap.PROT_READ) as mapping:
                assert mapping[-1:] == b"x"

    with open(path, "rb") as file, repeat_in_processes(read_last_byte, 2):
        with open(path, "ab", buffering=0) as log:
            for _ in range(record_count):
                log.write(record)


def test_store_below_the_size_is_saved_beside_an_append(cluster, writer):
    record = b"N" + b"x" * 3_000_000
    path = writer.path / "queue"
    offsets = range(path.write_bytes(b"queue\n"), 12 * len(record), len(record))
    with open(path, "r+b", buffering=0) as file, open(path, "ab", buffering=0) as log:
        for offset in offsets:
            pid = fork_call(lambda: log.write(record))
            while os.fstat(file.fileno()).st_size <= offset:
                pass
            with mmap.mmap(file.fileno(), offset + 1) as mapping:
                mapping[offset] = ord("C")
            os.fsync(file.fileno())
            assert wait_for_exit_code(pid) == 0
    assert read_saved_file(cluster, writer, "queue")[offsets[0]::len(record)] == b"C" * len(offsets)


@pytest.mark.parametrize("has_killed_sibling", [False, True])
def test_read_into_a_mapping_is_saved(writer, reader, has_killed_sibling):
    """A reader's read is direct, and a page that the writer drops meanwhile would lose it."""
    chunk_bytes, chunk_count, process_count = 256 << 10, scale_count(80), 4
    (writer.path / "source").write_bytes(b"x" * chunk_bytes * chunk_count)
    with open(writer.path / "output", "wb") as file:
        file.truncate(chunk_bytes * chunk_count)
        os.fsync(file.fileno())

    def copy_chunks(first_index):
        source = os.open(reader.path / "source", os.O_RDONLY)
        output = os.open(writer.path / "output", os.O_RDWR)
        for index in range(first_index, chunk_count, process_count):
            with mmap.mmap(output, chunk_bytes, offset=index * chunk_bytes) as mapping:
                assert os.preadv(source, [mapping], index * chunk_bytes) == chunk_bytes
                mapping.flush()

    def kill_sibling():
        os.open(writer.path / "output", os.O_RDWR)
        os.kill(os.getpid(), signal.SIGKILL)

    pids = [fork_call(lambda: copy_chunks(index)) for index in range(process_count)]
    for _ in range(20 if has_killed_sibling else 0):
        wait_for_exit_code(fork_call(kill_sibling))
    assert [wait_for_exit_code(pid) for pid in pids] == [0] * process_count
    assert (reader.path / "output").read_bytes().count(0) == 0


@requires_native_speed
@pytest.mark.long_fault
def test_punching_completes_beside_many_readers(writer):
    path = writer.path / "file"
    with open(path, "wb") as output, open(path, "rb") as file, ThreadPoolExecutor(1) as executor:
        descriptor = output.fileno()
        os.write(descriptor, b"x" * MIB)
        with repeat_in_processes(lambda: os.pread(file.fileno(), 64, 0), 64):
            time.sleep(0.2)
            future = executor.submit(
                lambda: [punch_hole(descriptor, PAGE_SIZE, page * PAGE_SIZE) for page in range(50)]
            )
            assert wait([future], timeout=30).done
        assert future.result() == [0] * 50
        assert file.read() == bytes(50 * PAGE_SIZE).ljust(MIB, b"x")


def test_store_after_touch_advances_the_modification_time(writer, reader):
    (writer.path / "file").write_bytes(b"old")
    with open(writer.path / "file", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        os.utime(writer.path / "file", (1, 1))
        mapping[:] = b"new"
        mapping.flush()
        assert all((mount.path / "file").stat().st_mtime > 1 for mount in (writer, reader))


@pytest.mark.parametrize("mount_options", [("--lease-reads",), ("--write-back",)], ids="".join)
def test_delayed_chmod_reply_does_not_restore_a_modification_time(cluster, writer, reader):
    path = writer.path / "file"
    path.write_bytes(b"old")
    with open(path, "r+b", buffering=0) as file, ThreadPoolExecutor(1) as executor:
        mapping = mmap.mmap(file.fileno(), 0)
        assert mapping[:] == b"old"
        with cluster.pause_daemons(cluster.get_leader("files")):
            future = executor.submit(os.chmod, path, 0o755)
            assert not wait([future], timeout=0.4).done
            mapping[:] = b"new"
            mapping.close()
        future.result()
        os.fsync(file.fileno())
    assert path.stat().st_mtime_ns == (reader.path / "file").stat().st_mtime_ns


@pytest.mark.parametrize("mount_options", [("--async",)], ids="".join)
def test_link_of_an_existing_file_succeeds_beside_stat(writer):
    source, temporary, target = (writer.path / name for name in ("a/file", "b/temporary", "b/file"))
    source.parent.mkdir()
    target.parent.mkdir()
    source.touch()
    with repeat_in_processes(lambda: (source.stat(), time.sleep(0.0002)), 2):
        for _ in range(scale_count(10_000)):
            os.link(source, temporary)
            os.rename(temporary, target)
            os.unlink(target)
    assert source.stat().st_nlink == 1


@pytest.mark.parametrize(
    "is_lapse", [False, pytest.param(True, marks=pytest.mark.long_fault)], ids=["exit", "lapse"]
)
def test_ended_writer_serves_no_page_although_an_append_was_waiting(cluster, writer, is_lapse):
    def append_bytes():
        with contextlib.suppress(OSError):
            os.write(log, b"tail")

    def is_evicted():
        with contextlib.suppress(OSError):
            read_mapping(mapping)
            return False
        return True

    log = os.open(writer.path / "file", os.O_WRONLY | os.O_CREAT | os.O_SYNC)
    os.write(log, b"old".ljust(PAGE_SIZE))
    descriptor = os.open(writer.path / "file", os.O_RDONLY)
    mapping = mmap.mmap(descriptor, 0, prot=mmap.PROT_READ)
    assert mapping[:3] == b"old"
    with cluster.pause_daemons(*cluster.get_replica_nodes("files")):
        time.sleep(4 if is_lapse else 0)
        pid = fork_call(append_bytes)
        time.sleep(10 if is_lapse else 0.2)
        if not is_lapse:
            writer.process.terminate()
            time.sleep(0.4)
    wait_for_exit_code(pid)

    with mount_volume(cluster, "files", "--wait", "30s") as successor:
        (successor.path / "file").write_bytes(b"new".ljust(5 * PAGE_SIZE))
        wait_until(is_evicted, "the page was dropped", timeout=5)
        for offset in (0, 2 * PAGE_SIZE):
            with pytest.raises(OSError):
                read_with_sendfile(descriptor, 3, offset)
    mapping.close()
    for open_descriptor in (log, descriptor):
        with contextlib.suppress(OSError):
            os.close(open_descriptor)
