"""How nbdkit, `ramvol read` and `ramvol write` handle unusual arguments and streams."""

import contextlib
import os
import sys
import time

import nbd
import psutil
import pytest

from harness.files import MIB, requires_root
from harness.front_ends import export_volume, export_with_nbdkit, get_nbdkit_command
from harness.processes import kill_processes
from harness.programs import RAMVOL_ANCHOR, assert_error, run_command
from harness.waiting import FAILOVER_SECONDS, assert_duration_below, wait_until
from test_nbd import PLUGIN_PATH


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(3)
    cluster.create_volume("disk", kind="block")
    return cluster


def run_nbdkit(cluster, volume_name, *options):
    command = (*get_nbdkit_command(PLUGIN_PATH), *options, PLUGIN_PATH, f"volume={volume_name}")
    return run_command(*command, env=cluster.environment, check=False, timeout=20)


def test_failed_attach_is_the_exit_code_of_nbdkit(cluster):
    client = f"LD_PRELOAD= {sys.executable} -m nbd -u $uri -c 'print(h.get_size())'"
    for options in (("--unix", "-", "--run", client), ("--unix", cluster.make_path("nbd.sock"))):
        result = run_nbdkit(cluster, "absent", *options)
        assert result.returncode != 0 and b"not_found" in result.stderr
    result = run_nbdkit(cluster, "disk", "--unix", "-", "--run", client)
    assert (result.returncode, int(result.stdout)) == (0, 64 * MIB)


@requires_root
def test_nbdkit_ends_with_its_command_after_a_failed_second_attach(cluster):
    """Only the first attach precedes the change of the user, who cannot read the secret."""
    client = f"LD_PRELOAD= {sys.executable} -m nbd -u $uri -c 'print(h.get_size())'"
    result = run_nbdkit(cluster, "disk", "--unix", "-", "--user", "nobody", "--run", client)
    assert result.returncode != 0 and b"Permission denied" in result.stderr


def test_nbdkit_in_the_background_finds_a_relative_configuration(cluster):
    socket_path, pid_path = cluster.make_path("nbd.sock"), cluster.make_path("nbdkit.pid")
    run_command(*get_nbdkit_command(PLUGIN_PATH), "--unix", socket_path, "--pidfile", pid_path,
                PLUGIN_PATH, "volume=disk", cwd=cluster.directory,
                env={**cluster.environment, "RAMVOL_CONFIG": cluster.config_path.name})
    text = wait_until(lambda: pid_path.exists() and pid_path.read_text(), "nbdkit had started")
    server = psutil.Process(int(text))
    try:
        connection = nbd.NBD()
        connection.connect_unix(str(socket_path))
        assert connection.get_size() == 64 * MIB
    finally:
        kill_processes([server])


@pytest.mark.parametrize("option", ["-r", "--readonly", "-fr", "-rt16", "--readon"])
def test_read_only_nbdkit_attaches_as_a_reader(cluster, option):
    with export_volume(cluster, "disk") as writer:
        writer.connect_nbd().pwrite(b"data", 0)
        with export_with_nbdkit(cluster, PLUGIN_PATH, "volume=disk", option) as reader:
            assert reader.connect_nbd().pread(4, 0) == b"data"


def test_nbdkit_applies_the_writes_of_a_connection_in_order(cluster):
    pages = [nbd.Buffer.from_bytearray(bytearray([index]) * 4096) for index in range(32)]
    with export_with_nbdkit(cluster, PLUGIN_PATH, "volume=disk") as export:
        connection = export.connect_nbd()
        for _ in range(200):
            for cookie in [connection.aio_pwrite(page, 0) for page in pages]:
                while not connection.aio_command_completed(cookie):
                    connection.poll(-1)
            assert connection.pread(1, 0)[0] == len(pages) - 1


def test_flush_through_nbdkit_fails_after_a_write_with_a_revoked_token(cluster):
    client, token_id = cluster.issue_token("--tenant", "default")
    with export_with_nbdkit(client, PLUGIN_PATH, "--threads=1", "volume=disk") as export:
        connection = export.connect_nbd()
        connection.pwrite(b"first", 0)
        cluster.run("token", "revoke", token_id)

        with pytest.raises(nbd.Error):
            connection.pread(5, 0)
        with pytest.raises(nbd.Error):
            connection.pwrite(b"later", 0)
        with pytest.raises(nbd.Error):
            connection.flush()
    assert cluster.read_volume("disk", 5) == b"first"


