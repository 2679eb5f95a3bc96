"""A change to a file that a reader has open waits until that reader's kernel has dropped it."""

import contextlib
import errno
import fcntl
import itertools
import mmap
import os
import resource
import struct
import termios
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest

from harness.files import MIB, WRITER_MODES, assert_errno, read_mapping, requires_root
from harness.front_ends import mount_volume
from harness.guest import EMULATION_FACTOR, requires_native_speed, scale_count
from harness.processes import kill_processes, pause_processes, wait_for_exit
from harness.waiting import (
    FAILOVER_SECONDS, assert_duration_below, repeat_in_background, sleep_until, wait_until
)
from test_file_page_cache import cache_file, copy_range, map_file, send_file
from test_file_unlinked_inodes import fill_volume

LEASE_SECONDS = 1.75
NO_WAIT_SECONDS = 1.5 * EMULATION_FACTOR


def overwrite_file(path, contents):
    with open(path, "r+b", buffering=0) as file:
        file.write(contents)
        os.fsync(file.fileno())


@pytest.mark.parametrize("mount_options", WRITER_MODES, ids="".join)
def test_mapping_and_sizes_follow_every_acknowledged_change(cluster, writer):
    (writer.path / "file").write_bytes(b"0")
    with (
        mount_volume(cluster.use_token("files", "--read-only"), "files", "--read-only") as reader,
        open(writer.path / "file", "r+b", buffering=0) as output,
        open(writer.path / "copy", "w+b") as copy,
        open(reader.path / "file", "rb") as file,
        map_file(file) as mapping,
    ):
        for value in range(1, 200):
            os.pwrite(output.fileno(), bytes([value]), 0)
            os.fsync(output.fileno())
            assert mapping[0] == value
            size = 1 + value * 7919 % 20_000
            start_time = time.monotonic()
            output.truncate(size)
            os.fsync(output.fileno())
            assert struct.unpack("i", fcntl.ioctl(file, termios.FIONREAD, bytes(4))) == (size,), (
                f"the change took {time.monotonic() - start_time:.2f} s, and the writer waits for "
                f"a reader that gets no CPU for {LEASE_SECONDS} s")
            assert len(copy_range(file, copy)) == size
            assert mapping[0] == value


@pytest.mark.parametrize("fault", ["none", "kill_daemons", "kill_anchors"])
def test_only_a_registered_file_waits_for_a_paused_reader(cluster, writer, reader, fault):
    """The reader cannot report to the next leader, which must know that it exists."""
    (writer.path / "file").write_bytes(b"old")
    (writer.path / "published").write_bytes(b"old")
    start_time = time.monotonic()  # Precedes the last renewal, or the new leader's start.
    with (
        open(reader.path / "file", "rb") as file,
        cache_file(reader.path / "published"),
        ThreadPoolExecutor(1) as executor,
    ):
        with pause_processes(reader.get_processes()):
            if fault != "none":
                leader = cluster.get_leader("files")
                start_time = time.monotonic()
                getattr(cluster, fault)(leader)
                (writer.path / "after_failover").mkdir()
            future = executor.submit(overwrite_file, writer.path / "file", b"newer")
            with assert_duration_below(NO_WAIT_SECONDS, "publishing by rename"):
                (writer.path / "temporary").write_bytes(b"new")
                (writer.path / "temporary").rename(writer.path / "published")
            time.sleep(0.5)
            assert not future.done() or time.monotonic() > start_time + LEASE_SECONDS
        future.result(timeout=NO_WAIT_SECONDS)
        assert struct.unpack("i", fcntl.ioctl(file, termios.FIONREAD, bytes(4))) == (5,)


@pytest.mark.parametrize("fault", ["none", "kill_daemons", "kill_anchors"])
def test_no_reader_sees_a_write_while_a_paused_one_has_its_pages(cluster, writer, reader, fault):
    """Only that write waits, and those that follow it."""
    (writer.path / "file").write_bytes(b"old")
    start_time = time.monotonic()
    with (
        mount_volume(cluster, "files", "--read-only") as observer,
        cache_file(reader.path / "file") as (read_mapped_data, *_),
        ThreadPoolExecutor(1) as executor,
    ):
        with pause_processes(reader.get_processes()):
            if fault != "none":
                leader = cluster.get_leader("files")
                start_time = time.monotonic()
                getattr(cluster, fault)(leader)
                (writer.path / "after_failover").mkdir()
            with assert_duration_below(NO_WAIT_SECONDS, "publishing by rename"):
                (writer.path / "temporary").write_bytes(b"new")
                (writer.path / "temporary").rename(writer.path / "published")
            future = executor.submit(overwrite_file, writer.path / "file", b"new")
            time.sleep(0.5)
            is_shown = future.done() or (observer.path / "file").read_bytes() != b"old"
            assert not is_shown or time.monotonic() > start_time + LEASE_SECONDS
        future.result(timeout=NO_WAIT_SECONDS)
        assert read_mapped_data() == b"new"


