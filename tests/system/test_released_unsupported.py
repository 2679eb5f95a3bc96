"""The programs of releases before 0.4.0 are refused, and the data that they stored still opens."""

import contextlib
import errno
import os
import time

import pytest

from harness.cluster import Cluster
from harness.files import describe_tree
from harness.front_ends import StartError, mount_volume
from harness.processes import pause_processes
from harness.programs import RAMVOL, RAMVOLD, assert_error
from harness.releases import (
    combine_programs, get_daemon_path, get_released_program, requires_releases,
    run_released_cluster, run_unfinalized_cluster, use_released_program
)
from harness.stored_data import MIB, StoredData, assert_replicas_agree
from harness.volume_loss import lose_volume
from harness.waiting import wait_until
from test_file_page_cache import cache_file
from test_file_registration import overwrite_file
from test_released_upgrade import (
    SOURCE_TREE, assert_stored_tree, finalize_upgrade, get_terms, upgrade_daemons
)

VERSIONS = ["0.1.0", "0.2.0", "0.3.0"]
FINALIZATION_STEP = "upgrade it to 0.4.0 and run `ramvol cluster upgrade --finalize`"

pytestmark = requires_releases


@pytest.fixture
def old_cluster(cluster_directory_factory, version, tmp_path):
    directory = cluster_directory_factory()
    with (run_unfinalized_cluster(directory, 7, tmp_path) if version == "unfinalized"
          else run_released_cluster(directory, 7, "512MiB", version)) as cluster:
        yield cluster


@pytest.fixture
def unfinalized_cluster(cluster_directory_factory, tmp_path):
    """Has the commands of 0.3.0, and a volume with two files."""
    with run_unfinalized_cluster(cluster_directory_factory(), 3, tmp_path) as cluster:
        with mount_volume(cluster, cluster.create_volume("files", size="8MiB")) as writer:
            (writer.path / "file").write_bytes(b"old")
            (writer.path / "large").write_bytes(b"l" * 5 * MIB)
        yield cluster


def wait_for_log_text(cluster, node_name, text):
    log_path = cluster.directory / f"{node_name}.log"
    wait_until(lambda: text in log_path.read_text(), "the node said why")


@pytest.mark.parametrize("version", VERSIONS)
def test_stored_data_and_tokens_work_after_each_step_of_the_upgrade(old_cluster, version, tmp_path):
    """The anchors are never replaced. The last replica of a lost volume keeps its level."""
    cluster = old_cluster.use_current_program()
    old_cluster.write_volume(old_cluster.create_volume("lost", kind="block"), b"salvaged")
    lose_volume(old_cluster, "lost")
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
    if version != "0.1.0":
        old_cluster.run("volume", "clone", "sealed", "clone")
        old_cluster.run(*use_cache, *copy_tree)

    for release in ("0.4.0",) if version == "0.3.0" else ("0.3.0", "0.4.0"):
        intermediate = use_released_program(cluster, release)
        upgrade_daemons(intermediate, get_daemon_path(intermediate))
    intermediate.run("cluster", "upgrade", "--finalize")
    initial_terms = get_terms(intermediate)
    upgrade_daemons(cluster, RAMVOLD)

    assert get_terms(cluster) == initial_terms
    cluster.run("volume", "salvage", "lost", "copy")
    assert cluster.read_volume("copy", 8) == b"salvaged"
    cluster.run("volume", "delete", "lost")
    if version == "0.1.0":
        cluster.run("volume", "clone", "sealed", "clone")
        cluster.run(*use_cache, *copy_tree)
    cluster.run("volume", "delete", "sealed")
    finalize_upgrade(cluster)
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
    cluster.run("tenant", "create", "red", "--quota", "1GiB")
    assert cluster.use_tenant("red").run_json("volume", "list") == []
    tenants = {tenant["name"]: tenant for tenant in cluster.run_json("tenant", "list")}
    assert tenants["default"]["volume_count"] == len(cluster.run_json("volume", "list"))


@pytest.mark.parametrize("version", [*VERSIONS, "unfinalized"])
def test_old_cluster_is_refused_and_its_upgrade_rolled_back(old_cluster, version):
    cluster = old_cluster.use_current_program()
    old_cluster.write_volume(old_cluster.create_volume("disk", kind="block"), b"saved")
    old_daemon = old_cluster.get_daemon("node-0").exe()

    for client in (cluster, old_cluster):
        result = client.run("cluster", "upgrade", "--daemon", RAMVOLD, check=False)
        assert FINALIZATION_STEP in assert_error(result, "invalid_argument")

    old_cluster.wait_until_settled()
    assert {old_cluster.get_daemon(name).exe() for name in old_cluster.anchors} == {old_daemon}
    assert old_cluster.read_volume("disk", 5) == b"saved"

    cluster.launch_anchor("node-7")
    wait_for_log_text(cluster, "node-7", FINALIZATION_STEP)
    assert len(old_cluster.list_nodes()) == 7
    if version == "unfinalized":
        use_released_program(cluster, "0.4.0").run("cluster", "upgrade", "--finalize")
        wait_until(lambda: len(cluster.list_nodes()) == 8, "the new node had joined")


