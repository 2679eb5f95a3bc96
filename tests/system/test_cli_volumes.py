"""The volume and token commands: their reports, errors and exit codes."""

import os
import time

from harness.front_ends import export_volume
from harness.programs import assert_error
from harness.waiting import wait_until

MIB = 1 << 20


def list_volume_names(cluster):
    return [volume["name"] for volume in cluster.run_json("volume", "list")]


def test_create_list_info_and_delete(cluster):
    assert cluster.run_json("volume", "list") == []
    cluster.run("volume", "create", "cache", "--size", "16mib", "--near", "node-3")
    cluster.run("volume", "create", "disk", "--size", "2MB", "--kind", "block")

    info = cluster.get_volume_info("cache")
    assert (info["name"], info["kind"], info["size_bytes"]) == ("cache", "files", 16 * MIB)
    assert (info["state"], info["leader"], info["writer_term"]) == ("healthy", "node-3", 0)
    assert info["raft_term"] >= 1
    roles = sorted(replica["role"] for replica in info["replicas"])
    assert roles == ["follower", "follower", "leader"]
    assert cluster.get_volume_info("disk")["size_bytes"] == 2_000_000
    assert b"node-3" in cluster.run("volume", "info", "cache").stdout
    table = cluster.run("volume", "list").stdout.decode().splitlines()
    assert [row.split()[0] for row in table] == ["NAME", "cache", "disk"]

    cluster.run("volume", "delete", "cache")
    assert list_volume_names(cluster) == ["disk"]


def test_refused_creation_changes_nothing(cluster):
    cluster.create_volume("taken")
    for arguments, error_name in [
        (("taken",), "already_exists"),
        (("v", "--size", "0"), "invalid_argument"),
        (("v", "--size", "2PiB"), "invalid_argument"),
        (("v", "--size", "1GiB"), "no_space"),
        (("v", "--size", "1MiB", "--ttl", "1ms"), "invalid_argument"),
        (("v", "--size", "1MiB", "--ttl", "0"), "invalid_argument"),
    ]:
        assert_error(cluster.run("volume", "create", *arguments, check=False), error_name)

    assert list_volume_names(cluster) == ["taken"]


def test_missing_volume_is_not_found(cluster):
    for command in [
        "volume info absent",
        "volume delete absent",
        "volume seal absent",
        "volume verify absent",
        "volume salvage absent copy",
        "token create absent",
        "read absent",
        "write absent",
    ]:
        assert "absent" in assert_error(cluster.run(*command.split(), check=False), "not_found")


def test_malformed_names_are_refused_and_escaped(cluster):
    names = ["", "..", "a/b", "a b", "-a", "a\nb", "\x1b[2J", "{}%s%n", "é", "\udcff", "a" * 99999]
    for name in names:
        for command in ["volume create", "volume info", "volume delete", "node drain", "read"]:
            result = cluster.run(*command.split(), "--", name, check=False)
            message = assert_error(result, "invalid_argument")
            assert message.rstrip("\n").isprintable() and len(message) < 1000

    assert list_volume_names(cluster) == []


def test_volume_may_be_named_like_a_command(cluster):
    names = ["create", "list", "status", "volume"]
    for name in names:
        cluster.create_volume(name, kind="block", size=4096)
        cluster.write_volume(name, name.encode())
        assert cluster.read_volume(name, len(name)) == name.encode()

    assert list_volume_names(cluster) == names


def test_recreated_volume_is_empty(cluster):
    cluster.create_volume("v", kind="block")
    cluster.write_volume("v", b"old")
    cluster.run("volume", "delete", "v")
    cluster.create_volume("v", kind="block")

    assert cluster.read_volume("v", 3) == bytes(3)


def test_seal_waits_for_the_writer_and_refuses_later_writes(cluster):
    cluster.create_volume("v", kind="block")
    cluster.write_volume("v", b"final")
    with export_volume(cluster, "v"):
        assert_error(cluster.run("volume", "seal", "v", check=False), "busy")
        sealer, _ = cluster.spawn("volume", "seal", "v", "--wait", "60s")
    assert sealer.wait(60) == 0

    assert cluster.get_volume_info("v")["sealed"]
    assert_error(cluster.run("write", "v", input=b"later", check=False), "read_only")
    assert cluster.read_volume("v", 5) == b"final"
    cluster.run("volume", "seal", "v")


