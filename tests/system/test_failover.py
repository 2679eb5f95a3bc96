"""Crashes of daemons and anchors, seen through the API, NBD and the mount."""

import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.clients import INTERFACES, VolumeError, attach_client, get_volume_kind
from harness.processes import kill_processes
from harness.programs import assert_error
from harness.waiting import FAILOVER_SECONDS, assert_duration_below, sleep_until

MIB = 1 << 20
SIZES = [1, 4096, 5000, 65536, MIB]


@contextlib.contextmanager
def attach_writer_and_reader(cluster, interface):
    cluster.create_volume("v", kind=get_volume_kind(interface))
    with (
        attach_client(cluster, "v", interface, "write") as writer,
        attach_client(cluster, "v", interface, "read") as reader,
    ):
        yield writer, reader


def get_leader_and_followers(cluster):
    leader = cluster.get_leader("v")
    return leader, *(name for name in cluster.get_replica_nodes("v") if name != leader)


@pytest.mark.parametrize("interface", INTERFACES)
def test_killing_all_daemons_after_acknowledgement_keeps_data_and_term(cluster, interface):
    with attach_writer_and_reader(cluster, interface) as (writer, reader):
        initial_info = cluster.get_volume_info("v")
        replica_nodes = cluster.get_replica_nodes("v")
        contents = [os.urandom(size) for size in SIZES]
        for index, data in enumerate(contents):
            daemons = [cluster.get_daemon(name) for name in replica_nodes]
            writer.write_bytes(index * MIB + 7, data)
            kill_processes(daemons)
            assert reader.read_bytes(index * MIB + 7, len(data)) == data

        time.sleep(3)  # Longer than an election timeout.
        writer.write_bytes(0, b"last")
        for index, data in enumerate(contents):
            assert reader.read_bytes(index * MIB + 7, len(data)) == data
        final_info = cluster.get_volume_info("v")
        for field in ["raft_term", "writer_term", "leader", "replicas"]:
            assert final_info[field] == initial_info[field]


@pytest.mark.parametrize("interface", INTERFACES)
def test_killing_leader_anchor_keeps_data_and_attachment(cluster, interface):
    with attach_writer_and_reader(cluster, interface) as (writer, reader):
        initial_info = cluster.get_volume_info("v")
        leader = cluster.get_leader("v")
        data = os.urandom(MIB)
        writer.write_bytes(0, data)

        kill_time = time.monotonic()
        with assert_duration_below(FAILOVER_SECONDS, "failover"):
            cluster.kill_anchors(leader)
            assert reader.read_bytes(0, MIB) == data
            writer.write_bytes(MIB, b"after failover")

        sleep_until(kill_time + 12)  # The attachment lasts this long only if it is renewed.
        writer.write_bytes(2 * MIB, b"after renewal")
        assert reader.read_bytes(MIB, 14) == b"after failover"
        assert reader.read_bytes(2 * MIB, 13) == b"after renewal"
        final_info = cluster.get_volume_info("v")
        assert final_info["writer_term"] == initial_info["writer_term"]
        assert final_info["raft_term"] > initial_info["raft_term"]
        assert final_info["leader"] != leader


def test_new_anchor_does_not_vote_for_its_predecessor(cluster):
    cluster.create_volume("v", kind="block")
    leader, current_follower, stale_follower = get_leader_and_followers(cluster)
    data = os.urandom(24 * MIB)  # More than the socket buffers of the paused follower hold.
    with contextlib.ExitStack() as exit_stack:
        with cluster.pause_daemons(stale_follower):
            cluster.write_volume("v", data)
            exit_stack.enter_context(cluster.pause_daemons(current_follower))
            cluster.kill_anchors(leader)
        cluster.start_node(leader)

        # A vote from the empty anchor would elect the follower that lacks the data.
        result = cluster.run("read", "v", "--length", len(data), check=False)
        assert_error(result, "no_quorum")
        assert result.stdout == b""
        assert cluster.get_volume_info("v")["state"] == "unavailable"

    assert cluster.read_volume("v", len(data)) == data
    cluster.wait_until_settled()
    cluster.run("volume", "verify", "v")


@pytest.mark.parametrize("survivor", ["leader", "follower"])
@pytest.mark.parametrize("interface", INTERFACES)
def test_losing_two_anchors_fails_reads_and_writes_within_10_s(cluster, interface, survivor):
    def get_error_name(operation, *arguments):
        with assert_duration_below(FAILOVER_SECONDS, operation.__name__):
            with pytest.raises(VolumeError) as error:
                operation(*arguments)
        return error.value.name

    with attach_writer_and_reader(cluster, interface) as (writer, reader):
        writer.write_bytes(0, b"data")
        assert reader.read_bytes(0, 4) == b"data"
        nodes = get_leader_and_followers(cluster)
        cluster.kill_anchors(*(nodes[1:] if survivor == "leader" else nodes[:2]))

        with ThreadPoolExecutor() as executor:
            write_error = executor.submit(get_error_name, writer.write_bytes, 0, b"more")
            read_error = executor.submit(get_error_name, reader.read_bytes, 0, 4)
        if interface == "api":
            assert write_error.result() in {"no_quorum", "unknown_outcome", "expired"}
            assert read_error.result() == "no_quorum"
        else:
            assert write_error.result() in {"EIO", "expired"}
            assert read_error.result() == "EIO"
        assert cluster.get_volume_info("v")["state"] == "unavailable"


def test_losing_two_anchors_fails_new_commands_within_10_s(cluster):
    cluster.create_volume("v", kind="block")
    cluster.write_volume("v", b"data")
    cluster.kill_anchors(*cluster.get_replica_nodes("v")[:2])
    for arguments in [["read", "v", "--length", 4], ["write", "v"]]:
        with assert_duration_below(FAILOVER_SECONDS, arguments[0]):
            result = cluster.run(*arguments, input=b"more", check=False)
        assert '"v"' in assert_error(result, "no_quorum")
        assert result.stdout == b""
