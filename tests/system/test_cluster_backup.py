"""`ramvol cluster backup` and `cluster restore`."""

import contextlib
import fcntl
import json
import os
import random
import shutil
import subprocess
import sys
import time

import pytest

from harness import sample_tree
from harness.front_ends import mount_volume
from harness.processes import read_thread_files
from harness.programs import EXIT_CODES, assert_error
from harness.waiting import wait_until

MIB = 1 << 20
VOLUME_FIELDS = ("name", "kind", "size_bytes", "sealed", "ttl_seconds", "possibly_incomplete")
# sample_tree.py omits these.
LIST_INODES = "find . -printf '%p %y %i %C@\\n' | sort | cksum"


def run_script(cluster, option, name, script, mount_options):
    directory = cluster.make_path("directory")
    job = (option, f"{name}:{directory}:{mount_options}", "--", "sh", "-ec", f"cd $0; {script}")
    return cluster.run("run", *job, directory).stdout


def describe_cluster(cluster):
    """Return everything that a restore must bring back."""
    script = f"{sys.executable} {sample_tree.__file__} describe ."
    description = {}
    for tenant in cluster.run_json("tenant", "list"):
        client = cluster.use_tenant(tenant["name"])
        description[tenant["name"]] = tenant["quota_bytes"]
        for volume in client.run_json("volume", "list"):
            if volume["deleted"] or volume["cache_key"]:
                continue
            name = volume["name"]
            contents = (
                client.read_volume(name, volume["size_bytes"]) if volume["kind"] == "block"
                else run_script(client, "--volume", name, f"{script}; {LIST_INODES}", "ro")
            )
            fields = [volume[field] for field in VOLUME_FIELDS]
            description[tenant["name"], name] = (fields, len(volume["layers"]), hash(contents))
        for cache in client.run_json("cache", "list"):
            contents = run_script(client, "--cache", cache["key"], script, "no-save,required")
            description[tenant["name"], "key", cache["key"]] = (
                cache["ttl_seconds"], cache["size_bytes"], hash(contents)
            )
    return description


def populate_cluster(cluster):
    create_tree = f"{sys.executable} {sample_tree.__file__} create ."
    bind_socket = "import socket; socket.socket(socket.AF_UNIX).bind('socket')"
    run_script(cluster, "--volume", "files", create_tree, "size=16MiB,ttl=3h")
    run_script(cluster, "--volume", "sockets", f'python3 -c "{bind_socket}"', "size=1MiB")
    cluster.create_volume("empty", size="1MiB")
    for name in ("block", "sealed-block"):
        cluster.run("volume", "create", name, "--kind", "block", "--size", 5 * MIB + 4096)
        cluster.write_volume(name, random.Random(1).randbytes(3 * MIB), 2 * MIB + 4096)
    cluster.run("volume", "seal", "sealed-block")
    cluster.run("tenant", "create", "idle", "--quota", "1GiB")
    cluster.run("tenant", "create", "team", "--quota", "200MiB")
    team = cluster.use_tenant("team")
    for name in ("base", "deleted"):
        run_script(team, "--output", name, create_tree, "size=16MiB,ttl=2h")
        team.run("volume", "clone", name, f"clone-of-{name}")
        run_script(team, "--volume", f"clone-of-{name}", "echo more >> sparse", "size=16MiB")
    team.run("volume", "delete", "deleted")
    run_script(team, "--cache", "main", "seq 1000 | xargs touch; echo 1 > 1", "size=8MiB,ttl=1h")
    run_script(team, "--cache", "main", "echo 2 > 2", "ttl=1h")
    run_script(team, "--cache", "branch,main", "rm 1; echo 3 > 3", "ttl=5h")


def is_writing_to_pipe(process):
    return any("pipe_write" in function for function in read_thread_files(process, "wchan"))


@contextlib.contextmanager
def start_held_command(cluster, command, directory):
    """Start the command, and hold it in its first copy until the block ends.

    Its stderr is a pipe for one line, so it blocks when it reports the first copied page.
    """
    read_end, write_end = os.pipe2(os.O_DIRECT)
    fcntl.fcntl(write_end, fcntl.F_SETPIPE_SZ, 4096)
    if command == "backup":
        os.write(write_end, b"\n")
    arguments = [cluster.program, "--config", cluster.config_path, "cluster", command, directory]
    with subprocess.Popen(arguments, stdout=subprocess.DEVNULL, stderr=write_end) as process:
        os.close(write_end)
        try:
            if command == "restore":
                os.read(read_end, 4096)  # The check's first line. Its last one fills the pipe.
            wait_until(lambda: is_writing_to_pipe(process), "the command blocks")
            yield process
            process.log = b"".join(iter(lambda: os.read(read_end, 4096), b"")).decode()
        except BaseException:
            process.kill()
            raise
        finally:
            os.close(read_end)