def test_verify_reports_digests_and_a_silent_replica(cluster):
    cluster.create_volume("v", kind="block")
    cluster.write_volume("v", os.urandom(MIB))

    report = cluster.run_json("volume", "verify", "v")
    assert report["consistent"]
    replicas = report["replicas"]
    assert {replica["node"] for replica in replicas} == set(cluster.get_replica_nodes("v"))
    assert [replica["page_count"] for replica in replicas] == [256] * 3
    assert len({replica["digest"] for replica in replicas}) == 1
    cluster.write_volume("v", b"change")
    changed_report = cluster.run_json("volume", "verify", "v")
    assert changed_report["replicas"][0]["digest"] != replicas[0]["digest"]

    follower = (set(cluster.get_replica_nodes("v")) - {cluster.get_leader("v")}).pop()
    cluster.kill_anchors(follower)
    result = cluster.run("volume", "verify", "v", check=False)
    assert_error(result, "unknown_outcome")
    assert b"no answer" in result.stdout


def test_ttl_deletes_a_volume_only_after_its_attachment_ends(cluster):
    cluster.create_volume("kept", kind="block")
    cluster.create_volume("temporary", "--ttl", "5s", kind="block")
    with export_volume(cluster, "temporary"):
        time.sleep(8)
        assert cluster.get_volume_info("temporary")["ttl_seconds"] == 5

    wait_until(lambda: list_volume_names(cluster) == ["kept"], "the ttl expired", interval=0.5)


def test_lost_volume_is_reported_and_salvaged(cluster):
    data = os.urandom(5 * MIB + 1)
    cluster.create_volume("v", kind="block")
    cluster.write_volume("v", data, offset=MIB)
    cluster.run("volume", "verify", "v")  # Every replica has applied the write.
    node_names = cluster.get_replica_nodes("v")[:2]
    cluster.kill_anchors(*node_names)

    assert_error(cluster.run("write", "v", input=b"x", check=False), "no_quorum")
    cluster.wait_for_volume_state("v", "unavailable")
    for node_name in node_names:
        cluster.start_node(node_name)
    cluster.wait_for_volume_state("v", "lost")
    result = cluster.run("read", "v", check=False)
    assert_error(result, "lost")
    assert result.stdout == b""
    assert b"1 volume lost (v)" in cluster.run("status").stdout

    assert_error(cluster.run("volume", "salvage", "v", "v", check=False), "already_exists")
    cluster.run("volume", "salvage", "v", "copy")
    assert cluster.get_volume_info("copy")["possibly_incomplete"]
    assert cluster.read_volume("copy", MIB + len(data)) == bytes(MIB) + data
    cluster.write_volume("copy", b"writable")
    assert cluster.get_volume_info("v")["state"] == "lost"


def test_token_grants_one_volume_and_one_mode(cluster):
    def create_token_options(*options):
        return ("--config", cluster.use_token("v", *options).config_path)

    cluster.create_volume("v", kind="block")
    cluster.create_volume("other", kind="block")
    writer_options = create_token_options()
    reader_options = create_token_options("--read-only")

    cluster.run("write", "v", *writer_options, input=b"data")
    assert cluster.run("read", "v", "--length", 4, *reader_options).stdout == b"data"
    for command, options in [
        ("write v", reader_options),
        ("volume seal v", reader_options),
        ("read other", writer_options),
        ("volume delete v", writer_options),
        ("token create v", writer_options),
        ("node list", writer_options),
    ]:
        assert_error(cluster.run(*command.split(), *options, check=False), "permission_denied")


def test_list_filters_and_delete_takes_several_names(cluster):
    def list_names(*arguments):
        return [volume["name"] for volume in cluster.run_json("volume", "list", *arguments)]

    for name in ("job-1", "job-2", "cache"):
        cluster.create_volume(name, size="1MiB")
        cluster.wait_for_volume_state(name, "healthy")
    assert list_names("job-*") == list_names("job-[12]", "--state", "Healthy") == ["job-1", "job-2"]
    assert list_names("job") == list_names("--state", "lost") == []
    assert_error(cluster.run("volume", "list", "--state", "up", check=False), "invalid_argument")

    assert_error(cluster.run("volume", "delete", "job-1", "a/b", check=False), "invalid_argument")
    assert list_names() == ["cache", "job-1", "job-2"]
    result = cluster.run("volume", "delete", "job-1", "missing", "job-2", check=False)
    assert "missing" in assert_error(result, "not_found")
    assert list_names() == ["cache"]


def test_secret_file_may_have_a_byte_order_mark(cluster):
    path = cluster.directory / "secret"
    path.write_bytes(b"\xef\xbb\xbf" + path.read_bytes().upper().replace(b"\n", b"\r\n"))
    assert cluster.run_json("volume", "list") == []
