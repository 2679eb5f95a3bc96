"""A token holder that exceeds the limits is refused, while the volume's writer carries on."""

import contextlib
import os
import re
from pathlib import Path

import pytest

from harness import raw_client
from harness.front_ends import has_thread_sanitizer
from harness.waiting import repeat_in_background

MIB = 1 << 20


class Leader:
    """The node that leads the volume v."""

    def __init__(self, cluster):
        cluster.create_volume("v", kind="block")
        self.cluster = cluster
        self.volume = cluster.get_volume_info("v")
        self.node = cluster.get_node(self.volume["leader"])
        self.token = cluster.create_token("v", "--read-only")

    def open_session(self):
        return raw_client.open_session(self.node, self.token)

    def encode_read(self, *lengths, volume=None):
        volume = volume or self.volume
        (replica,) = [entry for entry in volume["replicas"] if entry["node"] == self.node["name"]]
        return raw_client.encode_read(volume["volume_id"], replica["replica_id"], lengths)

    def get_peak_memory_bytes(self):
        status = Path(f"/proc/{self.node['daemon_pid']}/status").read_text()
        # ThreadSanitizer adds four bytes of shadow memory to each byte.
        shadow_factor = 5 if has_thread_sanitizer() else 1
        return int(re.search(r"VmHWM:\s+(\d+)", status)[1]) * 1024 // shadow_factor

    def check_write_and_read(self):
        data = os.urandom(4096)
        self.cluster.write_volume("v", data)
        assert self.cluster.read_volume("v", len(data)) == data


@pytest.fixture
def leader(start_cluster, monkeypatch):
    # AddressSanitizer keeps 256 MiB of freed memory by default, which would count as the daemon's.
    monkeypatch.setenv("ASAN_OPTIONS", "quarantine_size_mb=16", prepend=":")
    leader = Leader(start_cluster(3, "256MiB"))
    with repeat_in_background(leader.check_write_and_read, 0.05):
        yield leader
    leader.check_write_and_read()
    assert leader.cluster.get_volume_info("v")["raft_term"] == leader.volume["raft_term"]
    assert [node["generation"] for node in leader.cluster.list_nodes()] == [1, 1, 1]


def assert_closed_while_sending(connection, data, max_bytes):
    with connection, pytest.raises(ConnectionError):
        for _ in range(max_bytes // len(data) + 1):
            connection.sendall(data)


def test_request_past_a_limit_or_for_another_volume_is_refused(leader):
    leader.cluster.create_volume("other", kind="block")
    other_volume = leader.cluster.get_volume_info("other")
    with leader.open_session() as connection:
        for request, expected_verdict in [
            (leader.encode_read(2 * MIB + 1), raw_client.INVALID_VERDICT),
            (leader.encode_read(*[1] * 257), raw_client.INVALID_VERDICT),
            (leader.encode_read(1, 2**64 - 1), raw_client.INVALID_VERDICT),
            (leader.encode_read(1, volume=other_volume), raw_client.DENIED_VERDICT),
            (leader.encode_read(2 * MIB), raw_client.OK_VERDICT),
            (leader.encode_read(*[1] * 256), raw_client.OK_VERDICT),
        ]:
            assert raw_client.request_verdict(connection, request) == expected_verdict


def test_oversized_or_malformed_frame_closes_its_connection(leader):
    for frame in [
        raw_client.FRAME_HEADER.pack(0, raw_client.REQUEST_FRAME, MIB + 1, 0),
        raw_client.FRAME_HEADER.pack(0, raw_client.REQUEST_FRAME, 0, 2 * MIB + 1),
        leader.encode_read(1)[:-1] + b"\xff",
    ]:
        with leader.open_session() as connection, pytest.raises(ConnectionError):
            raw_client.request_verdict(connection, frame)


def test_endless_input_closes_its_connection(leader):
    for first_bytes in [b"GET ", b"rmvl", b"\x16\x03\x01\x3f\xff", b"\0"]:
        for connection in [raw_client.connect_to_node(leader.node), leader.open_session()]:
            assert_closed_while_sending(connection, first_bytes + os.urandom(65536), 16 * MIB)


def test_client_that_never_reads_is_closed(leader):
    initial_bytes = leader.get_peak_memory_bytes()

    assert_closed_while_sending(leader.open_session(), leader.encode_read(MIB) * 1024, 256 * MIB)

    assert leader.get_peak_memory_bytes() - initial_bytes < 192 * MIB


def test_many_clients_that_never_read_take_bounded_memory(leader):
    initial_bytes = leader.get_peak_memory_bytes()
    requests = leader.encode_read(2 * MIB) * 8  # For 3.1 GiB of responses in all.
    with contextlib.ExitStack() as exit_stack:
        observer = exit_stack.enter_context(leader.open_session())
        for _ in range(200):
            connection = exit_stack.enter_context(leader.open_session())
            connection.sendall(requests)
            raw_client.wait_for_payload(connection)
            # The node sends each further response only once the client claims to have the last.
            for response_count in range(1, 8):
                with contextlib.suppress(ConnectionError):
                    raw_client.grant_credit(connection, response_count * 2 * MIB)
                raw_client.request_verdict(observer, leader.encode_read(1))

    assert 512 * MIB < leader.get_peak_memory_bytes() - initial_bytes < 1536 * MIB