@pytest.mark.parametrize("version", VERSIONS)
def test_old_client_and_node_are_refused(start_cluster, version):
    cluster = start_cluster(3, "256MiB")
    cluster.write_volume(cluster.create_volume("disk", kind="block"), b"saved")
    old_client = use_released_program(cluster, version)

    for command in ("volume create other --size 1MiB", "volume delete disk", "read disk", "status"):
        result = old_client.run(*command.split(), check=False)
        assert "to 0.4.0 or later" in assert_error(result, "invalid_argument")
    if version != "0.3.0":
        issuer = use_released_program(cluster, "0.4.0")
        old_job = use_released_program(issuer.use_token("disk", "--legacy"), version)
        result = old_job.run("write", "disk", input=b"other", check=False)
        assert "to 0.4.0 or later" in assert_error(result, "busy")
    assert cluster.read_volume("disk", 5) == b"saved"

    old_client.launch_anchor("node-3")
    wait_for_log_text(cluster, "node-3", "of 0.4.0 or later")
    assert len(cluster.list_nodes()) == 3


def test_no_cluster_is_created_with_an_old_program(cluster_directory_factory, tmp_path_factory):
    old_program = get_released_program("0.3.0", "ramvol")
    for program, daemon, message in (
        (old_program, RAMVOLD, "needs a cluster with feature_level=3"),
        (RAMVOL, old_program.with_name("ramvold"), "of 0.4.0 or later"),
    ):
        program = combine_programs(tmp_path_factory.mktemp("programs"), program, daemon)
        cluster = Cluster(cluster_directory_factory(), program)
        try:
            result = cluster.run("cluster", "up", "--dir", cluster.directory, "--segment-size",
                                 "128MiB", check=False)
        finally:
            cluster.stop()
        assert message in assert_error(result, "invalid_argument")


def test_reader_with_a_token_names_the_missing_finalization(unfinalized_cluster):
    job = unfinalized_cluster.use_token("files").use_current_program()
    with (
        pytest.raises(StartError, match="cluster upgrade --finalize"),
        mount_volume(job, "files", "--read-only"),
    ):
        pass


def finalize_and_upgrade(cluster):
    """The upgrade follows at once, before most nodes have heard of the finalization."""
    use_released_program(cluster, "0.4.0").run("cluster", "upgrade", "--finalize")
    upgrade_daemons(cluster.use_current_program(), RAMVOLD)


def assert_open_file_is_kept(writer, reader):
    with open(reader.path / "large", "rb") as large_file:
        (writer.path / "large").unlink()
        with pytest.raises(OSError):
            (writer.path / "next").write_bytes(b"n" * 5 * MIB)
        assert large_file.read() == b"l" * 5 * MIB


def test_mounts_of_0_4_0_continue_although_they_have_missed_the_finalization(unfinalized_cluster):
    cluster = use_released_program(unfinalized_cluster, "0.4.0")
    with (
        mount_volume(cluster, "files") as writer,
        mount_volume(cluster, "files", "--read-only") as reader,
    ):
        assert (reader.path / "file").read_bytes() == b"old"
        with pause_processes([reader.process]):
            finalize_and_upgrade(cluster)

        wait_until(lambda: os.access(reader.path / "file", os.R_OK), "the reader had resumed")
        with contextlib.ExitStack() as exit_stack:
            try:
                read_mapped_data, *_ = exit_stack.enter_context(cache_file(reader.path / "file"))
            except OSError as error:  # The refusal of the reader's older request can fail one call.
                assert error.errno == errno.EBUSY
                read_mapped_data, *_ = exit_stack.enter_context(cache_file(reader.path / "file"))
            overwrite_file(writer.path / "file", b"new")
            assert read_mapped_data() == b"new"
        assert_open_file_is_kept(writer, reader)
        (writer.path / "next").write_bytes(b"n" * 5 * MIB)


def test_running_reader_of_0_3_0_fails_instead_of_returning_old_data(unfinalized_cluster):
    cluster = use_released_program(unfinalized_cluster, "0.4.0")
    with (
        mount_volume(cluster, "files") as writer,
        mount_volume(unfinalized_cluster.use_token("files"), "files", "--read-only") as reader,
    ):
        with cache_file(reader.path / "file") as (_, send_cached_data, _):
            finalize_and_upgrade(unfinalized_cluster)

            overwrite_file(writer.path / "file", b"new")

            try:
                assert send_cached_data() == b"new"
            except OSError as error:
                assert error.errno in (errno.EIO, errno.EBUSY)
        with pytest.raises(OSError):
            (reader.path / "large").read_bytes()


def test_running_writer_of_0_3_0_frees_no_file_that_a_reader_holds(unfinalized_cluster):
    cluster = unfinalized_cluster.use_current_program()
    with mount_volume(unfinalized_cluster.use_token("files"), "files") as writer:
        finalize_and_upgrade(cluster)
        with mount_volume(cluster, "files", "--read-only") as reader:
            assert_open_file_is_kept(writer, reader)


@pytest.mark.long_fault
def test_drain_fails_if_an_anchor_that_cannot_join_replaces_its_node(start_cluster):
    cluster = start_cluster(3)
    cluster.create_volume("v")
    name = next(node["name"] for node in cluster.list_nodes() if not node["root_leader"])
    drain, _ = cluster.spawn("node", "drain", name)
    wait_until(lambda: cluster.get_node(name)["state"] == "draining", "the drain had begun")
    time.sleep(1)

    cluster.kill_anchors(name)
    program = get_released_program("0.3.0", "ramvol")
    cluster.spawn("cluster", "start-node", name, "--dir", cluster.directory, program=program)

    assert drain.wait(60) == 8
