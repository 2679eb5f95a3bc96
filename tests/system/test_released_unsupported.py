"""The programs of releases before 0.3.0 are refused, and the data that they stored still opens."""

import os
import time

import pytest

from harness.files import describe_tree
from harness.front_ends import mount_volume
from harness.programs import RAMVOLD, assert_error
from harness.releases import (
    OLDEST_SUPPORTED_RELEASE, get_daemon_path, get_released_program, requires_releases,
    run_released_cluster, use_released_program
)
from harness.stored_data import MIB, StoredData, assert_replicas_agree
from harness.waiting import wait_until
from test_released_upgrade import SOURCE_TREE, assert_stored_tree, finalize_upgrade, get_terms

pytestmark = [requires_releases, pytest.mark.parametrize("version", ["0.1.0", "0.2.0"])]


@pytest.fixture
def old_cluster(cluster_directory_factory, version):
    with run_released_cluster(cluster_directory_factory(), 4, "1GiB", version) as cluster:
        yield cluster


def test_stored_data_and_tokens_work_after_an_upgrade_through_0_3_0(old_cluster, version, tmp_path):
    """A cluster of 0.1.0 rises from feature level 1 to the highest in one step."""
    cluster = old_cluster.use_current_program()
    stored_data = StoredData(old_cluster, 4 * MIB)
    stored_data.add_volumes(3)
    copy_tree = ("--", "cp", "-r", SOURCE_TREE, tmp_path / "tree")
    use_cache = ("run", "--size", "32MiB", "--cache", f"main:{tmp_path}")
    for name in ("sealed", "unsealed"):
        old_cluster.run("run", "--size", "32MiB", "--volume", f"{name}:{tmp_path}", *copy_tree)
    old_cluster.run("volume", "seal", "sealed")
    with mount_volume(old_cluster, "sealed", "--read-only") as reader:
        old_tree = describe_tree(reader.path, has_attributes=False)  # Release 0.1.0 has none.
    job = old_cluster.use_token("unsealed").use_current_program()
    if version == "0.2.0":
        old_cluster.run("volume", "clone", "sealed", "clone")
        old_cluster.run(*use_cache, *copy_tree)

    intermediate = use_released_program(cluster, OLDEST_SUPPORTED_RELEASE)
    intermediate.run("cluster", "upgrade", "--daemon", get_daemon_path(intermediate))
    initial_terms = get_terms(cluster)
    cluster.run("cluster", "upgrade", "--daemon", RAMVOLD, "--rate", 5)
    assert cluster.run_json("status")["feature_level"] == (1 if version == "0.1.0" else 2)
    finalize_upgrade(cluster)

    assert get_terms(cluster) == initial_terms
    if version == "0.1.0":
        cluster.run("volume", "clone", "sealed", "clone")
        cluster.run(*use_cache, *copy_tree)
    cluster.run("volume", "delete", "sealed")
    cluster.kill_anchors("node-0")
    cluster.start_node("node-0")
    cluster.wait_until_settled()
    stored_data.cluster = cluster
    stored_data.assert_intact()
    with mount_volume(cluster, "clone", "--read-only") as reader:
        assert describe_tree(reader.path, has_attributes=False) == old_tree
    cluster.run(*use_cache, "--", "diff", "-r", SOURCE_TREE, tmp_path / "tree")
    with mount_volume(job, "unsealed") as writer:
        (writer.path / "new").write_bytes(os.urandom(MIB))
    assert_stored_tree(job, "unsealed")
    assert_replicas_agree(cluster, ["clone", "unsealed"])


def test_direct_upgrade_is_rolled_back(old_cluster, version):
    old_cluster.write_volume(old_cluster.create_volume("disk", kind="block"), b"saved")

    result = old_cluster.run("cluster", "upgrade", "--daemon", RAMVOLD, check=False)

    assert "upgrade the cluster to 0.3.0 first" in assert_error(result, "invalid_argument")
    old_cluster.wait_until_settled()
    old_daemon = str(get_released_program(version, "ramvold"))
    assert {old_cluster.get_daemon(name).exe() for name in old_cluster.anchors} == {old_daemon}
    assert old_cluster.read_volume("disk", 5) == b"saved"


def test_old_cluster_is_refused_by_a_client_and_by_a_node(old_cluster):
    cluster = old_cluster.use_current_program()
    result = cluster.run("volume", "create", "disk", "--size", "1MiB", check=False)
    assert "first upgrade them to 0.3.0" in assert_error(result, "invalid_argument")
    assert old_cluster.run_json("volume", "list") == []

    cluster.launch_anchor("node-4")
    log_path = cluster.directory / "node-4.log"
    wait_until(lambda: "first upgrade them to 0.3.0" in log_path.read_text(), "the node said why")
    assert len(old_cluster.list_nodes()) == 4


def test_old_client_and_node_are_refused(start_cluster, version):
    cluster = start_cluster(3, "256MiB")
    cluster.write_volume(cluster.create_volume("disk", kind="block"), b"saved")
    old_client = use_released_program(cluster, version)

    for command in ("volume create other --size 1MiB", "volume delete disk", "read disk"):
        result = old_client.run(*command.split(), check=False)
        assert "to 0.3.0 or later" in assert_error(result, "invalid_argument")
    issuer = use_released_program(cluster, OLDEST_SUPPORTED_RELEASE)
    old_job = use_released_program(issuer.use_token("disk"), version)
    result = old_job.run("write", "disk", input=b"other", check=False)
    assert "to 0.3.0 or later" in assert_error(result, "busy")
    assert cluster.read_volume("disk", 5) == b"saved"

    old_client.launch_anchor("node-3")
    log_path = cluster.directory / "node-3.log"
    wait_until(lambda: "of 0.3.0 or later" in log_path.read_text(), "the node said why")
    assert len(cluster.list_nodes()) == 3


@pytest.mark.long_fault
def test_drain_fails_if_an_anchor_that_cannot_join_replaces_its_node(start_cluster, version):
    cluster = start_cluster(3)
    cluster.create_volume("v")
    name = next(node["name"] for node in cluster.list_nodes() if not node["root_leader"])
    drain, _ = cluster.spawn("node", "drain", name)
    wait_until(lambda: cluster.get_node(name)["state"] == "draining", "the drain had begun")
    time.sleep(1)

    cluster.kill_anchors(name)
    program = get_released_program(version, "ramvol")
    cluster.spawn("cluster", "start-node", name, "--dir", cluster.directory, program=program)

    assert drain.wait(60) == 8
