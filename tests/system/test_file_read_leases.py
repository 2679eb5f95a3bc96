"""A reader with a read lease answers from memory, and no reader is shown a write before it is."""

import itertools
import os
import time
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from harness.files import read_mapping, requires_root
from harness.front_ends import export_volume, mount_volume
from harness.guest import EMULATION_FACTOR, requires_native_speed, scale_count
from harness.monitor import Monitor
from harness.private_mounts import NOBODY, mount_privately, run_python_as_owner
from harness.processes import kill_processes, pause_processes
from harness.programs import RAMVOLD, assert_error
from harness.waiting import assert_duration_below, repeat_in_background, wait_until
from test_file_page_cache import map_file, send_file
from test_file_registration import LEASE_SECONDS, NO_WAIT_SECONDS, overwrite_file


@pytest.fixture
def leased_reader(cluster, writer):
    client = cluster.use_token("files", "--read-only")
    with mount_volume(client, "files", "--read-only", "--lease-reads") as mount:
        yield mount


def read_tree(path):
    return {str(file.relative_to(path)): file.read_bytes() for file in path.glob("*/*")}


@requires_native_speed
def test_unchanged_files_are_read_without_a_daemon(cluster, writer, leased_reader):
    for index in range(20):
        (writer.path / str(index % 4)).mkdir(exist_ok=True)
        (writer.path / str(index % 4) / str(index)).write_bytes(os.urandom(1000 * index))
    (writer.path / "log").write_bytes(b"old")
    expected_files = read_tree(writer.path)
    daemons = list(map(cluster.get_daemon, cluster.get_replica_nodes("files")))
    assert read_tree(leased_reader.path) == expected_files
    overwrite_file(writer.path / "log", b"new")
    with ThreadPoolExecutor(1) as executor, pause_processes(daemons):
        assert executor.submit(read_tree, leased_reader.path).result(1) == expected_files
    assert (leased_reader.path / "log").read_bytes() == b"new"


@requires_native_speed
def test_open_passes_a_changed_directory_and_sees_its_changed_names(cluster, writer, leased_reader):
    (writer.path / "unchanged").write_bytes(b"data")
    assert (leased_reader.path / "unchanged").read_bytes() == b"data"
    daemons = list(map(cluster.get_daemon, cluster.get_replica_nodes("files")))
    for index in range(20):
        (writer.path / "temporary").write_bytes(b"%d" % index)
        (writer.path / "temporary").rename(writer.path / "published")
        if index % 10 == 0:
            with ThreadPoolExecutor(1) as executor, pause_processes(daemons):
                future = executor.submit((leased_reader.path / "unchanged").read_bytes)
                assert future.result(1) == b"data"
        assert (leased_reader.path / "published").read_bytes() == b"%d" % index
        (writer.path / f"new-{index}").touch()
        assert leased_reader.path.stat().st_mtime_ns == writer.path.stat().st_mtime_ns
        (writer.path / f"new-{index}").unlink()
        with pytest.raises(FileNotFoundError):
            os.open(leased_reader.path / f"new-{index}", os.O_PATH)


def test_every_kind_of_change_is_seen_at_once(writer, leased_reader):
    def describe_tree(root):
        return [(str(path.relative_to(root)), status.st_mode, status.st_nlink, status.st_mtime_ns,
                 path.read_bytes() if path.is_file() else None, os.listxattr(path))
                for path in sorted([root, *root.rglob("*")]) for status in [path.stat()]]

    file, directory = writer.path / "directory" / "file", writer.path / "directory"
    for change in [
        directory.mkdir, lambda: file.write_bytes(b"old"), lambda: overwrite_file(file, b"new"),
        lambda: os.truncate(file, 5000), lambda: file.chmod(0o600),
        lambda: os.setxattr(file, "user.name", b"value"), lambda: os.utime(file, (1, 2)),
        lambda: os.link(file, writer.path / "link"), file.unlink,
        lambda: (writer.path / "link").rename(file),
        lambda: directory.rename(writer.path / "moved"),
        lambda: (writer.path / "moved" / "file").unlink(), (writer.path / "moved").rmdir,
    ]:
        change()
        assert describe_tree(leased_reader.path) == describe_tree(writer.path)


def test_kernel_has_the_size_of_a_file_that_was_opened_under_the_lease(writer, leased_reader):
    for index in range(scale_count(50)):
        (writer.path / str(index)).write_bytes(b"old")
        (leased_reader.path / str(index)).stat()
        with open(leased_reader.path / str(index), "rb") as file:
            overwrite_file(writer.path / str(index), b"oldnew")
            assert send_file(file, offset=3) == b"new"


@pytest.mark.parametrize("options", [(), ("--lease-reads",)], ids="".join)
@pytest.mark.parametrize("mount_options", [(), ("--async",)], ids="".join)
def test_pages_are_never_older_than_a_read_on_another_mount(cluster, writer, reader, options):
    def write_next_version():
        versions.append(len(versions))
        os.pwrite(output.fileno(), versions[-1].to_bytes(8), 0)

    versions = [0]
    (writer.path / "file").write_bytes(bytes(8))
    with open(writer.path / "file", "r+b", buffering=0) as output:
        os.fsync(output.fileno())
        with (
            mount_volume(cluster, "files", "--read-only", *options) as other_reader,
            open(reader.path / "file", "rb", buffering=0) as file,
            open(other_reader.path / "file", "rb", buffering=0) as other_file,
            map_file(other_file) as mapping,
            repeat_in_background(write_next_version, 0.001 * EMULATION_FACTOR),
        ):
            for _ in range(scale_count(500)):
                for read_other in (lambda: send_file(other_file), lambda: read_mapping(mapping),
                                   lambda: os.pread(other_file.fileno(), 8, 0)):
                    assert os.pread(file.fileno(), 8, 0) <= read_other()