def test_restart_of_the_leader_waits_for_no_expiry(cluster, writer, reader):
    (writer.path / "file").write_bytes(b"old")
    with mount_volume(cluster, "files", "--read-only") as ended_reader:
        with open(ended_reader.path / "file", "rb"):
            assert ended_reader.stop() == 0
    with cache_file(reader.path / "file") as (read_mapped_data, *_):
        for contents in (b"one", b"two"):
            cluster.kill_daemons(cluster.get_leader("files"))
            (writer.path / contents.decode()).mkdir()
            with assert_duration_below(NO_WAIT_SECONDS, "a write after the restart"):
                overwrite_file(writer.path / "file", contents)
            assert read_mapped_data() == contents


def test_dead_reader_delays_the_writer_once(writer, reader):
    (writer.path / "file").write_bytes(b"old")
    with open(reader.path / "file", "rb", buffering=0) as file:
        kill_processes(reader.get_processes())
        with assert_duration_below(2.5 * LEASE_SECONDS * EMULATION_FACTOR, "three writes"):
            for contents in (b"one", b"two", b"new"):
                overwrite_file(writer.path / "file", contents)
        with assert_errno(errno.ENOTCONN):
            file.read(3)
    assert writer.stop() == 0


def test_expiry_drops_the_pages_behind_a_waiting_fault(cluster, writer, reader):
    """The first fault keeps its page locked for the whole outage, and must not fail."""
    contents = os.urandom(8 * MIB)
    (writer.path / "file").write_bytes(contents)
    with (
        open(reader.path / "file", "rb") as file,
        map_file(file) as mapping,
        ThreadPoolExecutor(2) as executor,
    ):

        def check_bytes(offset):
            with memoryview(mapping)[offset:offset + 16] as view:
                assert read_mapping(view) == contents[offset:offset + 16]

        check_bytes(7 * MIB)
        with cluster.pause_daemons(*cluster.get_replica_nodes("files")):
            futures = [executor.submit(check_bytes, 0)]
            time.sleep(LEASE_SECONDS)
            futures.append(executor.submit(check_bytes, 7 * MIB))
            time.sleep(0.5)
            assert not any(future.done() for future in futures)
        for future in futures:
            future.result()
        assert file.seek(0, os.SEEK_END) == len(contents)


def test_mapping_of_a_killed_mount_has_no_old_data(writer, reader):
    (writer.path / "file").write_bytes(b"old")
    with cache_file(reader.path / "file") as (read_mapped_data, *_):
        watchdogs = reader.process.children()
        kill_processes([reader.process])
        overwrite_file(writer.path / "file", b"new")
        with assert_errno(errno.EFAULT):
            read_mapped_data()
    wait_for_exit(watchdogs)


@pytest.mark.parametrize("victim", ["mount", "last_watchdog"])
def test_watchdog_drops_more_files_than_its_descriptor_limit(writer, reader, victim):
    def has_volume_file(process):
        targets = (path.readlink() for path in Path(f"/proc/{process.pid}/fd").iterdir())
        try:
            return any(not str(target).startswith(("socket:", "/dev/fuse")) for target in targets)
        except FileNotFoundError:  # It has just closed one.
            return True

    descriptor_limit = 8
    [watchdog] = reader.process.children()
    names = [f"file-{index}" for index in range(2 * descriptor_limit)]
    with contextlib.ExitStack() as exit_stack:
        for _ in range(2):
            exit_stack.close()
            wait_until(lambda: not any(map(has_volume_file, reader.process.children(True))),
                       "the watchdogs had closed the unmapped files")
            mappings = []
            for name in names:
                (writer.path / name).write_bytes(b"old")
                with open(reader.path / name, "rb") as file:
                    mappings.append(exit_stack.enter_context(map_file(file)))
                assert read_mapping(mappings[-1]) == b"old"
                # Not earlier, because the watchdog sets its limit at its start.
                watchdog.rlimit(resource.RLIMIT_NOFILE, (descriptor_limit,) * 2)
        watchdogs = reader.process.children(recursive=True)
        kill_processes([reader.process if victim == "mount" else watchdogs[-1]])
        wait_for_exit(watchdogs)
        for mapping in mappings:
            with assert_errno(errno.EFAULT):
                read_mapping(mapping)


