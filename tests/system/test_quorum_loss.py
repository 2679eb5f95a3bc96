"""Loss of a majority: of the root group, of one volume, and by a partition."""

import time

import pytest

from harness.clients import INTERFACES, VolumeError, attach_client, get_volume_kind
from harness.history import run_checked_load
from harness.programs import assert_error
from harness.stored_data import (
    MIB,
    StoredData,
    assert_replicas_agree,
    assert_within_capacity,
    get_total_bytes,
)
from harness.waiting import (
    FAILOVER_SECONDS,
    assert_duration_below,
    repeat_in_background,
    sleep_until,
    wait_until,
)


@pytest.fixture
def outage_seconds(is_full_size):
    """Even the short outage outlasts an attachment and the 20 s after which a node is dead."""
    return 60 if is_full_size else 25


def create_volume_where(cluster, kind, is_acceptable):
    """Create volumes until the set of one's replica nodes is acceptable, and return its name."""
    for index in range(100):
        name = cluster.create_volume(f"{kind}-{index}", kind=kind, size="4MiB")
        if is_acceptable(set(cluster.get_replica_nodes(name))):
            return name
    raise AssertionError("no placement of 100 was acceptable")


@pytest.mark.parametrize("kind", ["block", "files"])
def test_jobs_continue_while_root_majority_is_paused(start_cluster, outage_seconds, kind):
    cluster = start_cluster(9, "512MiB")
    paused_voters = set(cluster.get_root_voters()[:3])
    volume = create_volume_where(cluster, kind, paused_voters.isdisjoint)
    token = cluster.run("token", "create", volume, "--read-only").stdout.decode().strip()
    token_config_path = cluster.make_path("token.toml")
    token_config_path.write_text(f'token = "{token}"\n')

    with run_checked_load(cluster, [volume]):
        initial_info = cluster.get_volume_info(volume)
        with cluster.pause_daemons(*paused_voters):
            pause_time = time.monotonic()
            with assert_duration_below(FAILOVER_SECONDS, "volume create"):
                result = cluster.run("volume", "create", "refused", "--size", "1MiB", check=False)
            assert "root" in assert_error(result, "no_quorum", "unknown_outcome")
            cluster.kill_anchors(initial_info["leader"])
            job_view = cluster.use_config(token_config_path)
            with attach_client(job_view, volume, "api", "read") as reader:
                assert len(reader.read_bytes(0, 1)) == 1
            sleep_until(pause_time + outage_seconds)
        cluster.wait_until_settled()
        final_info = cluster.get_volume_info(volume)

    assert final_info["writer_term"] == initial_info["writer_term"]
    assert final_info["raft_term"] > initial_info["raft_term"]
    if result.stderr.startswith(b"no_quorum"):
        assert_error(cluster.run("volume", "info", "refused", check=False), "not_found")
    cluster.create_volume("accepted", size="1MiB")
    assert_replicas_agree(cluster, [volume])


@pytest.mark.parametrize("interface", INTERFACES)
def test_volume_with_two_empty_anchors_is_lost_and_returns_no_data(start_cluster, interface):
    cluster = start_cluster(7, "512MiB")
    cluster.create_volume("v", kind=get_volume_kind(interface))
    lost_nodes = cluster.get_replica_nodes("v")[:2]
    other_volume = create_volume_where(cluster, "block", lambda nodes: not nodes >= set(lost_nodes))

    with (
        run_checked_load(cluster, [other_volume]),
        attach_client(cluster, "v", interface, "write") as writer,
        attach_client(cluster, "v", interface, "read") as reader,
    ):
        writer.write_bytes(0, b"data")
        assert reader.read_bytes(0, 4) == b"data"
        assert_replicas_agree(cluster, ["v"])  # So the last replica has the data to salvage.
        cluster.kill_anchors(*lost_nodes)
        cluster.start_node(lost_nodes[0])
        with assert_duration_below(FAILOVER_SECONDS, "reporting the loss"):
            cluster.start_node(lost_nodes[1])
            cluster.wait_for_volume_state("v", "lost")

        for client, offset in [(reader, 0), (reader, MIB), (writer, 0)]:
            with assert_duration_below(FAILOVER_SECONDS, "a read"):
                with pytest.raises(VolumeError) as error:
                    client.read_bytes(offset, 4)
            expected_names = {"lost" if interface == "api" else "EIO"}
            assert error.value.name in expected_names | ({"expired"} if client is writer else set())
        with pytest.raises(VolumeError):
            writer.write_bytes(0, b"more")

    if interface != "mount":
        result = cluster.run("read", "v", "--length", 4, check=False)
        assert_error(result, "lost")
        assert result.stdout == b""
        assert_error(cluster.run("write", "v", input=b"more", check=False), "lost")
    assert cluster.get_volume_info("v")["state"] == "lost"
    assert "lost" in cluster.run("status", check=False).stdout.decode()
    assert any(" lost" in path.read_text() for path in cluster.directory.glob("node-*.log"))

    cluster.run("volume", "salvage", "v", "salvaged")
    assert cluster.get_volume_info("salvaged")["possibly_incomplete"]
    with attach_client(cluster, "salvaged", interface, "read") as reader:
        assert reader.read_bytes(0, 4) == b"data"


@pytest.mark.timeout(900)
def test_fleet_settles_after_partition_of_a_fifth(start_cluster, is_full_size, outage_seconds):
    node_count, segment_size = (35, "512MiB") if is_full_size else (10, "256MiB")
    volume_bytes = 8 * MIB
    cluster = start_cluster(node_count, segment_size, uses_namespaces=True)
    isolated_nodes = set(list(cluster.hosts)[::5])
    volumes = [
        create_volume_where(cluster, kind, lambda nodes: len(nodes & isolated_nodes) == 1)
        for kind in ["block", "files"]
    ]
    # Rebuilding all the isolated replicas would need more than the remaining capacity.
    available_bytes = 0.85 * get_total_bytes(cluster, "capacity_bytes")
    available_bytes -= get_total_bytes(cluster, "reserved_bytes")
    stored_data = StoredData(cluster, volume_bytes)
    stored_data.add_volumes(int(available_bytes / (3 * volume_bytes)))
    initial_reserved_bytes = get_total_bytes(cluster, "reserved_bytes")
    links = cluster.get_links_across(isolated_nodes)

    def check_capacity():
        assert_within_capacity(cluster)

    with run_checked_load(cluster, volumes), repeat_in_background(check_capacity, interval=0.5):
        with cluster.drop_packets(links):
            time.sleep(outage_seconds)
            dead_nodes = {node["name"] for node in cluster.list_nodes() if node["state"] == "dead"}
            assert dead_nodes == isolated_nodes
        wait_until(
            lambda: all(node["state"] == "up" for node in cluster.list_nodes()), "all nodes were up"
        )
        cluster.wait_until_settled()
        wait_until(
            lambda: get_total_bytes(cluster, "reserved_bytes") == initial_reserved_bytes,
            "the replaced replicas had been released",
        )

    stored_data.assert_intact()
    assert_replicas_agree(cluster, volumes)