@pytest.fixture
def backup(tmp_path):
    return tmp_path / "backup"


def test_everything_returns_although_daemons_are_killed(start_cluster, backup):
    original = start_cluster(3)
    populate_cluster(original)
    expected = describe_cluster(original)
    with start_held_command(original, "backup", backup) as process:
        original.kill_daemons("node-0", "node-1", "node-2")
    assert process.returncode == 0, process.log
    original.stop()
    assert {path.stat().st_mode & 0o077 for path in [backup, *backup.iterdir()]} == {0}

    cluster = start_cluster(3)
    with start_held_command(cluster, "restore", backup) as process:
        cluster.kill_daemons("node-0", "node-1", "node-2")
    assert process.returncode == 0, process.log
    assert describe_cluster(cluster) == expected
    cluster.run("cluster", "restore", backup)
    assert describe_cluster(cluster) == expected

    # The layers end with their last reference.
    team = cluster.use_tenant("team")
    team.run("cache", "delete", "main", "branch")
    team.run("volume", "delete", "base", "clone-of-base", "clone-of-deleted")
    wait_until(lambda: team.run_json("volume", "list") == [], "the layers are deleted", 30)


@pytest.mark.long_fault
def test_both_commands_survive_the_loss_of_a_node(start_cluster, backup):
    data = random.Random(2).randbytes(20 * MIB)
    original = start_cluster(5, "128MiB")
    original.create_volume("block", size="20MiB", kind="block")
    original.write_volume("block", data)
    with start_held_command(original, "backup", backup) as process:
        original.kill_anchors(original.get_leader("block"))
    assert process.returncode == 0, process.log
    cluster = start_cluster(5, "128MiB")
    with start_held_command(cluster, "restore", backup) as process:
        cluster.kill_anchors(cluster.get_leader("block"))
    assert process.returncode == 0, process.log
    assert cluster.read_volume("block", len(data)) == data


def create_block_backup(start_cluster, backup):
    """Return a cluster with two block volumes, and their data."""
    cluster, data = start_cluster(3), random.Random(3).randbytes(3 * MIB)
    for offset, name in enumerate(("first", "second")):
        cluster.create_volume(name, size="4MiB", kind="block")
        cluster.write_volume(name, data, offset)
    cluster.run("cluster", "backup", backup)
    return cluster, data


def test_killed_restore_leaves_no_usable_part_and_can_be_repeated(start_cluster, backup):
    cluster, data = create_block_backup(start_cluster, backup)
    cluster.run("volume", "delete", "first", "second")
    with start_held_command(cluster, "restore", backup) as process:
        process.kill()
    assert_error(cluster.run("read", "first", check=False), "busy")
    cluster.run("cluster", "restore", backup)
    assert cluster.read_volume("first", len(data)) == data
    assert cluster.read_volume("second", len(data), 1) == data


def test_restore_overwrites_nothing(start_cluster, backup):
    cluster, data = create_block_backup(start_cluster, backup)
    cluster.write_volume("first", b"later")
    cluster.run("volume", "delete", "second")
    result = cluster.run("cluster", "restore", backup, check=False)
    assert result.returncode == EXIT_CODES["already_exists"]
    assert b"volume=first of tenant=default exists with other contents" in result.stderr
    assert cluster.read_volume("first", 5) == b"later"
    assert cluster.read_volume("second", len(data), 1) == data


def test_damaged_backup_is_refused_with_its_cause(start_cluster, backup, tmp_path):
    cluster, _ = create_block_backup(start_cluster, backup)
    cluster.run("volume", "delete", "first", "second")
    first, last = sorted(path.name for path in backup.glob("*.pages"))

    def flip_bit(content):
        return content[:-200] + bytes([content[-200] ^ 1]) + content[-199:]

    for name, damage, cause in [
        ("manifest", None, "has no manifest"),
        ("manifest", lambda content: content[:-1], "is truncated"),
        ("manifest", flip_bit, "its checksum does not match"),
        ("manifest", lambda content: content.replace(b" 1 ", b" 2 ", 1), "format_version=2"),
        (last, None, "the image of volume=second, is unusable: it is missing"),
        (last, lambda content: content[:-1], "it is truncated in the page at offset="),
        (last, flip_bit, "is damaged"),
        (last, lambda content: content + b"\0", "not those that the manifest describes"),
        (first, lambda _: (backup / last).read_bytes(), "not those that the manifest describes"),
    ]:
        copy = shutil.copytree(backup, cluster.make_path("copy"))
        if damage:
            (copy / name).write_bytes(damage((copy / name).read_bytes()))
        else:
            (copy / name).unlink()
        result = cluster.run("cluster", "restore", copy, check=False)
        assert result.returncode == EXIT_CODES["invalid_argument"]
        assert cause in result.stderr.decode()
        assert cluster.run_json("volume", "list") == []