def test_mount_caches_no_page_after_its_watchdog_is_killed(writer, reader):
    (writer.path / "file").write_bytes(b"old")
    with cache_file(reader.path / "file") as (read_mapped_data, *_):
        kill_processes(reader.process.children())
        assert (reader.path / "file").read_bytes() == b"old"
        with assert_errno(errno.EFAULT):
            read_mapped_data()
        overwrite_file(writer.path / "file", b"newer")
        assert (reader.path / "file").read_bytes() == b"newer"
    wait_until(lambda: "ramvol-watchdog" in reader.log_path.read_text(), "the cause was logged")


def test_mapping_and_size_are_not_older_than_a_completed_read(writer, reader):
    def append_bytes():
        with open(writer.path / "file", "r+b", buffering=0) as output:
            for size in range(2, 256):
                os.pwrite(output.fileno(), bytes([size]) * size, 0)

    (writer.path / "file").write_bytes(b"\1")
    with (
        open(reader.path / "file", "rb") as file,
        map_file(file) as mapping,
        ThreadPoolExecutor(1) as executor,
    ):
        future = executor.submit(append_bytes)
        while not future.done():
            [size] = os.pread(file.fileno(), 1, 0)
            assert struct.unpack("i", fcntl.ioctl(file, termios.FIONREAD, bytes(4))) >= (size,)
            assert mapping[0] >= size
        future.result()


@pytest.mark.parametrize("mount_options", [("--async",)], ids="".join)
def test_sendfile_is_not_older_than_a_completed_read(writer, reader):
    """The writer waits for no reader, and its truncations make the reads of the last page short."""
    counter = itertools.count(1)

    def write_counter():
        value = next(counter)
        for offset in (4096, 0):
            os.pwrite(output.fileno(), struct.pack("Q", value), offset)
        output.truncate(4200 + value * 7919 % 3000)
        if value % 8 == 0:
            os.fsync(output.fileno())

    with open(writer.path / "file", "wb", buffering=0) as output:
        write_counter()
        os.fsync(output.fileno())
        with open(reader.path / "file", "rb") as file, repeat_in_background(write_counter, 0):
            for _ in range(scale_count(2000)):
                [value] = struct.unpack("Q", os.pread(file.fileno(), 8, 0))
                assert struct.unpack_from("Q", send_file(file, 4096))[0] >= value


def test_mapping_of_a_paused_mount_has_no_old_data(writer, reader):
    """The drop of the first file waits for a fault, and must not delay that of the second."""
    for name in ("first", "second"):
        (writer.path / name).write_bytes(b"old")
    with (
        cache_file(reader.path / "first") as (read_first_mapping, *_),
        cache_file(reader.path / "second") as (read_second_mapping, *_),
        ThreadPoolExecutor(2) as executor,
    ):
        (reader.path / "first").read_bytes()  # An open drops the pages.
        with pause_processes([reader.process]):
            first_future = executor.submit(read_first_mapping)
            overwrite_file(writer.path / "second", b"new")
            second_future = executor.submit(read_second_mapping)
            time.sleep(0.2)
        assert (first_future.result(), second_future.result()) == (b"old", b"new")


@pytest.mark.parametrize("uses_sendfile", [False, True])
def test_call_after_an_expiry_reaches_the_new_end(cluster, writer, reader, uses_sendfile):
    """The reader misses an append, and cannot reach the volume until the call has begun."""
    (writer.path / "file").write_bytes(b"old")
    with ThreadPoolExecutor(1) as executor, contextlib.ExitStack() as exit_stack:
        file = exit_stack.enter_context(open(reader.path / "file", "rb"))
        copy = exit_stack.enter_context(open(writer.path / "copy", "w+b"))
        contents = os.urandom(20_000)
        with contextlib.ExitStack() as outage:
            with pause_processes(reader.get_processes()):
                overwrite_file(writer.path / "file", contents)
                outage.enter_context(cluster.pause_daemons(*cluster.get_replica_nodes("files")))
            time.sleep(1)
            arguments = (send_file, file) if uses_sendfile else (copy_range, file, copy)
            future = executor.submit(*arguments)
            time.sleep(0.2)
        assert future.result() == contents


@requires_root
@pytest.mark.parametrize("is_cached", [False, True])
def test_sendfile_on_a_paused_mount_reaches_the_new_end(writer, reader, is_cached):
    """The watchdog raises the size, and must first drop a last page that is cached."""
    (writer.path / "file").write_bytes(b"old")
    with open(reader.path / "file", "rb") as file, ThreadPoolExecutor(1) as executor:
        for contents in (b"oldnew", b"oldnewest"):
            if is_cached:
                assert send_file(file).startswith(b"old")
            with pause_processes([reader.process]):
                overwrite_file(writer.path / "file", contents)
                future = executor.submit(send_file, file, offset=3)
                wait([future], timeout=0.3)  # A correct call blocks until the mount continues.
            assert future.result() == contents[3:]
            assert file.seek(0, os.SEEK_END) == len(contents)