@pytest.mark.long_fault
def test_paused_reader_delays_one_write_and_never_answers_without_it(writer, reader, leased_reader):
    start_time = time.monotonic()  # The reader's answer to the next write renews its lease.
    (writer.path / "file").write_bytes(b"old")
    assert (leased_reader.path / "file").read_bytes() == b"old"
    with ThreadPoolExecutor(1) as executor:
        with pause_processes([leased_reader.process]):
            future = executor.submit(overwrite_file, writer.path / "file", b"new")
            time.sleep(0.3)
            is_shown = future.done() or (reader.path / "file").read_bytes() != b"old"
            assert not is_shown or time.monotonic() > start_time + LEASE_SECONDS
            future.result(timeout=LEASE_SECONDS + NO_WAIT_SECONDS)
            assert time.monotonic() > start_time + LEASE_SECONDS
            with assert_duration_below(NO_WAIT_SECONDS, "a second write"):
                overwrite_file(writer.path / "file", b"newer")
            future = executor.submit((leased_reader.path / "file").read_bytes)
        assert future.result() == b"newer"


def test_only_a_killed_reader_delays_the_writer(cluster, writer, leased_reader):
    script = ("cat", cluster.make_path("input") / "file")
    (writer.path / "file").write_bytes(b"old")
    result = cluster.run("run", "--volume", f"files:{script[1].parent}:ro,lease", "--", *script)
    assert result.stdout == b"old"
    with assert_duration_below(NO_WAIT_SECONDS, "a write after the job"):
        overwrite_file(writer.path / "file", b"one")
    kill_processes(leased_reader.get_processes())
    with assert_duration_below(LEASE_SECONDS + NO_WAIT_SECONDS, "three writes"):
        for contents in (b"one", b"two", b"new"):
            overwrite_file(writer.path / "file", contents)
    series = f'ramvol_node_expired_read_leases_total{{node="{cluster.get_leader("files")}"}}'
    Monitor(cluster).wait_for_metric(series, 1)
    assert writer.stop() == 0


@requires_root
def test_mount_without_root_reads_under_its_lease(cluster, writer):
    def read_file():
        return run_python_as_owner(
            reader, "import sys; print(open(sys.argv[1] + '/directory/file').read(), end='')")

    path = writer.path / "directory" / "file"
    path.parent.mkdir()
    path.write_bytes(b"old")
    with (
        mount_privately(cluster, NOBODY, "--read-only", "--lease-reads") as reader,
        ThreadPoolExecutor(1) as executor,
    ):
        assert read_file() == b"old"
        start_time = time.monotonic()  # The reader's answer to the next write renews its lease.
        (writer.path / "other").touch()
        with pause_processes([reader.process]):
            future = executor.submit(overwrite_file, path, b"new")
            time.sleep(0.3)
            assert not future.done() or time.monotonic() > start_time + LEASE_SECONDS
        future.result()
        assert read_file() == b"new"
        path.parent.rename(writer.path / "moved")
        path.parent.mkdir()
        path.write_bytes(b"replaced")
        assert read_file() == b"replaced"


def test_leased_reader_is_current_through_a_rolling_upgrade(cluster, writer, leased_reader):
    def write_and_read_version():
        contents = b"%8d" % next(versions)
        overwrite_file(writer.path / "file", contents)
        assert (leased_reader.path / "file").read_bytes() == contents

    versions = itertools.count()
    (writer.path / "file").write_bytes(b"old")
    daemons = list(map(cluster.get_daemon, cluster.get_replica_nodes("files")))
    with repeat_in_background(write_and_read_version, 0):
        cluster.run("cluster", "upgrade", "--daemon", RAMVOLD)
    assert not any(daemon.is_running() for daemon in daemons)
    series = f'ramvol_node_read_lease_notices_total{{node="{cluster.get_leader("files")}"}}'
    monitor = Monitor(cluster)
    with repeat_in_background(write_and_read_version, 0):
        wait_until(lambda: monitor.get_metrics().get(series, 0) > 0, "the lease was in use again")


def test_lease_needs_a_reader(cluster):
    directory = cluster.make_path("input")
    result = cluster.run("run", "--volume", f"files:{directory}:lease", "--", "true", check=False)
    assert "needs ro" in assert_error(result, "invalid_argument")


@requires_native_speed
def test_export_answers_repeated_reads_without_a_daemon(cluster):
    cluster.create_volume("block", kind="block")
    daemons = list(map(cluster.get_daemon, cluster.get_replica_nodes("block")))
    with export_volume(cluster, "block", "--read-only", "--lease-reads") as export:
        handle = nbd.NBD()
        handle.connect_unix(str(export.path))
        for value in (b"a", b"b"):
            cluster.write_volume("block", value * 4096)
            assert [handle.pread(4096, 0) for _ in range(4)] == [value * 4096] * 4
        with ThreadPoolExecutor(1) as executor, pause_processes(daemons):
            assert executor.submit(handle.pread, 4096, 0).result(1) == b"b" * 4096
        handle.shutdown()
