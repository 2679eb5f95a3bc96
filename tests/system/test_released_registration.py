"""The registration of a reader's open files, beside programs of the previous release."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.front_ends import mount_volume
from harness.programs import RAMVOLD
from harness.releases import get_daemon_path, requires_releases, run_released_cluster
from harness.waiting import wait_until
from test_file_page_cache import cache_file
from test_file_registration import LEASE_SECONDS, overwrite_file

pytestmark = requires_releases


@pytest.fixture
def old_cluster(cluster_directory_factory, release):
    with run_released_cluster(cluster_directory_factory(), 3, "256MiB", release) as cluster:
        with mount_volume(cluster, cluster.create_volume("files")) as writer:
            (writer.path / "file").write_bytes(b"old")
            (writer.path / "other").touch()
        yield cluster


@pytest.mark.parametrize("old_mount", ["none", "writer", "reader"])
def test_mapping_follows_writes_across_an_upgrade(old_cluster, old_mount):
    cluster = old_cluster.use_current_program()
    clients = {"writer": cluster, "reader": cluster, old_mount: old_cluster}
    with (
        mount_volume(clients["writer"], "files") as writer,
        mount_volume(clients["reader"], "files", "--read-only") as reader,
        cache_file(reader.path / "file") as (read_mapped_data, *_),
    ):
        daemons = (RAMVOLD, get_daemon_path(old_cluster), RAMVOLD)
        upgrades = [("--daemon", daemon) for daemon in daemons]
        for options in (None, *upgrades, ("--finalize",)):
            if options:
                cluster.run("cluster", "upgrade", *options)
            (reader.path / "other").read_bytes()  # Registers all open files with the new leader.
            for index in range(50):
                contents = b"%03d" % index
                overwrite_file(writer.path / "file", contents)
                assert read_mapped_data() == contents


def test_leased_reader_follows_an_old_writer_after_the_finalization(old_cluster):
    cluster = old_cluster.use_current_program()
    with mount_volume(old_cluster, "files") as writer:
        cluster.run("cluster", "upgrade", "--daemon", RAMVOLD)
        cluster.run("cluster", "upgrade", "--finalize")
        with mount_volume(cluster, "files", "--read-only", "--lease-reads") as reader:
            for index in range(200):
                overwrite_file(writer.path / "file", b"%03d" % index)
                assert (reader.path / "file").read_bytes() == b"%03d" % index


def test_reader_drops_its_pages_beside_an_old_leader_without_a_majority(old_cluster):
    cluster = old_cluster.use_current_program()
    followers = set(cluster.get_replica_nodes("files")) - {cluster.get_leader("files")}
    with (
        mount_volume(cluster, "files", "--read-only") as reader,
        cache_file(reader.path / "file") as (read_mapped_data, *_),
        ThreadPoolExecutor(1) as executor,
    ):
        with cluster.pause_daemons(*followers):
            time.sleep(LEASE_SECONDS)
            future = executor.submit(read_mapped_data)
            time.sleep(0.3)
            assert not future.done()
        assert future.result() == b"old"


def test_ttls_survive_an_upgrade_and_a_rollback(old_cluster):
    cluster = old_cluster.use_current_program()
    with mount_volume(old_cluster, old_cluster.create_volume("idle", "--ttl", "1h")) as writer:
        (writer.path / "file").write_bytes(b"idle")
    with (
        mount_volume(cluster, "files", "--read-only") as reader,
        cache_file(reader.path / "file"),
    ):
        cluster.run("volume", "update", "files", "--ttl", "1s")
        for daemon in [RAMVOLD, get_daemon_path(old_cluster)] * 2:
            cluster.run("cluster", "upgrade", "--daemon", daemon)
            time.sleep(3)  # In all, longer than a read attachment and the ttl.
            assert (reader.path / "file").read_bytes() == b"old"

    wait_until(lambda: len(cluster.run_json("volume", "list")) == 1, "the ttl of 1 s had ended")
    assert cluster.get_volume_info("idle")["ttl_seconds"] == 3600
    with mount_volume(old_cluster, "idle", "--read-only") as reader:
        assert (reader.path / "file").read_bytes() == b"idle"
