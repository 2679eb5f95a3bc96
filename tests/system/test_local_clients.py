"""A client on a node's machine cannot stall its daemon, prevent a restart, or retain its memory."""

import contextlib
import os
import random
import socket
import struct

import pytest

from harness.cluster import Cluster
from harness.processes import list_children, pause_processes
from harness.raw_client import (
    RING_PROOF, SHARED_MEMORY_TRANSPORT, Handshake, connect_to_node, open_session,
)
from harness.waiting import wait_until

ANCHOR_FILE_LIMIT = 64
LINGER_SECONDS = 30
RESPONSE_TIMEOUT = 10


class Target:
    """One node, and a token of a volume on it."""

    def __init__(self, cluster):
        self.cluster = cluster
        cluster.create_volume("v", kind="block")
        self.token = cluster.create_token("v", "--read-only")
        self.node = cluster.get_node("node-0")

    def start_handshake(self):
        return Handshake(self.node, self.token, SHARED_MEMORY_TRANSPORT)

    def receive_rings(self):
        """Return a connection and the memfd of its rings, whichever message brings that."""
        handshake = self.start_handshake()
        challenge, descriptors, *_ = socket.recv_fds(handshake.connection, 72, 1)
        if not descriptors:
            handshake.send_proof(challenge, RING_PROOF)
            _, descriptors, *_ = socket.recv_fds(handshake.connection, 1, 1)
        return handshake.connection, open(descriptors[0], "r+b", buffering=0)

    def assert_daemon_responds(self):
        open_session(self.node, self.token, timeout=RESPONSE_TIMEOUT).close()


@pytest.fixture
def target(start_cluster):
    return Target(start_cluster(3, "256MiB"))


@pytest.fixture
def unprivileged_target(cluster_directory_factory):
    """Root is exempt from the limit on descriptors in flight, which is counted for each user."""
    if os.geteuid() != 0:
        pytest.skip("switching the user needs root")
    user_id = random.SystemRandom().randrange(61000, 65000)
    cluster = Cluster(cluster_directory_factory())
    os.chown(cluster.directory, user_id, user_id)
    cluster.command_prefix = [
        *("prlimit", f"--nofile={ANCHOR_FILE_LIMIT}:", "setpriv", f"--reuid={user_id}"),
        *("--inh-caps=+dac_override", "--ambient-caps=+dac_override"),  # For the programs.
    ]
    with contextlib.ExitStack() as exit_stack:
        exit_stack.callback(cluster.assert_no_crash)
        exit_stack.callback(cluster.stop)
        cluster.start(3, "256MiB")
        yield Target(cluster)


@contextlib.contextmanager
def create_lingering_socket():
    """Yield a TCP socket with unsent data, whose last close blocks until the block has ended."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        with socket.create_connection(listener.getsockname()) as sender:
            sender.setblocking(False)
            with contextlib.suppress(BlockingIOError):
                while True:
                    sender.send(bytes(65536))
            sender.setsockopt(
                socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, LINGER_SECONDS)
            )
            yield sender


def test_client_gets_no_descriptor_before_its_proof(target):
    with target.start_handshake().connection as connection:
        challenge, descriptors, *_ = socket.recv_fds(connection, 72, 1)
    assert (len(challenge), descriptors) == (72, [])


def test_client_that_closes_after_its_proof_causes_no_warning(target):
    handshake = target.start_handshake()
    challenge = handshake.connection.recv(72)
    with target.cluster.pause_daemons("node-0"), handshake.connection:
        handshake.send_proof(challenge, RING_PROOF)
    target.assert_daemon_responds()  # Its two round trips follow the handling of that proof.
    assert "no shared memory" not in (target.cluster.directory / "node-0.log").read_text()


def test_unread_rings_of_a_token_holder_do_not_prevent_restarts(unprivileged_target):
    target, cluster = unprivileged_target, unprivileged_target.cluster
    with contextlib.ExitStack() as connections:
        for _ in range(3):  # A daemon cannot count the descriptors that its predecessors sent.
            for _ in range(2 * ANCHOR_FILE_LIMIT):
                handshake = target.start_handshake()
                connection = connections.enter_context(handshake.connection)
                handshake.send_proof(connection.recv(72, socket.MSG_PEEK), RING_PROOF)
            target.assert_daemon_responds()
            cluster.kill_daemons("node-0")
            target.assert_daemon_responds()
        data = os.urandom(1 << 20)
        cluster.write_volume("v", data)  # Its connections get no rings.
        assert cluster.read_volume("v", len(data)) == data


def test_pages_of_rings_are_freed_with_their_connection_or_daemon(target):
    for end_connection in (socket.socket.close, lambda _: target.cluster.kill_daemons("node-0")):
        connection, memory = target.receive_rings()
        with connection, memory:
            os.pwrite(memory.fileno(), b"x" * (1 << 20), 4096)
            connection.send(b"\0")  # A signal, after which the daemon polls the rings.
            target.assert_daemon_responds()
            assert os.fstat(memory.fileno()).st_blocks > 0
            end_connection(connection)
            wait_until(lambda: os.fstat(memory.fileno()).st_blocks == 0, "the pages were freed", 10)


def test_lingering_socket_from_a_client_does_not_block_the_daemon(target):
    def connect_with_rings():
        connection, memory = target.receive_rings()
        memory.close()
        return connection

    daemon = target.cluster.get_daemon("node-0")
    for open_connection, prefix, flags in [
        (lambda: connect_to_node(target.node), b"", 0),
        (lambda: connect_to_node(target.node), b"", socket.MSG_OOB),
        (lambda: connect_to_node(target.node), bytes(8192), 0),  # Is closed with unread input.
        (lambda: open_session(target.node, target.token), b"", 0),
        (connect_with_rings, b"", 0),
    ]:
        with open_connection() as connection, create_lingering_socket() as lingering_socket:
            with pause_processes([daemon]):
                connection.sendall(prefix)
                rights = struct.pack("i", lingering_socket.fileno())
                connection.sendmsg([b"x"], [(socket.SOL_SOCKET, socket.SCM_RIGHTS, rights)], flags)
                connection.sendall(b"x")
                lingering_socket.close()
            target.assert_daemon_responds()
            target.assert_daemon_responds()  # The first may have preceded `connection`.
            with contextlib.suppress(ConnectionResetError):
                while connection.recv(4096):  # A flow status precedes the end of the stream.
                    pass
    assert len(list_children(daemon)) <= 4  # The auxiliary processes, and few zombies.
    assert target.cluster.get_daemon("node-0") == daemon