def test_volume_that_is_written_during_its_copy_is_copied_again(start_cluster, backup):
    cluster = start_cluster(3)
    cluster.create_volume("block", size="8MiB", kind="block")
    cluster.write_volume("block", b"a" * 8 * MIB)
    with start_held_command(cluster, "backup", backup) as process:
        cluster.write_volume("block", b"b" * 8 * MIB)
    assert process.returncode == 0, process.log
    cluster.run("volume", "delete", "block")
    cluster.run("cluster", "restore", backup)
    assert cluster.read_volume("block", 8 * MIB) == b"b" * 8 * MIB


def test_backup_lists_again_after_a_deletion_and_omits_running_jobs(start_cluster, backup):
    cluster = start_cluster(3)
    run_script(cluster, "--cache", "key", "head -c 3M /dev/urandom > old", "size=8MiB")
    for option in ("--cache", "--output"):
        cluster.run("mount", option, "job", cluster.directory / option, "--size=8MiB", "--detach")
    try:
        with start_held_command(cluster, "backup", backup) as process:
            cluster.run("cache", "delete", "key")
            run_script(cluster, "--cache", "key", "touch new", "size=8MiB")
    finally:
        for option in ("--cache", "--output"):
            cluster.run("unmount", cluster.directory / option)
    assert process.returncode == 0, process.log
    assert len(list(backup.glob("*.pages"))) == 1
    cluster.run("cache", "delete", "key")
    cluster.run("cluster", "restore", backup)
    assert run_script(cluster, "--cache", "key", "ls", "no-save") == b"new\n"


def test_failed_or_killed_backup_leaves_nothing_that_looks_complete(start_cluster, backup):
    cluster, _ = create_block_backup(start_cluster, backup)
    assert_error(cluster.run("cluster", "backup", backup, check=False), "already_exists")
    assert len(list(backup.iterdir())) == 3
    shutil.rmtree(backup)
    with start_held_command(cluster, "backup", backup) as process:
        assert_error(cluster.run("cluster", "backup", backup, check=False), "busy")
        process.kill()
    assert b"interrupted" in cluster.run("cluster", "restore", backup, check=False).stderr

    limited = cluster.use_config(cluster.config_path)
    limited.command_prefix = ["sh", "-c", 'trap "" XFSZ; ulimit -f 1000; exec "$@"', "sh"]
    assert b"File too large" in limited.run("cluster", "backup", backup, check=False).stderr
    assert list(backup.iterdir()) == []


def test_shared_layers_and_sealed_volumes_fit_where_they_did(start_cluster, backup):
    original = start_cluster(3, "128MiB")
    run_script(original, "--cache", "main", "head -c 30M /dev/urandom > base", "size=40MiB")
    for index in range(8):
        run_script(original, "--cache", f"branch-{index},main", f"echo {index} >> base", "required")
    # None of these volumes could be created at its full size beside this one.
    original.run("volume", "create", "filler", "--size", "50MiB")
    assert len(original.run_json("cache", "list")) == 9
    original.run("cluster", "backup", backup)
    assert sum(path.stat().st_size for path in backup.iterdir()) < 32 * MIB

    cluster = start_cluster(3, "128MiB")
    cluster.run("volume", "create", "filler", "--size", "50MiB")
    cluster.run("cluster", "restore", backup)
    assert len(cluster.run_json("cache", "list")) == 9
    for client in (original, cluster):
        client.run("volume", "delete", "filler")
    assert describe_cluster(cluster) == describe_cluster(original)


