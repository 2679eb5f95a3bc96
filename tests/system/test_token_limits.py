"""What the holders of a read-only token can take of a node's connections and memory."""

import contextlib
import os
import resource
import select
import socket

import pytest

from harness import raw_client
from harness.waiting import wait_until

MAX_CONNECTIONS_PER_VOLUME = 2048
MAX_RINGS_PER_VOLUME = 64
MAX_INCOMPLETE_FRAMES = 219
PAYLOAD_CHUNK_FRAME = 4


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(3, "256MiB")
    cluster.create_volume("v", kind="block")
    return cluster


@pytest.fixture
def open_session(cluster):
    """A function that connects to the leader of the volume v with a read-only token."""
    node = cluster.get_node(cluster.get_leader("v"))
    token = cluster.create_token("v", "--read-only")
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (limits[1], limits[1]))
    with contextlib.ExitStack() as exit_stack:
        yield lambda: exit_stack.enter_context(raw_client.open_session(node, token))
    resource.setrlimit(resource.RLIMIT_NOFILE, limits)


def count_closed_connections(connections):
    poller = select.poll()
    for connection in connections:
        poller.register(connection, select.POLLRDHUP)
    return len(poller.poll(0))


def test_readers_at_their_limit_do_not_keep_out_the_writer(cluster, open_session):
    connections = []
    with contextlib.suppress(ConnectionError):
        while len(connections) < MAX_CONNECTIONS_PER_VOLUME + 10:
            connections.append(open_session())

    cluster.use_token("v").write_volume("v", b"data")

    assert len(connections) - count_closed_connections(connections) == MAX_CONNECTIONS_PER_VOLUME


def test_incomplete_frames_have_a_budget(cluster, open_session):
    connections = [open_session() for _ in range(300)]
    for connection in connections:
        connection.sendall(b"\0")

    wait_until(
        lambda: len(connections) - count_closed_connections(connections) <= MAX_INCOMPLETE_FRAMES,
        "the node had closed the excess",
    )
    cluster.use_token("v").write_volume("v", os.urandom(1 << 20))


def test_reader_cannot_leave_payload_chunks_in_memory(open_session):
    connection = open_session()

    connection.sendall(raw_client.encode_frame(PAYLOAD_CHUNK_FRAME, b""))

    wait_until(lambda: count_closed_connections([connection]) == 1, "the node had closed it")


def test_one_token_gets_a_limited_number_of_rings(cluster):
    node, token = cluster.get_node("node-0"), cluster.create_token("v", "--read-only")
    ring_count = 0
    with contextlib.ExitStack() as exit_stack:
        for _ in range(MAX_RINGS_PER_VOLUME + 10):
            handshake = raw_client.Handshake(node, token, raw_client.SHARED_MEMORY_TRANSPORT)
            connection = exit_stack.enter_context(handshake.connection)
            handshake.send_proof(raw_client.receive_bytes(connection, 72), raw_client.RING_PROOF)
            for descriptor in socket.recv_fds(connection, 1, 1)[1]:
                os.close(descriptor)
                ring_count += 1

    assert ring_count == MAX_RINGS_PER_VOLUME
