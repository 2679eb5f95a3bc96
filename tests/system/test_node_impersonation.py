"""A holder of a token cannot pose as a node to another holder."""

import contextlib
import hmac
import os
import socket
import struct
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.raw_client import (
    FRAME_HEADER, HELLO_FRAME, READ_REQUEST, REQUEST_FRAME, compute_crc32c, decode_token,
    receive_bytes,
)

RESPONSE_FRAME, IS_LEADER_FLAG = 21, 1
REQUEST = struct.Struct("<24s48xIBxH")  # The tag, replica id, type and extent count.


def send_frame(connection, frame_type, body, payload=b""):
    content = FRAME_HEADER.pack(0, frame_type, len(body), len(payload))[4:] + body
    connection.sendall(struct.pack("<I", compute_crc32c(content)) + content + payload)


def serve_as_leader(connection, token):
    """Answer every read with the byte "x", knowing only `token`."""
    key, ticket = decode_token(token)
    hello, nonce = receive_bytes(connection, 64), os.urandom(32)
    assert receive_bytes(connection, len(ticket)) == ticket
    proof = hmac.digest(key, b"acceptor\0" + hello + nonce, "sha256")
    connection.sendall(b"rmvl" + bytes(4) + nonce + proof)
    receive_bytes(connection, 32)
    connection.sendall(b"\0")  # No rings.
    while True:
        _, frame_type, *lengths = FRAME_HEADER.unpack(receive_bytes(connection, FRAME_HEADER.size))
        body = receive_bytes(connection, sum(lengths))
        if frame_type == HELLO_FRAME:
            send_frame(connection, HELLO_FRAME, body[:8] + body[24:40] + bytes(16))
        elif frame_type == REQUEST_FRAME:
            tag, replica_id, request_type, extent_count = REQUEST.unpack_from(body)
            response = tag + struct.pack("<Q40xIxB10x", 1, replica_id, IS_LEADER_FLAG)
            data = b"xxxx" if request_type == READ_REQUEST and extent_count > 0 else b""
            checksum = struct.pack("<I", compute_crc32c(data)) if data else b""
            send_frame(connection, RESPONSE_FRAME, response + checksum, data)


def test_reader_gets_no_data_from_another_holder_of_its_token(start_cluster):
    cluster = start_cluster(3, "256MiB")
    cluster.write_volume(cluster.create_volume("disk", kind="block"), b"data")
    token = cluster.create_token("disk", "--read-only")
    reader = cluster.use_token_text(token)
    node = cluster.get_node(cluster.get_leader("disk"))
    cluster.kill_anchors(*cluster.anchors)  # No other replica can answer first.

    def serve_connections():
        while True:
            with listener.accept()[0] as connection, contextlib.suppress(OSError):
                serve_as_leader(connection, token)

    with ThreadPoolExecutor(1) as executor, socket.socket(socket.AF_UNIX) as listener:
        listener.bind(f"\0ramvol/{node['address']}")
        listener.listen()
        executor.submit(serve_connections)
        try:
            assert reader.run("read", "disk", "--length", 4, check=False).stdout == b""
        finally:
            listener.shutdown(socket.SHUT_RDWR)


@pytest.mark.parametrize("tls_policy", ["between-hosts", "always"])
def test_token_holder_accepts_a_real_node(start_cluster, tls_policy):
    cluster = start_cluster(3, "256MiB")
    job = cluster.use_token(cluster.create_volume("disk", kind="block"))
    job.config_path.write_text(job.config_path.read_text() + f'tls = "{tls_policy}"\n')
    data = os.urandom(3 << 20)
    job.write_volume("disk", data)
    assert job.read_volume("disk", len(data)) == data