def test_smaller_cluster_gets_all_volumes_and_the_latest_caches_that_fit(start_cluster, backup):
    original = start_cluster(3, "256MiB")
    for index in range(4):
        run_script(original, "--cache", f"key-{index}", "head -c 20M /dev/zero > f", "size=24MiB")
    original.run("tenant", "create", "team", "--quota", "1GiB")
    original.use_tenant("team").create_volume("fits", size="60MiB")
    original.run("cluster", "backup", backup)

    cluster = start_cluster(3, "128MiB")
    result = cluster.run("cluster", "restore", backup)
    assert b"cache key=key-0 of tenant=default is left out" in result.stderr
    assert [cache["key"] for cache in cluster.run_json("cache", "list")] == ["key-2", "key-3"]
    assert len(cluster.run_json("volume", "list")) == 2
    assert cluster.use_tenant("team").get_volume_info("fits")["size_bytes"] == 60 * MIB

    tiny_cluster = start_cluster(3, "64MiB")
    result = tiny_cluster.run("cluster", "restore", backup, check=False)
    assert result.returncode == EXIT_CODES["no_space"] and b"volume=fits" in result.stderr
    assert tiny_cluster.run_json("tenant", "list")[-1]["quota_bytes"] == 1024 * MIB


@pytest.mark.long_fault
def test_backup_omits_a_cache_that_has_lost_all_replicas(start_cluster, backup):
    cluster = start_cluster(8, "64MiB")
    cluster.wait_until_settled()
    voters = set(cluster.get_root_voters())

    def publish_on_a_minority_of_the_voters():
        cluster.run("cache", "delete", "key", check=False)
        run_script(cluster, "--cache", "key", "touch file", "size=2MiB")
        names = cluster.get_replica_nodes(cluster.run_json("cache", "list")[0]["volume"])
        return len(voters.intersection(names)) < 3 and names

    version_nodes = wait_until(publish_on_a_minority_of_the_voters, "a version was placed", 60)
    cluster.kill_anchors(*version_nodes)
    for name in version_nodes:
        cluster.start_node(name)
    cluster.create_volume("volume", size="2MiB")
    result = cluster.run("cluster", "backup", backup, "--json")
    assert b"cache key=key" in result.stderr and b"the backup lacks that key" in result.stderr
    assert [json.loads(result.stdout)[name] for name in ("key_count", "volume_count")] == [0, 1]


def test_restore_revives_no_token_and_keeps_the_rule_of_prefixes(start_cluster, backup):
    cluster = start_cluster(3)
    cluster.run("tenant", "create", "team", "--quota", "100MiB")
    trusted, _ = cluster.issue_token("--tenant", "team")
    untrusted, _ = cluster.issue_token("--tenant", "team", "--read", "*", "--write", "deps/pr-*")
    default, token_id = cluster.issue_token("--tenant", "default")
    for client, key in ((trusted, "deps/b"), (trusted, "deps/a"), (untrusted, "deps/pr-1")):
        run_script(client, "--cache", key, f"echo {key} > origin", "size=2MiB")
    assert_error(trusted.run("cluster", "backup", backup, check=False), "permission_denied")
    cluster.run("cluster", "backup", backup)
    cluster.run("token", "revoke", token_id)
    cluster.run("cluster", "restore", backup)
    assert_error(default.run("volume", "list", check=False), "permission_denied")

    # The new cluster has the same addresses and the same secret.
    cluster.kill_anchors("node-0", "node-1", "node-2")
    for name in ("node-0", "node-1", "node-2"):
        cluster.spawn("cluster", "start-node", name, "--dir", cluster.directory)
    wait_until(lambda: cluster.run("cluster", "init", check=False).returncode == 0, "a new cluster")
    cluster.run("cluster", "restore", backup)
    new_token, _ = cluster.issue_token("--tenant", "team")
    for client in (default, trusted):
        assert_error(client.run("volume", "list", check=False), "permission_denied")
    for key, origin in (("deps/main", b"deps/a\n"), ("deps/pr-2", b"deps/pr-1\n")):
        assert run_script(new_token, "--cache", f"{key},deps/*", "cat origin", "no-save") == origin


@pytest.mark.long_fault
def test_ttl_counts_from_the_end_of_the_restore(start_cluster, backup):
    cluster = start_cluster(3)
    run_script(cluster, "--output", "short", "true", "size=2MiB,ttl=1h")
    with mount_volume(cluster, "short", "--read-only"):
        cluster.run("volume", "update", "short", "--ttl", "1s")
        cluster.run("cluster", "backup", backup)
    cluster.run("volume", "delete", "short")
    cluster.run("cluster", "restore", backup)
    time.sleep(2)
    cluster.run("volume", "info", "short")
    wait_until(lambda: cluster.run_json("volume", "list") == [], "the ttl has ended", 60)
