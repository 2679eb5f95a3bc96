"""Mounts of release 0.1.0 in a current cluster."""

import copy
import os
import time

import pytest

from harness.cluster import Cluster
from harness.files import requires_root
from harness.front_ends import mount_volume
from harness.known_issues import mark_known_issue
from harness.programs import RAMVOLD
from harness.releases import get_released_program, requires_releases
from harness.waiting import wait_until
from test_run_isolation import finish_job, run_job, start_job

FILE_BYTES = 8 << 20

pytestmark = requires_releases


@pytest.fixture
def released_client(cluster):
    """A view of the cluster whose commands are those of release 0.1.0."""
    client = copy.copy(cluster)
    client.program = get_released_program("0.1.0", "ramvol")
    return client


def test_used_bytes_count_the_files_of_a_released_writer(cluster, released_client):
    cluster.create_volume("v", size="10MiB")
    with mount_volume(cluster, "v") as mount:
        (mount.path / "removed").write_bytes(os.urandom(FILE_BYTES))
    with mount_volume(cluster, "v") as mount:
        (mount.path / "removed").unlink()
    wait_until(lambda: cluster.get_volume_info("v")["used_bytes"] < FILE_BYTES, "it was free")

    with mount_volume(released_client, "v") as mount:
        (mount.path / "kept").write_bytes(os.urandom(FILE_BYTES))

    wait_until(
        lambda: cluster.get_volume_info("v")["used_bytes"] >= FILE_BYTES, "it was counted", 10
    )


@pytest.mark.parametrize("read_interval, has_token", [(0.5, False), (14, False), (14, True)])
def test_released_reader_holds_a_later_ttl(cluster, released_client, read_interval, has_token):
    with mount_volume(cluster, cluster.create_volume("v")) as mount:
        (mount.path / "file").write_text("saved")
    if has_token:
        released_client = released_client.use_config(cluster.use_token("v").config_path)
    with mount_volume(released_client, "v", "--read-only") as reader:
        assert (reader.path / "file").read_text() == "saved"
        cluster.run("volume", "update", "v", "--ttl", "1s")

        end_time = time.monotonic() + 13
        while time.monotonic() < end_time:
            time.sleep(read_interval)
            assert (reader.path / "file").read_text() == "saved"


@mark_known_issue("an idle reader of 0.1.0 from before the upgrade does not hold a later ttl")
def test_reader_from_before_the_upgrade_holds_a_later_ttl(cluster_directory_factory):
    old_cluster = Cluster(cluster_directory_factory(), get_released_program("0.1.0", "ramvol"))
    try:
        old_cluster.start(3, "256MiB")
        cluster = old_cluster.use_current_program()
        with mount_volume(old_cluster, old_cluster.create_volume("v"), "--read-only"):
            cluster.run("cluster", "upgrade", "--daemon", RAMVOLD)
            cluster.run("cluster", "upgrade", "--finalize")
            cluster.run("volume", "update", "v", "--ttl", "1s")
            time.sleep(14)
            cluster.run("volume", "info", "v")
    finally:
        old_cluster.stop()


@requires_root
def test_job_fails_after_a_released_job_inside_its_directory(cluster, released_client, tmp_path):
    released_client.program = get_released_program("0.2.0", "ramvol")
    job = start_job(cluster, "outer", tmp_path)
    assert run_job(released_client, "inner", tmp_path / "inner", "sleep 0.5").returncode == 0
    assert finish_job(job) == 1


def resize_with_released_client(cluster):
    client = copy.copy(cluster)
    client.program = get_released_program("0.2.0", "ramvol")
    volume = cluster.create_volume("v", size="1MiB")
    return client.run_json("volume", "update", volume, "--size", "2MiB")


def test_released_update_resizes_and_sets_no_ttl(cluster):
    assert resize_with_released_client(cluster)["size_bytes"] == 2 << 20

    info = cluster.get_volume_info("v")
    assert (info["size_bytes"], info["ttl_seconds"]) == (2 << 20, None)


@mark_known_issue("`volume update --size` of 0.2.0 prints a ttl of 100 years")
def test_released_update_reports_no_false_ttl(cluster):
    assert resize_with_released_client(cluster)["ttl_seconds"] is None
