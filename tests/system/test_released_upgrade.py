"""The upgrade from each earlier release. `make test-upgrade` builds them and runs this."""

import contextlib
import errno
import itertools
import os
import shutil

import pytest

from harness.clients import attach_client
from harness.cluster import Cluster
from harness.files import assert_errno, describe_tree
from harness.front_ends import StartError, mount_volume
from harness.history import run_checked_load
from harness.programs import RAMVOLD, REPOSITORY_DIRECTORY, assert_error, run_command
from harness.releases import get_released_program, requires_releases
from harness.stored_data import MIB, StoredData, assert_replicas_agree
from harness.waiting import repeat_in_background, wait_until
from test_run_isolation import finish_job, run_job, start_job

RELEASED_DAEMON = get_released_program("0.1.0", "ramvold")
SOURCE_TREE = REPOSITORY_DIRECTORY / "docs"

pytestmark = requires_releases


@pytest.fixture
def old_version():
    return "0.1.0"


@pytest.fixture
def old_cluster(cluster_directory_factory, old_version):
    """Anchors, daemons and commands of an earlier release."""
    cluster = Cluster(cluster_directory_factory(), get_released_program(old_version, "ramvol"))
    try:
        cluster.start(5, "1GiB")
        yield cluster
    finally:
        cluster.stop()
    cluster.assert_no_crash()


@contextlib.contextmanager
def check_in_background(writer, reader):
    """Write a counter through `writer`, and read each value back through `reader`."""
    values = (b"%08d" % number for number in itertools.count())

    def write_and_read():
        value = next(values)
        writer.write_bytes(0, value)
        assert reader.read_bytes(0, len(value)) == value

    with repeat_in_background(write_and_read, interval=0.005):
        yield
    write_and_read()


def assert_stored_tree(cluster, name):
    with mount_volume(cluster, name, "--read-only") as reader:
        run_command("diff", "-r", SOURCE_TREE, reader.path / "tree")
        return describe_tree(reader.path, has_attributes=False)  # An old mount has none.


@contextlib.contextmanager
def run_mixed_load(old_cluster, cluster):
    """Check writes and reads of old and new clients. Yield the volumes of the recorded history."""
    loaded_names = [cluster.create_volume(kind, kind=kind) for kind in ("block", "files")]
    clients = [
        ("nbd", "block", old_cluster, cluster),
        ("mount", "files", old_cluster, cluster),
        ("mount", "files", cluster, old_cluster),
        ("nbd", "block", old_cluster, old_cluster),  # These two use old tokens.
        ("mount", "files", old_cluster, old_cluster),
    ]
    with contextlib.ExitStack() as exit_stack:
        exit_stack.enter_context(run_checked_load(cluster, loaded_names))
        for index, (interface, kind, writing_side, reading_side) in enumerate(clients):
            name = cluster.create_volume(f"mixed-{index}", kind=kind)
            if writing_side is reading_side:
                writing_side = old_cluster.use_token(name)
                reading_side = old_cluster.use_token(name, "--read-only")
            writer = exit_stack.enter_context(attach_client(writing_side, name, interface, "write"))
            writer.write_bytes(0, b"first")
            reader = exit_stack.enter_context(attach_client(reading_side, name, interface, "read"))
            exit_stack.enter_context(check_in_background(writer, reader))
        yield loaded_names


def get_terms(cluster):
    names = [volume["name"] for volume in cluster.run_json("volume", "list")]
    terms = {name: cluster.get_volume_info(name)["raft_term"] for name in names}
    return {**terms, "root group": cluster.run_json("status")["root"]["raft_term"]}


