"""What a job can reach: with a token, as another user, and in memory that was used before."""

import os
import re
import shutil
import stat

import pytest

from harness.files import PROVIDE_FUSE
from harness.front_ends import export_volume
from harness.programs import RAMVOL, RAMVOL_ANCHOR, RAMVOLD, assert_error, run_command
from harness.waiting import wait_until

MIB = 1 << 20
JOB_USER_ID = 65534
SWITCH_USER = ("setpriv", f"--reuid={JOB_USER_ID}", f"--regid={JOB_USER_ID}", "--clear-groups")
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="switching the user needs root")


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(3, "256MiB")


def get_daemon_states(cluster):
    return [(node["generation"], node["daemon_path"]) for node in cluster.list_nodes()]


@needs_root
def test_other_user_runs_a_job_with_a_token_and_reaches_nothing_else(
    cluster, cluster_directory_factory
):
    home = cluster_directory_factory()
    shutil.copy(RAMVOL, home)
    cluster.directory.chmod(0o755)
    for name in ("v", "other"):
        cluster.create_volume(name)
    for file_name, options in [("writer.toml", ()), ("reader.toml", ("--read-only",))]:
        shutil.copy(cluster.use_token("v", *options).config_path, home / file_name)
    run_command("chown", "-R", JOB_USER_ID, home)

    def run_job(config_name, volume_argument, script):
        options = ("--config", config_name, "--volume", volume_argument)
        command = ("./ramvol", "run", *options, "--", "sh", "-ec", script)
        return run_command(*PROVIDE_FUSE, *SWITCH_USER, *command, cwd=home, check=False)

    written = run_job("writer.toml", "v:out", "mkdir out/d; id -u > out/d/id")
    assert written.returncode == 0, written.stderr
    assert run_job("reader.toml", "v:in:ro", "cat in/d/id").stdout == b"65534\n"
    assert b"Read-only" in run_job("reader.toml", "v:in:ro", "touch in/new").stderr
    assert_error(run_job("reader.toml", "v:out", "true"), "permission_denied")
    assert_error(run_job("writer.toml", "other:in:ro", "true"), "permission_denied")
    assert_error(run_job("writer.toml", "new:out", "true"), "permission_denied")
    assert_error(run_job(cluster.config_path, "v:out", "true"), "permission_denied")

    node = cluster.list_nodes()[0]
    for script in [
        f"cat {cluster.directory}/secret",
        f"kill -USR1 {node['anchor_pid']}",
        f"ls /proc/{node['anchor_pid']}/fd/",
        f"cat /proc/{node['daemon_pid']}/mem",
    ]:
        assert re.search(b"denied|not permitted", run_job("writer.toml", "v:out", script).stderr)
    assert [generation for generation, _ in get_daemon_states(cluster)] == [1, 1, 1]


def test_token_administers_nothing(cluster):
    cluster.create_volume("v", kind="block")
    job = cluster.use_token("v")
    daemon_states = get_daemon_states(cluster)
    for command in [
        *("status", "monitor --listen 127.0.0.1:0", "token create v --read-only"),
        *("volume list", "volume info v", "volume create new", "volume delete v"),
        *("volume seal v", "volume verify v", "volume salvage v new"),
        *("node list", "node drain node-0", "node remove node-0"),
        *(f"cluster upgrade --daemon {RAMVOLD}", "cluster upgrade --cancel"),
        *("cluster init", "cluster recover-root"),
    ]:
        assert_error(job.run(*command.split(), check=False), "permission_denied")
    assert get_daemon_states(cluster) == daemon_states
    assert [volume["name"] for volume in cluster.run_json("volume", "list")] == ["v"]
    job.write_volume("v", b"not sealed")


def test_token_works_without_the_root_group(start_cluster):
    cluster = start_cluster(6, "256MiB")
    root_voters = set(cluster.get_root_voters())
    cluster.create_volume("v", kind="block")
    job = cluster.use_token("v")
    other_voters = root_voters - set(cluster.get_replica_nodes("v"))
    cluster.kill_anchors(*[*other_voters, *(root_voters - other_voters)][:3])

    job.write_volume("v", b"data")

    assert job.read_volume("v", 4) == b"data"


