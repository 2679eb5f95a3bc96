"""The upgrade from earlier releases. `make test-upgrade` builds those and runs this."""

import contextlib
import functools
import itertools
import time

import pytest

from harness.clients import attach_client
from harness.files import describe_tree
from harness.front_ends import mount_volume
from harness.history import run_checked_load
from harness.programs import RAMVOLD, REPOSITORY_DIRECTORY, assert_error, run_command
from harness.releases import (
    FEATURE_LEVELS, MAX_FEATURE_LEVEL, get_daemon_path, requires_releases, run_released_cluster
)
from harness.stored_data import MIB, StoredData, assert_replicas_agree
from harness.waiting import repeat_in_background, wait_until
from test_run_isolation import finish_job, run_job, start_job

SOURCE_TREE = REPOSITORY_DIRECTORY / "docs"
FAILOVER_TERM_SECONDS = 10

pytestmark = requires_releases


@pytest.fixture
def old_cluster(cluster_directory_factory, release):
    with run_released_cluster(cluster_directory_factory(), 5, "1GiB", release) as cluster:
        yield cluster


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
        return describe_tree(reader.path)


@contextlib.contextmanager
def run_mixed_load(old_cluster, cluster):
    """Check writes and reads of old and new clients. Yield the volumes of the recorded history."""
    loaded_names = [cluster.create_volume(kind, kind=kind) for kind in ("block", "files")]
    clients = [
        ("nbd", "block", old_cluster, cluster),
        ("mount", "files", old_cluster, cluster),
        ("mount", "files", cluster, old_cluster),
        ("mount", "files", cluster, cluster),
        ("nbd", "block", old_cluster, old_cluster),  # These two use old tokens.
        ("mount", "files", old_cluster, old_cluster),
    ]
    with contextlib.ExitStack() as exit_stack:
        exit_stack.enter_context(run_checked_load(cluster, loaded_names))
        for index, (interface, kind, writing_side, reading_side) in enumerate(clients):
            name = cluster.create_volume(f"mixed-{index}", kind=kind)
            if writing_side is reading_side is old_cluster:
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


def upgrade_daemons(cluster, daemon):
    cluster.run("cluster", "upgrade", "--daemon", daemon, "--rate", 5)
    assert {cluster.get_daemon(name).exe() for name in cluster.anchors} == {str(daemon)}


def finalize_upgrade(cluster):
    result = cluster.run_json("cluster", "upgrade", "--finalize")
    assert result == {"feature_level": MAX_FEATURE_LEVEL}


def test_upgrade_rollback_and_finalization_under_old_clients(old_cluster, release, tmp_path):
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
    cached_names = ["tree"]

    def use_clone_and_cache():
        for job in (old_job, old_job.use_current_program()):
            assert assert_stored_tree(job, "clone") == old_tree
        for side in (old_cluster, cluster):
            cached_names.append(f"version-{len(cached_names)}")
            side.run(*use_cache, "--", "touch", tmp_path / cached_names[-1])

    with run_mixed_load(old_cluster, cluster) as loaded_names:
        # The versions of the cache, whose names have a dot, come and go.
        initial_terms = {item for item in get_terms(cluster).items() if "." not in item[0]}
        for daemon in (RAMVOLD, get_daemon_path(old_cluster), RAMVOLD):
            upgrade_daemons(cluster, daemon)
            assert cluster.run_json("status")["feature_level"] == FEATURE_LEVELS[release]
            use_clone_and_cache()
        finalize_upgrade(cluster)
        finalization_time = time.monotonic()
        use_clone_and_cache()

        old_daemon = get_daemon_path(old_cluster)
        result = cluster.run("cluster", "upgrade", "--daemon", old_daemon, check=False)
        assert f"layout_version={MAX_FEATURE_LEVEL}" in assert_error(result, "invalid_argument")
        cluster.wait_until_settled()
        assert {cluster.get_daemon(name).exe() for name in cluster.anchors} == {str(RAMVOLD)}
        # Every attachment of the load must outlive a term under the new rules.
        time.sleep(max(finalization_time + FAILOVER_TERM_SECONDS + 1 - time.monotonic(), 0))
        assert get_terms(cluster).items() >= initial_terms

    old_cluster.launch_anchor("node-5")
    old_log_path = cluster.directory / "node-5.log"
    wait_until(lambda: f"feature_level={MAX_FEATURE_LEVEL}" in old_log_path.read_text(),
               "the old daemon was refused")
    assert len(cluster.list_nodes()) == 5
    cluster.start_node("node-6")

    stored_data.assert_intact()
    assert_replicas_agree(cluster, [*loaded_names, "clone"])
    for side in (old_cluster, cluster):
        side.run(*use_cache, "--", "diff", "-r", SOURCE_TREE, tmp_path / "tree")
        assert side.run(*use_cache, "--", "ls", tmp_path).stdout.decode().split() == cached_names


