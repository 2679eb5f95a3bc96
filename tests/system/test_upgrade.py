"""Rolling upgrades under load, and the rollback of a binary that cannot start."""

import itertools
import re
import shutil
import struct

import pytest

from harness.history import run_checked_load
from harness.programs import RAMVOLD, REPOSITORY_DIRECTORY
from harness.stored_data import MIB, StoredData, assert_replicas_agree
from harness.waiting import repeat_in_background, wait_until

VOLUME_KINDS = ["block", "files"]


def get_raft_terms(cluster, volume_names):
    terms = {name: cluster.get_volume_info(name)["raft_term"] for name in volume_names}
    return {**terms, "root group": cluster.run_json("status")["root"]["raft_term"]}


def test_upgrade_during_churn_and_rebuild_changes_no_term(start_cluster, is_full_size):
    cluster = start_cluster(*((34, "1GiB") if is_full_size else (7, "512MiB")))
    lost_node = "node-6"
    stored_data = StoredData(cluster, 16 * MIB)
    stored_data.add_volumes(100 if is_full_size else 4)
    stored_data.add_volume("rebuilt", "--near", lost_node)
    volumes = [cluster.create_volume(kind, "--near", lost_node, kind=kind) for kind in VOLUME_KINDS]
    all_volumes = volumes + stored_data.volume_names
    new_daemon = shutil.copy(RAMVOLD, cluster.make_path("ramvold"))
    churn_numbers = itertools.count()

    def create_and_delete_volume():
        name = cluster.create_volume(f"churn-{next(churn_numbers)}", kind="block", size="1MiB")
        cluster.write_volume(name, name.encode())
        assert cluster.read_volume(name, len(name)) == name.encode()
        cluster.run("volume", "delete", name)

    with run_checked_load(cluster, volumes):
        # The elections that this causes precede the upgrade. The rebuild runs during it.
        cluster.kill_anchors(lost_node)
        wait_until(
            lambda: [node["name"] for node in cluster.list_nodes() if node["state"] != "up"]
            == [lost_node],
            f"only {lost_node} was suspected",
        )
        for name in all_volumes:
            wait_until(lambda: cluster.get_leader(name) != lost_node, f"{name} had failed over")
        initial_terms = get_raft_terms(cluster, all_volumes)
        survivors = {node["name"]: node for node in cluster.list_nodes()}
        del survivors[lost_node]

        with repeat_in_background(create_and_delete_volume, interval=0.02):
            upgrade, log_path = cluster.spawn(
                "cluster", "upgrade", "--daemon", new_daemon, "--rate", 2
            )
            wait_until(
                lambda: cluster.run_json("status")["upgrade"]["state"] == "running",
                "the upgrade had started",
            )
            assert cluster.get_volume_info("rebuilt")["state"] == "degraded"
            cluster.start_node(lost_node)
            assert upgrade.wait(timeout=200) == 0, log_path.read_text()
        cluster.wait_until_settled()

        assert get_raft_terms(cluster, all_volumes) == initial_terms
        for name in volumes:
            assert cluster.get_volume_info(name)["writer_term"] == 1

    for name, initial_node in survivors.items():
        node = cluster.get_node(name)
        assert node["generation"] == initial_node["generation"] + 1
        assert node["incarnation"] == initial_node["incarnation"]
        assert cluster.get_daemon(name).exe() == str(new_daemon)
    assert sorted(volume["name"] for volume in cluster.run_json("volume", "list")) == sorted(
        all_volumes
    )
    assert_replicas_agree(cluster, volumes)
    stored_data.assert_intact()


def write_broken_daemon(path):
    shutil.copy("/bin/false", path)


def write_daemon_with_unknown_layout(path):
    """Copy the daemon with another segment magic number, so no existing layout is known to it."""
    header = (REPOSITORY_DIRECTORY / "src/segment/layout.h").read_text()
    magic = int(re.search(r"kSegmentMagic = (0x[0-9a-f']+)", header)[1].replace("'", ""), 16)
    binary = RAMVOLD.read_bytes()
    assert struct.pack("Q", magic) in binary
    path.write_bytes(binary.replace(struct.pack("Q", magic), struct.pack("Q", magic + 1)))
    path.chmod(0o755)


@pytest.mark.parametrize("write_daemon", [write_broken_daemon, write_daemon_with_unknown_layout])
def test_daemon_that_cannot_start_is_rolled_back(cluster, write_daemon):
    stored_data = StoredData(cluster, 4 * MIB)
    stored_data.add_volumes(5)
    volumes = [cluster.create_volume(kind, kind=kind) for kind in VOLUME_KINDS]
    daemon_path = cluster.make_path("ramvold")
    write_daemon(daemon_path)
    initial_nodes = cluster.list_nodes()

    with run_checked_load(cluster, volumes):
        result = cluster.run("cluster", "upgrade", "--daemon", daemon_path, check=False)
        assert result.returncode != 0
        assert b"node-" in result.stderr
        cluster.wait_until_settled()

    final_nodes = cluster.list_nodes()
    assert [node["incarnation"] for node in final_nodes] == [
        node["incarnation"] for node in initial_nodes
    ]
    restarted_names = [
        initial["name"]
        for initial, final in zip(initial_nodes, final_nodes)
        if initial["generation"] != final["generation"]
    ]
    assert len(restarted_names) == 1  # The first failure stops the upgrade.
    if write_daemon is write_daemon_with_unknown_layout:
        assert "layout_version" in (cluster.directory / f"{restarted_names[0]}.log").read_text()
    for name in cluster.anchors:
        assert cluster.get_daemon(name).exe() == str(RAMVOLD)
    stored_data.assert_intact()