def test_upgrade_rollback_and_finalization_under_old_clients(old_cluster, tmp_path):
    cluster = old_cluster.use_current_program()
    stored_data = StoredData(old_cluster, 4 * MIB)
    stored_data.add_volumes(3)
    copy_tree = ("--", "cp", "-r", SOURCE_TREE, tmp_path / "tree")
    old_cluster.run("run", "--size", "32MiB", "--volume", f"old-tree:{tmp_path}", *copy_tree)
    old_tree = assert_stored_tree(old_cluster, "old-tree")
    seal_tree = ("run", "--seal", "--async", "--size", "32MiB", "--volume", f"new-tree:{tmp_path}")
    old_cluster.run("volume", "seal", "old-tree")
    use_cache = ("run", "--size", "32MiB", "--cache", f"main:{tmp_path}")
    clone_tree = ("volume", "clone", "old-tree", "cloned-tree")

    with run_mixed_load(old_cluster, cluster) as loaded_names:
        initial_terms = get_terms(cluster)

        for daemon in (RAMVOLD, RELEASED_DAEMON, RAMVOLD):
            for command in (seal_tree + copy_tree, use_cache + copy_tree, clone_tree):
                assert_error(cluster.run(*command, check=False), "invalid_argument")
            cluster.run("cluster", "upgrade", "--daemon", daemon, "--rate", 5)
            assert cluster.run_json("status")["feature_level"] == 1
            if daemon == RELEASED_DAEMON:
                result = cluster.run("cluster", "upgrade", "--finalize", check=False)
                assert_error(result, "invalid_argument")
        assert cluster.run_json("cluster", "upgrade", "--finalize") == {"feature_level": 2}
        assert get_terms(cluster) == initial_terms
        for command in (seal_tree + copy_tree, use_cache + copy_tree, clone_tree):
            cluster.run(*command)
        cluster.run(*use_cache, "--", "touch", tmp_path / "second-version")

        result = cluster.run("cluster", "upgrade", "--daemon", RELEASED_DAEMON, check=False)
        assert "layout_version=2" in assert_error(result, "invalid_argument")
        cluster.wait_until_settled()
        assert {cluster.get_daemon(name).exe() for name in cluster.anchors} == {str(RAMVOLD)}

    old_cluster.launch_anchor("node-5")
    old_log_path = cluster.directory / "node-5.log"
    wait_until(lambda: "feature_level=2" in old_log_path.read_text(), "the old daemon was refused")
    assert len(cluster.list_nodes()) == 5
    cluster.start_node("node-6")

    stored_data.assert_intact()
    assert_replicas_agree(cluster, [*loaded_names, "old-tree", "new-tree"])
    assert assert_stored_tree(cluster, "old-tree") == old_tree
    assert assert_stored_tree(old_cluster, "new-tree") == assert_stored_tree(cluster, "new-tree")
    cluster.run(*use_cache, "--", "diff", "-r", SOURCE_TREE, tmp_path / "tree")
    cluster.run("volume", "delete", "old-tree")
    assert assert_stored_tree(cluster, "cloned-tree") == old_tree
    for argument in (f"cloned-tree:{tmp_path}", f"cloned-tree:{tmp_path}:ro"):
        result = old_cluster.run("run", "--volume", argument, "--", "echo", "ran", check=False)
        assert "version" in assert_error(result, "invalid_argument") and result.stdout == b""


@pytest.mark.parametrize("old_version", ["0.2.0"])
def test_upgrade_and_rollback_with_clones_caches_and_tokens(old_cluster, old_version, tmp_path):
    cluster = old_cluster.use_current_program()
    stored_data = StoredData(old_cluster, 4 * MIB)
    stored_data.add_volumes(3)
    copy_tree = ("--", "cp", "-r", SOURCE_TREE, tmp_path / "tree")
    use_cache = ("run", "--size", "32MiB", "--cache", f"main:{tmp_path}")
    old_cluster.run("run", "--seal", "--size", "32MiB", "--volume", f"tree:{tmp_path}", *copy_tree)
    old_tree = assert_stored_tree(old_cluster, "tree")
    old_cluster.run("volume", "clone", "tree", "clone")
    old_cluster.run("volume", "delete", "tree")
    old_cluster.run(*use_cache, *copy_tree)
    old_job = old_cluster.use_token("clone", "--read-only")
    daemons = (RAMVOLD, get_released_program(old_version, "ramvold"), RAMVOLD)

    with run_mixed_load(old_cluster, cluster) as loaded_names:
        for index, daemon in enumerate(daemons):
            initial_terms = get_terms(cluster)
            cluster.run("cluster", "upgrade", "--daemon", daemon, "--rate", 5)
            assert {cluster.get_daemon(name).exe() for name in cluster.anchors} == {str(daemon)}
            assert get_terms(cluster).items() & initial_terms.items() >= {
                (name, term) for name, term in initial_terms.items() if "." not in name
            }  # The old versions of the cache, whose names have a dot, may have been freed.
            for job in (old_job, old_job.use_current_program()):
                assert assert_stored_tree(job, "clone") == old_tree
            for side, name in ((old_cluster, f"old-{index}"), (cluster, f"new-{index}")):
                side.run(*use_cache, "--", "touch", tmp_path / name)

    stored_data.assert_intact()
    assert_replicas_agree(cluster, [*loaded_names, "clone"])
    cluster.run(*use_cache, "--", "diff", "-r", SOURCE_TREE, tmp_path / "tree")
    assert cluster.run(*use_cache, "--", "ls", tmp_path).stdout.split() == [
        b"new-0", b"new-1", b"new-2", b"old-0", b"old-1", b"old-2", b"tree"
    ]