def test_old_commands_work_in_a_finalized_cluster(old_cluster, tmp_path):
    cluster = old_cluster.use_current_program()
    upgrade_daemons(cluster, RAMVOLD)
    finalize_upgrade(cluster)

    with run_mixed_load(old_cluster, cluster):
        script = f"cp -r {SOURCE_TREE} $0/tree"
        assert run_job(old_cluster, "tree", tmp_path, script, "--seal").returncode == 0
        assert run_job(old_cluster, "temporary", tmp_path, script, "--rm").returncode == 0
        old_cluster.run("volume", "clone", "tree", "clone")
        old_cluster.run("volume", "update", "clone", "--size", "64MiB", "--ttl", "1h")
        old_cluster.run("volume", "verify", "tree")
        old_cluster.run("volume", "salvage", "tree", "copy")
        old_cluster.run("volume", "delete", "tree")

    assert assert_stored_tree(old_cluster, "copy") == assert_stored_tree(cluster, "clone")
    names = {volume["name"] for volume in old_cluster.run_json("volume", "list")}
    assert not names & {"tree", "temporary"}


def test_jobs_on_clones_and_caches_span_each_step_of_an_upgrade(old_cluster, tmp_path):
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

    for index, daemon in enumerate((RAMVOLD, get_daemon_path(old_cluster), RAMVOLD)):
        script = f"diff -r {SOURCE_TREE} $0/tree; echo {index} >> $0/log"
        jobs = [
            start_job(
                sides[name], name, tmp_path / (name + option), script=script, source_option=option
            )
            for name, option in sources
        ]
        upgrade_daemons(cluster, daemon)
        if index == 2:
            finalize_upgrade(cluster)
        assert [finish_job(job) for job in jobs] == [0] * len(jobs)

    for side, (name, option) in itertools.product(sides.values(), sources):
        result = run_job(side, name, tmp_path, "cat $0/log", source_option=option)
        assert result.stdout == b"0\n1\n2\n"


def test_tenant_keeps_its_tokens_outputs_and_caches_through_an_upgrade(old_cluster, tmp_path):
    """Each step has jobs of both releases, and an output whose job spans the step."""
    cluster = old_cluster.use_current_program()
    old_cluster.run("tenant", "create", "team", "--quota", "1GiB")
    old_job, _ = old_cluster.issue_token("--tenant", "team")
    revoked_job, revoked_id = old_cluster.issue_token("--tenant", "team")
    old_cluster.run("token", "revoke", revoked_id)
    jobs = [old_job, old_job.use_current_program()]
    steps = [*(functools.partial(upgrade_daemons, cluster, daemon)
               for daemon in (RAMVOLD, get_daemon_path(old_cluster), RAMVOLD)),
             functools.partial(finalize_upgrade, cluster)]
    expected_log = b""

    def read_file(job, option, source, name):
        return job.run("run", option, source, "--", "cat", tmp_path / "input" / name).stdout

    for step_index, run_step in enumerate(steps):
        spanning_jobs = [
            start_job(job, f"output-{step_index}-{index}", tmp_path / str(index),
                      script=f"echo {step_index} > $0/file", source_option="--output")
            for index, job in enumerate(jobs)
        ]
        run_step()
        assert [finish_job(job) for job in spanning_jobs] == [0, 0]
        for index, job in enumerate(jobs):
            line = f"{step_index}-{index}"
            job.run("run", "--size", "8MiB", "--cache", f"main:{tmp_path / 'cache'}",
                    "--output", f"nightly:{tmp_path / 'output'}:replace", "--", "sh", "-ec",
                    f"echo {line} >> cache/log; cp cache/log output", cwd=tmp_path)
            expected_log += f"{line}\n".encode()
            assert read_file(jobs[1 - index], "--volume", f"nightly:{tmp_path}/input:ro",
                             "log") == expected_log
        assert_error(revoked_job.run("volume", "list", check=False), "permission_denied")

    for step_index, index, job in itertools.product(range(len(steps)), range(2), jobs):
        source = f"output-{step_index}-{index}:{tmp_path}/input:ro"
        assert read_file(job, "--volume", source, "file") == b"%d\n" % step_index


def test_volumes_are_rebuilt_between_old_and_new_daemons(old_cluster):
    cluster = old_cluster.use_current_program()
    stored_data = StoredData(old_cluster, 4 * MIB)
    stored_data.add_volumes(8)

    with run_mixed_load(old_cluster, cluster) as loaded_names:
        for side, name in ((cluster, "node-0"), (cluster, "node-1"), (old_cluster, "node-2")):
            side.kill_anchors(name)
            side.start_node(name)
            cluster.wait_until_settled()

    stored_data.assert_intact()
    assert_replicas_agree(cluster, loaded_names)


def test_finalization_is_refused_while_one_node_is_old(old_cluster):
    cluster = old_cluster.use_current_program()
    result = cluster.run("cluster", "upgrade", "--finalize", check=False)
    assert "the root leader runs" in assert_error(result, "invalid_argument")
    upgrade_daemons(cluster, RAMVOLD)
    old_cluster.start_node("node-5")
    result = cluster.run("cluster", "upgrade", "--finalize", check=False)
    assert "node-5" in assert_error(result, "invalid_argument")
    upgrade_daemons(cluster, get_daemon_path(old_cluster))  # No segment was marked.
