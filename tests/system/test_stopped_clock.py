"""A mount whose clock has not counted its pause still considers its attachment or lease valid."""

import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest

from harness.front_ends import list_runtime_libraries, mount_volume
from harness.known_issues import mark_known_issue
from harness.processes import pause_processes
from harness.programs import BUILD_DIRECTORY

STOPPED_CLOCK_LIBRARY = BUILD_DIRECTORY / "tests/libstopped_clock.so"

pytestmark = pytest.mark.long_fault


def write_durably(path, data):
    with open(path, "wb", buffering=0) as file:
        file.write(data)
        os.fsync(file)


def preload_stopped_clock(client):
    client.environment["LD_PRELOAD"] = ":".join(
        [*list_runtime_libraries(STOPPED_CLOCK_LIBRARY), str(STOPPED_CLOCK_LIBRARY)]
    )


def call_after_takeover(cluster, options, function):
    """Return the future of `function(path)` on a replaced writer, and the stored bytes."""
    cluster.create_volume("v")
    client = cluster.use_config(cluster.config_path)
    preload_stopped_clock(client)
    node_names = cluster.get_replica_nodes("v")
    with mount_volume(client, "v", *options) as writer, ThreadPoolExecutor() as executor:
        write_durably(writer.path / "file", b"old")
        with contextlib.ExitStack() as daemon_pause:
            with pause_processes([writer.process]):
                with mount_volume(cluster, "v", "--wait", "30s") as successor:
                    write_durably(successor.path / "file", b"new")
                # Otherwise the verdict of a renewal could precede the call.
                daemon_pause.enter_context(cluster.pause_daemons(*node_names))
            future = executor.submit(function, writer.path / "file")
            wait([future], timeout=1)
    with mount_volume(cluster, "v", "--read-only") as reader:
        return future, (reader.path / "file").read_bytes()


@pytest.mark.parametrize("options", [[], ["--async"]], ids="".join)
def test_write_is_refused(cluster, options):
    future, stored_bytes = call_after_takeover(
        cluster, options, lambda path: write_durably(path, b"bad")
    )
    assert isinstance(future.exception(), OSError)
    assert stored_bytes == b"new"


@pytest.mark.parametrize("options", [[], pytest.param(["--lease-reads"], marks=mark_known_issue(
    "a writer whose clock has stopped reads its old data from memory",
    failure="isinstance(future.exception()"
))], ids="".join)
def test_read_has_no_old_data(cluster, options):
    future, _ = call_after_takeover(cluster, options, Path.read_bytes)
    assert isinstance(future.exception(), OSError) or future.result() == b"new"


@mark_known_issue("a leased reader whose clock has stopped reads old data from memory",
                  failure="isinstance(future.exception()")
def test_leased_reader_has_no_old_data(start_cluster):
    cluster = start_cluster(uses_namespaces=True)
    cluster.create_volume("v")
    reader_node = min(set(cluster.hosts) - set(cluster.get_replica_nodes("v")))
    preload_stopped_clock(cluster.hosts[reader_node])
    with (
        mount_volume(cluster, "v") as writer,
        mount_volume(cluster.hosts[reader_node], "v", "--read-only", "--lease-reads") as reader,
        ThreadPoolExecutor(1) as executor,
    ):
        write_durably(writer.path / "file", b"old")
        with open(reader.path / "file", "rb", buffering=0) as file:
            time.sleep(1)  # The lease is granted in the background.
            assert os.pread(file.fileno(), 3, 0) == b"old"
            with contextlib.ExitStack() as partition:
                with pause_processes(reader.get_processes()):
                    # A paused machine receives no packets, so the leader's notice is not queued.
                    links = cluster.get_links_across([reader_node])
                    partition.enter_context(cluster.drop_packets(links))
                    write_durably(writer.path / "file", b"new")
                    time.sleep(6)  # stopped_clock.cc omits only pauses of at least 6 s.
                future = executor.submit(os.pread, file.fileno(), 3, 0)
                wait([future], timeout=1)
            assert isinstance(future.exception(), OSError) or future.result() == b"new"