@pytest.mark.parametrize("old_version", ["0.2.0"])
def test_jobs_on_clones_and_caches_span_an_upgrade_and_a_rollback(old_cluster, tmp_path):
    """One node has a new anchor. Each job first reads its inherited files after the change."""
    cluster = old_cluster.use_current_program()
    cluster.start_node("node-5")
    copy_tree = f"cp -r {SOURCE_TREE} $0/tree"
    assert run_job(old_cluster, "tree", tmp_path, copy_tree, "--seal").returncode == 0
    sides = {"old": old_cluster, "new": cluster}
    for name, side in sides.items():
        side.run("volume", "clone", "tree", name, "--near", "node-5")
        assert run_job(side, name, tmp_path, copy_tree, source_option="--cache").returncode == 0
    sources = list(itertools.product(sides, ["--volume", "--cache"]))

    for index, daemon in enumerate((RAMVOLD, get_released_program("0.2.0", "ramvold"))):
        script = f"diff -r {SOURCE_TREE} $0/tree; echo {index} >> $0/log"
        jobs = [
            start_job(
                sides[name], name, tmp_path / (name + option), script=script, source_option=option
            )
            for name, option in sources
        ]
        cluster.run("cluster", "upgrade", "--daemon", daemon, "--rate", 5)
        assert [finish_job(job) for job in jobs] == [0] * len(jobs)

    for side, (name, option) in itertools.product(sides.values(), sources):
        assert run_job(side, name, tmp_path, "cat $0/log", source_option=option).stdout == b"0\n1\n"


def test_finalization_is_refused_while_one_node_is_old(old_cluster):
    cluster = old_cluster.use_current_program()
    daemon = shutil.copy(RAMVOLD, cluster.make_path("ramvold"))
    cluster.run("cluster", "upgrade", "--daemon", daemon)
    old_cluster.start_node("node-5")
    result = cluster.run("cluster", "upgrade", "--finalize", check=False)
    assert "node-5" in assert_error(result, "invalid_argument")
    cluster.run("cluster", "upgrade", "--daemon", RELEASED_DAEMON)  # No segment was marked.


def test_old_mounts_read_a_volume_until_its_first_extended_attribute(old_cluster):
    cluster = old_cluster.use_current_program()
    name = cluster.create_volume("files")
    with mount_volume(old_cluster, name, "--read-only") as old_reader:
        with mount_volume(cluster, name) as writer:
            with open(os.open(writer.path, os.O_TMPFILE | os.O_WRONLY), "wb", 0) as file:
                file.write(b"data")
                source = f"/proc/self/fd/{file.fileno()}"
                os.link(source, writer.path / "file", src_dir_fd=file.fileno())
            assert (old_reader.path / "file").read_bytes() == b"data"
            os.setxattr(writer.path / "file", "user.name", b"value")
            with assert_errno(errno.EINVAL):
                (old_reader.path / "file").read_bytes()
        wait_until(lambda: "version=2" in old_reader.log_path.read_text(), "the reader said why")
    for options in ((), ("--read-only",)):
        with pytest.raises(StartError, match="format version=2 is unknown"):
            with mount_volume(old_cluster, name, *options):
                pass