def test_node_with_another_secret_does_not_join(cluster):
    secret_path = cluster.make_path("secret")
    secret_path.touch(mode=0o600)
    secret_path.write_text("ab" * 32)
    _, log_path = cluster.spawn(
        *("--name", "foreign-node", "--listen", "127.0.0.1:0", "--segment-size", "64MiB"),
        *("--secret-file", secret_path, "--seed", cluster.list_nodes()[0]["address"]),
        "--allow-overcommit", program=RAMVOL_ANCHOR,
    )
    wait_until(lambda: "check secret_file" in log_path.read_text(), "the refusal was logged")
    assert len(cluster.list_nodes()) == 3


def test_binary_that_every_user_may_write_is_refused(cluster):
    daemon_path = cluster.make_path("ramvold")
    shutil.copy(RAMVOLD, daemon_path)
    daemon_path.chmod(0o777)

    result = cluster.run("cluster", "upgrade", "--daemon", daemon_path, check=False)

    assert "writable by every user" in assert_error(result, "invalid_argument")
    assert all(path != str(daemon_path) for _, path in get_daemon_states(cluster))


def test_credentials_are_in_no_output_argument_or_public_file(cluster):
    cluster.create_volume("v")
    secret = (cluster.directory / "secret").read_text().strip()
    token = cluster.create_token("v")
    texts = []
    for content in [
        *(f'token = "{token}', f"token = {token}", f'token = "{token[:-2]}"', token, secret),
        *(f'tokn = "{token}"', f'token = ["{token}"]', f'token = "{secret}"'),
    ]:
        config_path = cluster.make_path("broken.toml")
        config_path.touch(mode=0o600)
        config_path.write_text(content)
        result = cluster.run("status", "--config", config_path, check=False)
        is_valid_toml = content.startswith('token = "') and content.endswith('"')
        expected_error = "permission_denied" if is_valid_toml else "invalid_argument"
        texts.append(assert_error(result, expected_error))
    script = "cat /proc/$PPID/cmdline /proc/$PPID/environ; env"
    for view in (cluster, cluster.use_token("v")):
        volume_argument = f"v:{cluster.make_path('mount')}"
        texts.append(view.run("run", "--volume", volume_argument, "--", "sh", "-c", script).stdout)
    cluster.kill_daemons("node-0")
    for command in ("status", "node list", "volume info v"):
        texts.append(cluster.run_json(*command.split()))
    for name, anchor in cluster.anchors.items():
        for process in (anchor, cluster.get_daemon(name)):
            texts += [process.cmdline(), process.environ()]
    public_paths = [
        path
        for path in cluster.directory.iterdir()
        if path.is_file() and (path.suffix == ".log" or path.stat().st_mode & stat.S_IROTH)
    ]
    texts += [path.read_bytes() for path in public_paths]

    assert cluster.directory / "node-0.log" in public_paths
    for credential in (secret, token):
        assert [text for text in texts if credential[16:36] in str(text)] == []


def test_new_volume_shows_no_byte_of_a_deleted_one(start_cluster):
    # Each volume takes most of a segment, so its pages must be those of its predecessor.
    cluster = start_cluster(3, "64MiB")
    size_bytes, page_bytes = 36 * MIB, 4096
    cluster.create_volume("old", kind="block", size=size_bytes)
    cluster.write_volume("old", b"\xff" * size_bytes)
    cluster.run("volume", "delete", "old")
    cluster.create_volume("new", kind="block", size=size_bytes)
    assert cluster.read_volume("new", size_bytes) == bytes(size_bytes)

    page = bytes(100) + b"x" + bytes(page_bytes - 101)
    with export_volume(cluster, "new") as export:
        connection = export.connect_nbd()
        for offset in range(0, size_bytes, page_bytes):
            connection.aio_pwrite(b"x", offset + 100)
            while connection.aio_in_flight() > (64 if offset + page_bytes < size_bytes else 0):
                connection.poll(-1)
        connection.shutdown()
    assert cluster.read_volume("new", size_bytes) == page * (size_bytes // page_bytes)
    cluster.run("volume", "verify", "new")
