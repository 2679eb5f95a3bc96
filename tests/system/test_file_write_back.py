"""`--write-back`: what is saved when, the order of changes, and failures."""

import contextlib
import errno
import itertools
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.files import MIB, assert_errno
from harness.front_ends import mount_volume
from harness.guest import requires_native_speed
from harness.processes import kill_processes, pause_processes
from harness.programs import EXIT_CODES
from harness.waiting import (
    FAILOVER_SECONDS,
    assert_duration_below,
    repeat_in_background,
    wait_until,
)


@pytest.fixture
def mount_options():
    return ("--write-back",)


def test_only_changes_through_descriptor_are_deferred(cluster, writer):
    """With the replicas paused, a call returns only if it is deferred."""
    (writer.path / "closed").touch()
    for name in ("first", "second", "third"):
        (writer.path / name).mkdir()
    descriptors = [
        os.open(writer.path / name, os.O_WRONLY | os.O_CREAT | flags)
        for name, flags in (("close", 0), ("fsync", 0), ("sync", os.O_SYNC))
    ]
    with ThreadPoolExecutor(8) as executor:
        with cluster.pause_daemons(*cluster.get_replica_nodes("files")):
            descriptors.append(os.open(writer.path / "new", os.O_WRONLY | os.O_CREAT))
            for descriptor in (*descriptors[:2], descriptors[3]):
                os.write(descriptor, b"data")
                os.ftruncate(descriptor, 3)
            assert (writer.path / "new").stat().st_size == 3
            futures = [
                executor.submit(os.close, descriptors.pop(0)),
                executor.submit(os.fsync, descriptors[0]),
                executor.submit(os.write, descriptors[1], b"data"),
                executor.submit(os.chmod, writer.path / "closed", 0o600),
                executor.submit(os.chmod, writer.path / "new", 0o640),
                executor.submit(os.mkdir, writer.path / "first/directory"),
                executor.submit(os.symlink, "target", writer.path / "second/link"),
            ]
            time.sleep(0.5)
            assert [future.done() for future in futures] == [False] * len(futures)
        for future in futures:
            future.result()
    for descriptor in descriptors:
        os.close(descriptor)


def test_later_call_saves_earlier_changes(writer, reader):
    with open(writer.path / "log", "wb", buffering=0) as log:
        for index in range(300):
            log.write(b"x")
            if index % 2 == 0:
                (writer.path / f"marker-{index}").mkdir()
            else:
                (writer.path / f"marker-{index}").write_text("closed")
            assert (reader.path / "log").stat().st_size == index + 1
        log.write(b"last")
        wait_until(lambda: (reader.path / "log").read_bytes().endswith(b"last"), "it was sent")


def test_page_cache_follows_own_writes(writer):
    path = writer.path / "file"
    path.write_bytes(b"first")
    status = path.stat()
    with open(path, "rb") as file:
        assert os.pread(file.fileno(), 10, 0) == b"first"
        with open(path, "r+b") as output:
            output.write(b"other")
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
        assert os.pread(file.fileno(), 10, 0) == b"other"
    assert path.read_bytes() == b"other"


def test_write_reports_full_volume_at_once(writer, reader):
    contents = bytearray()
    with open(writer.path / "filler", "wb", buffering=0) as file, assert_errno(errno.ENOSPC):
        while True:
            data = os.urandom(MIB)
            contents += data[: file.write(data)]
    assert (reader.path / "filler").read_bytes() == contents
    assert writer.stop() == 0


