"""Mounts of release 0.1.0 in a current cluster."""

import copy
import os
import time

import pytest

from harness.front_ends import mount_volume
from harness.known_issues import mark_known_issue
from harness.releases import get_released_program, requires_releases
from harness.waiting import wait_until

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


@pytest.mark.parametrize("read_interval", [
    0.5,
    pytest.param(14, marks=mark_known_issue("an idle reader of 0.1.0 does not hold a later ttl")),
])
def test_released_reader_holds_a_later_ttl(cluster, released_client, read_interval):
    with mount_volume(cluster, cluster.create_volume("v")) as mount:
        (mount.path / "file").write_text("saved")
    with mount_volume(released_client, "v", "--read-only") as reader:
        assert (reader.path / "file").read_text() == "saved"
        cluster.run("volume", "update", "v", "--ttl", "1s")

        end_time = time.monotonic() + 13
        while time.monotonic() < end_time:
            time.sleep(read_interval)
            assert (reader.path / "file").read_text() == "saved"
