"""Calls of several requests, whose attachment lapses after the request that changes the volume."""

import errno
import os
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from harness.files import WRITER_MODES, assert_errno
from harness.front_ends import mount_volume
from harness.processes import pause_processes
from harness.waiting import FAILOVER_SECONDS, sleep_until, wait_until


@pytest.mark.parametrize("mount_options", WRITER_MODES, ids="".join)
def test_applied_call_does_not_fail_with_estale(cluster, writer, reader, mount_options):
    """The mount is paused between sending the changes and receiving their acknowledgement."""
    (writer.path / "directory").mkdir()
    paths = [writer.path / name for name in ("o_dsync", "rwf_dsync")]
    synchronous = os.open(paths[0], os.O_WRONLY | os.O_CREAT | os.O_DSYNC)
    plain = os.open(paths[1], os.O_WRONLY | os.O_CREAT)
    for descriptor in (synchronous, plain):
        os.write(descriptor, b"old")
        os.fsync(descriptor)
    calls = [
        lambda: os.pwrite(synchronous, b"new", 0),
        lambda: os.pwritev(plain, [b"new"], 0, os.RWF_DSYNC),
    ]
    # The default mode cannot resolve the path without a majority; the others defer a creation.
    if mount_options == ("--lease-reads",):
        calls.append(lambda: os.open(writer.path / "directory/created", os.O_CREAT | os.O_EXCL))
    replica_nodes = cluster.get_replica_nodes("files")
    with ThreadPoolExecutor(len(calls)) as executor:
        mount_pause = pause_processes(writer.get_processes())
        with cluster.pause_daemons(*replica_nodes):
            futures = [executor.submit(call) for call in calls]
            assert not wait(futures, timeout=0.5).done
            mount_pause.__enter__()
        try:
            pause_time = time.monotonic()
            wait_until(lambda: (reader.path / "o_dsync").read_bytes() == b"new", "it was applied")
            sleep_until(pause_time + FAILOVER_SECONDS)
        finally:
            mount_pause.__exit__(None, None, None)
        errors = [future.exception() for future in futures]
    assert [(reader.path / path.name).read_bytes() for path in paths] == [b"new"] * 2
    assert all(error is None or error.errno == errno.EIO for error in errors), errors
    created = [future.result() for future in futures[2:] if future.exception() is None]
    for descriptor in (synchronous, plain, *created):
        for later_call in (os.fstat, os.fsync):
            with assert_errno(errno.ESTALE, errno.EIO):
                later_call(descriptor)
        os.closerange(descriptor, descriptor + 1)  # Ignores the error of close.


@pytest.mark.long_fault
def test_lapsed_writer_reports_no_end_of_file(cluster, writer):
    (writer.path / "file").write_bytes(b"old")
    with open(writer.path / "file", "rb") as file, open(os.devnull, "wb") as output:
        with pause_processes([writer.process]):
            with mount_volume(cluster, "files", "--wait", "30s") as successor:
                (successor.path / "file").write_bytes(b"old and new")

        def is_sendfile_refused():
            try:
                os.sendfile(output.fileno(), file.fileno(), 3, 1)
            except OSError:
                return True

        with pytest.raises(OSError):
            os.pread(file.fileno(), 1, 3)
        with pytest.raises(OSError):
            file.seek(0, os.SEEK_END)
        wait_until(is_sendfile_refused, "sendfile failed")