@requires_native_speed  # A daemon must restart in much less than 0.5 s.
def test_killed_mount_leaves_prefix_of_changes(cluster, writer):
    """Two logs get records alternately while daemons restart, and then the mount is killed."""
    saved_count = 0

    def make_record(index):
        return b"%053d" % index

    def append_records(descriptors):
        nonlocal saved_count
        with assert_errno(errno.ENOTCONN, errno.ECONNABORTED):
            for index in itertools.count():
                os.write(descriptors[index % 2], make_record(index))
                if index % 1000 == 999:
                    os.fsync(descriptors[1])
                    saved_count = index + 1

    replicas = itertools.cycle(cluster.get_replica_nodes("files"))
    descriptors = [os.open(writer.path / name, os.O_WRONLY | os.O_CREAT) for name in "ab"]
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(append_records, descriptors)
        try:
            with repeat_in_background(lambda: cluster.kill_daemons(next(replicas)), 0.5):
                wait_until(lambda: saved_count > 60_000 or future.done(), "records were saved", 120)
        finally:
            kill_processes(writer.get_processes())
        future.result()
    for descriptor in descriptors:
        with assert_errno(errno.ENOTCONN):
            os.close(descriptor)

    with mount_volume(cluster, "files", "--read-only") as reader:
        logs = [(reader.path / name).read_bytes() for name in "ab"]
    record_count, partial_length = divmod(sum(map(len, logs)), len(make_record(0)))
    assert record_count >= saved_count
    expected = [b"".join(map(make_record, range(first, record_count, 2))) for first in (0, 1)]
    # The kernel splits a write at the end of a page, so the next record can have its first part.
    expected[record_count % 2] += make_record(record_count)[:partial_length]
    assert partial_length == 0 or len(expected[record_count % 2]) % 4096 == 0
    assert logs == expected


def test_failed_flush_fails_close_and_mount(cluster, writer):
    """The write may never be sent. The timeout or the lapse then refuses it, whichever is first."""
    descriptor = os.open(writer.path / "file", os.O_WRONLY | os.O_CREAT)
    os.fsync(descriptor)
    cluster.kill_anchors(*cluster.get_replica_nodes("files")[:2])
    os.write(descriptor, b"never saved")
    with assert_duration_below(FAILOVER_SECONDS, "close"), pytest.raises(OSError) as failure:
        os.close(descriptor)
    with assert_errno(failure.value.errno):
        (writer.path / "file").stat()
    assert (failure.value.errno, writer.stop()) in (
        (errno.EIO, EXIT_CODES["unknown_outcome"]),
        (errno.EIO, EXIT_CODES["no_quorum"]),
        (errno.ESTALE, EXIT_CODES["expired"]),
    )


def test_unknown_outcome_outranks_a_lapse_in_close(cluster, writer):
    descriptor = os.open(writer.path / "file", os.O_WRONLY | os.O_CREAT)
    os.fsync(descriptor)
    followers = set(cluster.get_replica_nodes("files")) - {cluster.get_leader("files")}
    with contextlib.ExitStack() as follower_pause:
        with pause_processes([writer.process]):
            time.sleep(2)  # The attachment now lapses before the write's timeout.
            follower_pause.enter_context(cluster.pause_daemons(*followers))
        os.write(descriptor, b"sent to the leader")
        with assert_duration_below(FAILOVER_SECONDS, "close"), assert_errno(errno.EIO):
            os.close(descriptor)
        with assert_errno(errno.EIO):
            (writer.path / "file").stat()
    assert writer.stop() == EXIT_CODES["unknown_outcome"]


def test_failed_flush_fails_run_although_command_ignores_it(cluster, tmp_path):
    script = "echo started; until test -e $0/go; do sleep 0.05; done; echo > $0/m/f; true"
    options = ("--write-back", "--size", "8MiB", "--volume", f"job:{tmp_path}/m")
    process, log_path = cluster.spawn("run", *options, "--", "sh", "-c", script, tmp_path)
    wait_until(lambda: "started" in log_path.read_text(), "the command started")
    cluster.kill_anchors(*cluster.get_replica_nodes("job")[:2])
    (tmp_path / "go").touch()
    refusals = [EXIT_CODES[name] for name in ("no_quorum", "expired")]
    assert process.wait(30) in (*refusals, EXIT_CODES["unknown_outcome"])


def test_termination_saves_open_files(cluster, writer, reader):
    descriptor = os.open(writer.path / "file", os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, b"deferred")
    writer.process.send_signal(signal.SIGTERM)
    assert writer.process.wait(30) == 0
    assert (reader.path / "file").read_bytes() == b"deferred"
    with assert_errno(errno.ENOTCONN):
        os.close(descriptor)
