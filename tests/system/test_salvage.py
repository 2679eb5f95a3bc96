"""`volume salvage` keeps its source, and leaves a complete copy or none."""

import json
import os
import signal

import pytest

from harness.front_ends import mount_volume
from harness.programs import assert_error
from harness.segments import PAGE_SIZE, map_segment
from harness.volume_loss import has_volume, lose_volume, stall_salvage
from harness.waiting import wait_until

MIB = 1 << 20
DATA = os.urandom(MIB)
SUPERBLOCK_MAGIC = b"ramvolfs"


@pytest.mark.long_fault
def test_failed_salvage_keeps_a_later_volume_with_the_name_of_its_copy(start_cluster):
    cluster = start_cluster(7)
    with stall_salvage(cluster, DATA) as salvage:
        cluster.run("volume", "delete", "copy")
        cluster.write_volume(cluster.create_volume("copy", kind="block"), b"acknowledged")
        assert salvage.poll() is None
        assert salvage.wait(30) != 0
    assert cluster.read_volume("copy", 12) == b"acknowledged"


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
def test_signal_deletes_the_partial_copy(start_cluster, signal_number):
    cluster = start_cluster(7)
    with stall_salvage(cluster, DATA) as salvage:
        salvage.send_signal(signal_number)
        assert salvage.wait(30) == -signal_number
        assert not has_volume(cluster, "copy")
    cluster.run("volume", "salvage", "source", "copy")
    assert cluster.read_volume("copy", MIB) == DATA
    assert cluster.get_volume_info("copy")["ttl_seconds"] is None


@pytest.mark.long_fault
def test_partial_copy_of_a_killed_salvage_is_never_readable(start_cluster):
    cluster = start_cluster(7)
    with stall_salvage(cluster, DATA) as salvage:
        assert "partial copy" in assert_error(cluster.run("read", "copy", check=False), "busy")
        for ttl in ("0s", "1h"):
            assert_error(cluster.run("volume", "update", "copy", "--ttl", ttl, check=False), "busy")
        salvage.kill()

    def is_deleted():
        for command in (("read", "copy"), ("write", "copy"), ("volume", "seal", "copy")):
            assert_error(cluster.run(*command, check=False), "busy", "not_found")
        return not has_volume(cluster, "copy")

    wait_until(is_deleted, "the partial copy was deleted", timeout=40, interval=0.5)


def test_failed_salvage_leaves_its_source_without_a_ttl(start_cluster):
    cluster = start_cluster(7)
    cluster.write_volume(cluster.create_volume("source", "--ttl", "1h", kind="block"), DATA)
    cluster.create_volume("healthy", "--ttl", "1h", kind="block")
    cluster.run("volume", "salvage", "healthy", "taken")
    assert cluster.get_volume_info("healthy")["ttl_seconds"] == 3600
    cluster.run("volume", "delete", "healthy")
    lose_volume(cluster, "source")

    result = cluster.run("volume", "salvage", "source", "taken", check=False)

    assert "no longer has a ttl" in assert_error(result, "already_exists")
    assert cluster.get_volume_info("source")["ttl_seconds"] is None


def lose_and_corrupt_source(cluster, pattern, byte_offset=0):
    """Flip a bit at byte_offset from each match of pattern in the last replica and any learner."""
    lose_volume(cluster, "source")
    with cluster.pause_daemons(*cluster.anchors):
        for anchor in cluster.anchors.values():
            with map_segment(anchor) as segment:
                offset = -1
                while (offset := segment.find(pattern, offset + 1)) >= 0:
                    segment[offset + byte_offset] ^= 1


def test_salvage_reports_a_corrupt_page_and_copies_the_others(start_cluster):
    cluster = start_cluster(7, "64MiB")
    cluster.write_volume(cluster.create_volume("source", kind="block", size="1MiB"), DATA)
    lose_and_corrupt_source(cluster, DATA[PAGE_SIZE:2 * PAGE_SIZE])

    result = cluster.run("volume", "salvage", "source", "copy", "--json")

    assert f"corrupt page at stream_id=0 offset={PAGE_SIZE};" in result.stderr.decode()
    assert json.loads(result.stdout)["zeroed_pages"] == [
        {"volume": "source", "stream_id": 0, "offset": PAGE_SIZE}
    ]
    expected_data = DATA[:PAGE_SIZE] + bytes(PAGE_SIZE) + DATA[2 * PAGE_SIZE:]
    assert cluster.read_volume("copy", MIB) == expected_data


@pytest.fixture
def cluster_with_file(start_cluster):
    cluster = start_cluster(7, "64MiB")
    with mount_volume(cluster, cluster.create_volume("source", size="2MiB")) as mount:
        (mount.path / "salvaged-file").write_text("saved")
    return cluster


@pytest.mark.parametrize("pattern", [SUPERBLOCK_MAGIC, b"salvaged-file"])
def test_salvage_fails_if_the_metadata_is_corrupt(cluster_with_file, pattern):
    lose_and_corrupt_source(cluster_with_file, pattern)

    result = cluster_with_file.run("volume", "salvage", "source", "copy", check=False)

    assert "corrupt page in its metadata" in assert_error(result, "lost")
    assert not has_volume(cluster_with_file, "copy")


def test_salvage_keeps_an_intact_superblock_in_a_corrupt_page(cluster_with_file):
    lose_and_corrupt_source(cluster_with_file, SUPERBLOCK_MAGIC, byte_offset=100)

    result = cluster_with_file.run("volume", "salvage", "source", "copy")

    with mount_volume(cluster_with_file, "copy") as mount:
        assert (mount.path / "salvaged-file").read_text() == "saved"
    assert b"zeros" not in result.stderr


@pytest.mark.long_fault
@pytest.mark.parametrize("has_checkpoint", [False, True])
def test_corrupt_journal_of_a_layer_fails_only_a_clone_that_needs_it(start_cluster, has_checkpoint):
    cluster = start_cluster(7, "64MiB")
    with mount_volume(cluster, cluster.create_volume("source", size="8MiB")) as mount:
        (mount.path / "inherited").write_text("saved")
        (mount.path / "removed-file").touch()
        (mount.path / "removed-file").unlink()
    cluster.run("volume", "seal", "source")
    cluster.run("volume", "clone", "source", "clone")
    with mount_volume(cluster, "clone") as mount:
        for _ in range(30000 if has_checkpoint else 1):
            os.utime(mount.path / "inherited")
    cluster.run("volume", "verify", "clone")  # Its replicas may be lost too.
    lose_and_corrupt_source(cluster, b"removed-file")

    result = cluster.run("volume", "salvage", "clone", "copy", check=has_checkpoint)

    if has_checkpoint:
        with mount_volume(cluster, "copy") as mount:
            assert (mount.path / "inherited").read_text() == "saved"
    else:
        assert "corrupt page in its metadata" in assert_error(result, "lost")
        assert not has_volume(cluster, "copy")


@pytest.mark.long_fault
def test_salvage_reports_a_loss_once_every_node_is_removed(start_cluster):
    cluster = start_cluster(9, "64MiB")
    root_voters = set(cluster.get_root_voters())
    near_node = min(cluster.anchors.keys() - root_voters)
    cluster.run("volume", "create", "v", "--size", "1MiB", "--near", near_node)
    names = cluster.get_replica_nodes("v")
    cluster.kill_anchors(*names)
    for name in names:
        wait_until(
            lambda: cluster.run("node", "remove", name, check=False).returncode == 0,
            f"{name} was removed",
        )

    assert_error(cluster.run("volume", "salvage", "v", "copy", check=False), "lost")
