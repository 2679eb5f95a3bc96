"""Authentication and encryption between hosts, which are network namespaces here."""

import secrets

import pytest

from harness.front_ends import list_runtime_libraries
from harness.packet_capture import capture_packets
from harness.programs import BUILD_DIRECTORY, RAMVOL, assert_error
from harness.waiting import wait_until

MARKER = b"plaintext marker"
DATA = MARKER * 4096


def use_config_text(cluster, text):
    path = cluster.make_path("client.toml")
    path.write_text(text)
    return cluster.use_config(path)


def test_data_between_hosts_is_encrypted(start_cluster):
    cluster = start_cluster(3, "256MiB", uses_namespaces=True)
    cluster.create_volume("v", kind="block")
    token = cluster.run("token", "create", "v").stdout.decode().strip()
    job = use_config_text(cluster, f'token = "{token}"')

    # The data crosses the bridge to the leader, to both followers and back to the reader.
    with capture_packets(cluster, min_bytes=4 * len(DATA)) as path:
        job.write_volume("v", DATA)
        assert cluster.read_volume("v", len(DATA)) == DATA
    assert MARKER not in path.read_bytes()


def test_plaintext_from_another_host_is_refused(start_cluster):
    cluster = start_cluster(3, "256MiB", uses_namespaces=True)
    client = use_config_text(cluster, cluster.config_path.read_text() + 'tls = "never"\n')
    with capture_packets(cluster, min_bytes=500) as path:
        message = assert_error(client.run("volume", "list", check=False), "permission_denied")
    assert "requires TLS" in message
    wait_until(lambda: b"rmvl" in path.read_bytes(), "the capture showed the plaintext handshake")


def test_wrong_secret_is_refused_over_tls(start_cluster):
    cluster = start_cluster(3, "256MiB", uses_namespaces=True)
    secret_path = cluster.make_path("secret")
    secret_path.touch(mode=0o600)
    secret_path.write_text(secrets.token_hex(32))
    seed = cluster.list_nodes()[0]["address"]
    client = use_config_text(cluster, f'seeds = ["{seed}"]\nsecret_file = "{secret_path}"')
    message = assert_error(client.run("volume", "list", check=False), "permission_denied")
    assert "check secret_file or token" in message


@pytest.mark.long_fault
def test_openssl_without_x25519_gives_an_error(start_cluster):
    cluster = start_cluster(3, "256MiB", uses_namespaces=True)
    libraries = [*list_runtime_libraries(RAMVOL), f"{BUILD_DIRECTORY}/tests/libmissing_x25519.so"]
    environment = {**cluster.environment, "LD_PRELOAD": ":".join(libraries)}

    result = cluster.run("volume", "list", check=False, env=environment)

    assert "cannot use TLS 1.3 with X25519" in assert_error(result, "no_quorum")