def test_expiry_keeps_the_pages_of_a_deleted_file(cluster, writer):
    """The file exceeds the share of the volume that read-only tokens can keep."""
    with open(writer.path / "file", "wb") as output:
        output.write(b"x" * MIB)
        os.posix_fallocate(output.fileno(), 0, os.statvfs(writer.path).f_blocks * 4096 * 5 // 8)
    with (
        mount_volume(cluster.use_token("files", "--read-only"), "files", "--read-only") as reader,
        open(reader.path / "file", "rb") as file,
        mmap.mmap(file.fileno(), MIB, access=mmap.ACCESS_COPY) as mapping,
    ):
        (writer.path / "file").unlink()
        time.sleep(0.5)
        assert read_mapping(mapping) == b"x" * MIB
        fill_volume(writer.path / "filler")
        with assert_errno(errno.ESTALE):
            file.read(1)
        time.sleep(0.5)
        with cluster.pause_daemons(*cluster.get_replica_nodes("files")):
            time.sleep(LEASE_SECONDS)
        assert read_mapping(mapping) == b"x" * MIB


def test_new_leader_waits_for_a_lease_from_a_leader_that_was_paused(cluster, writer):
    """The pauses delay the leader's running time, but not the clock by which a digest expires."""
    for name in ("file", "other"):
        (writer.path / name).write_bytes(b"old")
    daemon = cluster.get_daemon(cluster.get_leader("files"))
    with mount_volume(cluster, "files", "--read-only") as reader:
        mount_time = time.monotonic()
        sleep_until(mount_time + 1.35)  # The leader then skips the attachment's next renewal.
        with open(reader.path / "file", "rb"):
            for start_seconds in (1.6, 2.7):
                sleep_until(mount_time + start_seconds)
                with pause_processes([daemon]):
                    time.sleep(0.7)
            sleep_until(mount_time + 4.8)
            processes, renewal_time = reader.get_processes(), time.monotonic()
            (reader.path / "other").read_bytes()
            with pause_processes(processes):
                daemon.kill()
                overwrite_file(writer.path / "file", b"new")
                assert time.monotonic() - renewal_time > LEASE_SECONDS - 0.05


@pytest.mark.parametrize("is_vectored", [False, True])
def test_large_write_from_non_resident_pages_is_not_late(writer, reader, is_vectored):
    with (
        open(writer.path / "file", "wb", buffering=0) as output,
        open(reader.path / "file", "rb"),
        mmap.mmap(-1, 48 * MIB, mmap.MAP_PRIVATE) as mapping,
        memoryview(mapping)[48:] as buffer,  # Unaligned, like the result of calloc.
        assert_duration_below(FAILOVER_SECONDS * EMULATION_FACTOR, "the write"),
    ):
        length = os.writev(output.fileno(), [buffer]) if is_vectored else output.write(buffer)
        assert length == len(buffer)


@pytest.mark.long_fault
@requires_native_speed
def test_large_reads_on_a_slow_link_expire_no_page(start_cluster):
    """The response to each read takes longer than a lease."""
    cluster = start_cluster(uses_namespaces=True)
    cluster.create_volume("files")
    reader_node = min(set(cluster.hosts) - set(cluster.get_replica_nodes("files")))
    contents = os.urandom(2 * MIB)
    with (
        mount_volume(cluster, "files") as writer,
        mount_volume(cluster.hosts[reader_node], "files", "--read-only") as reader,
        ThreadPoolExecutor(1) as executor,
    ):
        (writer.path / "file").write_bytes(contents)
        (writer.path / "large").write_bytes(os.urandom(4 * MIB))
        with open(reader.path / "file", "rb") as file, map_file(file) as mapping:
            assert read_mapping(mapping) == contents
            cluster.limit_rate(reader_node, 500_000)
            future = executor.submit((reader.path / "large").read_bytes)
            max_duration = 0.0
            while not future.done():
                start_time = time.monotonic()
                assert read_mapping(mapping) == contents
                max_duration = max(max_duration, time.monotonic() - start_time)
                time.sleep(0.1)
            future.result()
    if max_duration >= NO_WAIT_SECONDS:  # A known issue. An error or a wrong byte is not.
        pytest.xfail(f"a slow reader's pages expired, and reading them took {max_duration:.2f} s")
