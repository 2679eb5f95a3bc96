"""A client reaches a healthy cluster although some of the addresses that it knows are useless."""

import json
import os
import shutil
import time

import pytest

from harness.files import MIB, requires_root
from harness.front_ends import export_volume, mount_volume
from harness.programs import RAMVOL, RAMVOL_ANCHOR, assert_error, run_command
from harness.waiting import wait_until

ABSENT_SEED = "removed-node.invalid:7400"


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(3, "256MiB")


def make_resolver_prefix(directory):
    """Return a command prefix under which only the name "node" resolves, to IPv6 and IPv4."""
    (directory / "hosts").write_text("::1 node\n127.0.0.1 node\n")
    (directory / "nsswitch.conf").write_text("hosts: files\n")
    script = 'for name in hosts nsswitch.conf; do mount --bind $0/$name /etc/$name; done; exec "$@"'
    return ["unshare", "--mount", "sh", "-ec", script, str(directory)]


def use_seeds(cluster, seeds):
    config_path = cluster.make_path("seeds.toml")
    config_path.write_text(f'seeds = {json.dumps(seeds)}\nsecret_file = "secret"\n')
    return cluster.use_config(config_path)


def convert_to_name(address):
    return address.replace("127.0.0.1", "node")


def start_anchor(cluster, name, *options, secret_path=None):
    """Return its address."""
    _, log_path = cluster.spawn(
        f"--name={name}", f"--failure-domain={name}", "--segment-size=256MiB", *options,
        f"--secret-file={secret_path or cluster.directory / 'secret'}", "--allow-overcommit",
        program=RAMVOL_ANCHOR,
    )
    wait_until(lambda: "ready address=" in log_path.read_text(), f"{name} was ready")
    return log_path.read_text().split("ready address=")[1].split()[0]


@requires_root
def test_client_and_anchor_use_every_address_of_the_seeds_that_resolve(cluster, tmp_path):
    seed = convert_to_name(cluster.list_nodes()[0]["address"])
    cluster.command_prefix = make_resolver_prefix(tmp_path)
    use_seeds(cluster, [ABSENT_SEED, seed]).run("status")
    result = use_seeds(cluster, [ABSENT_SEED]).run("status", check=False)
    assert "cannot resolve" in assert_error(result, "invalid_argument")
    start_anchor(cluster, "new", "--listen=127.0.0.1:0", f"--seed={ABSENT_SEED}", f"--seed={seed}")
    wait_until(lambda: len(cluster.list_nodes()) == 4, "the anchor joined")


@requires_root
def test_init_needs_one_address_of_each_seed(cluster, tmp_path):
    addresses = [start_anchor(cluster, name, "--listen=127.0.0.1:0") for name in "abc"]
    seeds = [convert_to_name(address) for address in addresses]
    cluster.command_prefix = make_resolver_prefix(tmp_path)
    result = use_seeds(cluster, [*seeds, ABSENT_SEED]).run("cluster", "init", check=False)
    assert ABSENT_SEED in assert_error(result, "invalid_argument")
    directory = cluster.directory / "configured"
    directory.mkdir()
    shutil.copy(cluster.directory / "secret", directory)
    cluster.run("cluster", "configure", "--dir", directory, "--seed", ",".join(seeds))
    cluster.use_config(directory / "client.toml").run("cluster", "init")


def test_creations_succeed_after_the_removal_of_the_local_node(cluster, tmp_path):
    config_path = cluster.make_path("local.toml")
    config_path.write_text(cluster.config_path.read_text() + 'local_node = "removed"\n')
    client = cluster.use_config(config_path)
    client.create_volume("volume")
    mounts = (f"--volume=parent:{tmp_path}/parent", f"--cache=key:{tmp_path}/cache")
    client.run("run", "--size", "1MiB", "--seal", *mounts, "--", "true")
    client.run("volume", "clone", "parent", "clone")
    result = client.run("volume", "create", "near", "--near", "removed", check=False)
    assert_error(result, "not_found")


@pytest.mark.parametrize("command", ["write", "read"])
def test_token_works_beside_a_foreign_node_at_its_leader_hint(cluster, tmp_path, command):
    cluster.write_volume(cluster.create_volume("disk", kind="block"), b"data")
    job = cluster.use_token("disk")
    node = cluster.get_node(cluster.get_leader("disk"))
    cluster.kill_anchors(node["name"])
    secret_path = tmp_path / "secret"
    secret_path.touch(mode=0o600)
    secret_path.write_text(os.urandom(32).hex())
    start_anchor(cluster, "foreign", f"--listen={node['address']}", secret_path=secret_path)
    if command == "write":
        job.write_volume("disk", b"data")
    assert job.read_volume("disk", 4) == b"data"


@pytest.mark.long_fault
def test_idle_clients_outlive_the_replacement_of_every_node(cluster, tmp_path):
    data = os.urandom(MIB)
    job = ("run", "--size", "8MiB", "--seal", "--volume", f"parent:{tmp_path}", "--")
    cluster.run(*job, "sh", "-c", f"cat > {tmp_path}/file", input=data)
    cluster.run("volume", "clone", "parent", "clone")
    cluster.write_volume(cluster.create_volume("disk", kind="block", size="1MiB"), b"data")
    with (
        mount_volume(cluster, "clone") as mount,
        export_volume(cluster.use_token("disk"), "disk", "--read-only") as export,
    ):
        for index, old_node in enumerate(cluster.list_nodes()):
            seed = f"--seed={old_node['address']}"
            address = start_anchor(cluster, f"new-{index}", "--listen=127.0.0.1:0", seed)
            operator = use_seeds(cluster, [address])
            wait_until(lambda: len(operator.list_nodes()) == 4, "the anchor joined")
            operator.run("node", "drain", old_node["name"])
            operator.run("node", "remove", old_node["name"])
            cluster.kill_anchors(old_node["name"])
            time.sleep(6)
        assert (mount.path / "file").read_bytes() == data
        assert export.connect_nbd().pread(4, 0) == b"data"


@requires_root
@pytest.mark.parametrize("service, expected_code", [("dns", 1), ("files", 2)])
def test_only_an_unknown_name_is_a_configuration_error(tmp_path, service, expected_code):
    """systemd does not restart after exit code 2. Without a network, "dns" gives EAI_AGAIN."""
    prefix = ["unshare", "--net", *make_resolver_prefix(tmp_path)]
    (tmp_path / "nsswitch.conf").write_text(f"hosts: {service}\n")
    (tmp_path / "listen.toml").write_text(f'listen = "{ABSENT_SEED}"\n')
    (tmp_path / "seeds.toml").write_text(f'seeds = ["{ABSENT_SEED}"]\nsecret_file = "secret"\n')
    anchor = (RAMVOL_ANCHOR, "--segment-size=64MiB", "--secret-file=secret")
    for command in (
        (*anchor, f"--listen={ABSENT_SEED}"),
        (*anchor, "--config=listen.toml"),
        (*anchor, "--config=seeds.toml"),
        (RAMVOL, "monitor", "--config=seeds.toml"),
    ):
        result = run_command(*prefix, *command, check=False, cwd=tmp_path)
        assert b"cannot resolve" in result.stderr and result.returncode == expected_code


@pytest.mark.long_fault
def test_token_works_after_its_three_nodes_were_drained_and_stopped(start_cluster):
    cluster = start_cluster(8, "64MiB")
    job = cluster.use_token(cluster.create_volume("v", kind="block", size="1MiB"))
    for node_name in cluster.get_replica_nodes("v"):
        cluster.run("node", "drain", node_name)
        cluster.kill_anchors(node_name)

    job.write_volume("v", b"data")