@pytest.mark.long_fault
@pytest.mark.parametrize("is_read_only", [True, False])
def test_queued_reads_through_nbdkit_fail_within_the_bound(cluster, is_read_only):
    parameters = ("volume=disk", f"read-only={is_read_only}")
    with export_with_nbdkit(cluster, PLUGIN_PATH, *parameters) as export:
        connection = export.connect_nbd()
        with cluster.pause_daemons(*cluster.get_replica_nodes("disk")[:2]):
            with assert_duration_below(FAILOVER_SECONDS, "the reads"):
                cookies = [connection.aio_pread(nbd.Buffer(4096), 0) for _ in range(64)]
                while connection.aio_in_flight() > 0:
                    connection.poll(-1)
        for cookie in cookies:
            with pytest.raises(nbd.Error):
                connection.aio_command_completed(cookie)

        def read_page():
            with contextlib.suppress(nbd.Error):
                return connection.pread(4096, 0)

        if is_read_only:  # The outage may have ended a write attachment.
            wait_until(read_page, "the export read again", FAILOVER_SECONDS)


def test_read_and_write_wait_for_a_non_blocking_pipe(cluster):
    data = os.urandom(MIB)
    reader, writer = os.pipe()
    os.set_blocking(reader, False)
    process, _ = cluster.spawn("write", "disk", stdin=reader)
    os.close(reader)
    wait_until(lambda: cluster.get_volume_info("disk")["writer_term"], "the writer attached")
    time.sleep(0.2)
    with open(writer, "wb") as pipe:
        pipe.write(data)
    assert process.wait(30) == 0

    reader, writer = os.pipe()
    os.set_blocking(writer, False)
    process, _ = cluster.spawn("read", "disk", "--length", len(data), stdout=writer)
    os.close(writer)
    with open(reader, "rb") as pipe:
        output = os.read(reader, 1)
        time.sleep(0.2)
        assert output + pipe.read() == data
    assert process.wait(30) == 0


def test_misplaced_credential_is_not_printed(cluster):
    token, secret = cluster.create_token("disk"), (cluster.directory / "secret").read_text().strip()
    seeds = 'seeds = ["127.0.0.1:1"]'
    commands = [("status", "--config", token), ("status", token), ("read", token)]
    commands += [("status", "--config", secret), ("status", f"--secret={secret}"), (secret,),
                 ("cluster", "rotate-secret", "--new-secret-file", secret[:-1]),
                 ("cluster", "upgrade", "--detach", "--daemon", token),
                 ("cluster", "upgrade", "--detach", "--daemon", secret)]
    for text in (
        f'{seeds}\nsecret_file = "{token}"',
        f'{seeds}\nsecret_file = "{secret}"',
        f'{seeds}\nsecret_file = "{secret} "',
        f'{seeds}\nsecret_file = "0x{secret}"',
        f'seeds = ["{secret}"]',
        f"{secret} = 1",
        f'seeds = ["{token}"]',
        f'tls = "{token}"',
        f"{token} = 1",
    ):
        config_path = cluster.make_path("bad.toml")
        config_path.write_text(text)
        commands.append(("status", "--config", config_path))
    for command in commands:
        message = assert_error(cluster.run(*command, check=False), "invalid_argument")
        assert token[8:40] not in message and secret[8:40] not in message
    result = run_command(RAMVOL_ANCHOR, "--secret", secret, check=False)
    assert secret[8:40] not in assert_error(result, "invalid_argument")


def test_token_as_a_name_is_not_logged_and_a_digest_in_a_key_is_printed(cluster):
    name, key = "ramvol1_" + "x" * 40, "deps-" + "ab" * 32
    cluster.create_volume(name)
    logs = "".join(path.read_text() for path in cluster.directory.glob("node-*.log"))
    assert "ramvol1_<redacted>" in logs and name not in logs
    assert key in assert_error(cluster.run("cache", "export", key, check=False), "not_found")
