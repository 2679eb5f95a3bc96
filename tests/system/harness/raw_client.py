"""A token holder that speaks the wire protocol itself, so that it can violate the limits."""

import base64
import contextlib
import hmac
import os
import socket
import struct

from harness.cluster import JsonObject

HELLO_FRAME, FLOW_STATUS_FRAME, CHUNK_FRAME, REQUEST_FRAME = 1, 3, 4, 20
READ_REQUEST = 1
UNIX_TRANSPORT, SHARED_MEMORY_TRANSPORT = 1, 4
SOCKET_PROOF, RING_PROOF = b"initiator", b"initiator of rings"
OK_VERDICT, INVALID_VERDICT, DENIED_VERDICT = 0, 10, 11
FRAME_HEADER = struct.Struct("<IH2xII")
VERDICT_OFFSET = 76  # In a ClientResponse.


def compute_crc32c(data: bytes) -> int:
    checksum = 0xFFFFFFFF
    for byte in data:
        checksum ^= byte
        for _ in range(8):
            checksum = (checksum >> 1) ^ (0x82F63B78 if checksum & 1 else 0)
    return checksum ^ 0xFFFFFFFF


def encode_frame(frame_type: int, body: bytes) -> bytes:
    content = FRAME_HEADER.pack(0, frame_type, len(body), 0)[4:] + body
    return struct.pack("<I", compute_crc32c(content)) + content


def encode_read(volume_id: int, replica_id: int, lengths: list[int]) -> bytes:
    """Return a request with one extent at offset 0 for each of `lengths`."""
    request = struct.pack("<24xQ40xIBxH", volume_id, replica_id, READ_REQUEST, len(lengths))
    extents = b"".join(struct.pack("<16xQ", length) for length in lengths)
    return encode_frame(REQUEST_FRAME, request + extents)


def connect_to_node(node: JsonObject, timeout: float = 30) -> socket.socket:
    connection = socket.socket(socket.AF_UNIX)
    connection.settimeout(timeout)
    connection.connect(f"\0ramvol/{node['address']}")
    return connection


def receive_bytes(connection: socket.socket, byte_count: int) -> bytes:
    data = b""
    while len(data) < byte_count:
        part = connection.recv(byte_count - len(data))
        if not part:
            raise ConnectionResetError("the node closed the connection")
        data += part
    return data


def receive_body(connection: socket.socket) -> bytes:
    """Return the body of the next frame that is not part of the flow control."""
    while True:
        header = FRAME_HEADER.unpack(receive_bytes(connection, FRAME_HEADER.size))
        frame_type, body_bytes, payload_bytes = header[1:]
        body = receive_bytes(connection, body_bytes + payload_bytes)[:body_bytes]
        if frame_type == FLOW_STATUS_FRAME:
            grant_credit(connection, struct.unpack_from("<Q", body)[0])
        elif frame_type != CHUNK_FRAME:
            return body


def wait_for_payload(connection: socket.socket) -> None:
    """Read up to the header of the first frame that has a payload, or to the end of the stream."""
    with contextlib.suppress(ConnectionResetError):
        while True:
            header = FRAME_HEADER.unpack(receive_bytes(connection, FRAME_HEADER.size))
            body_bytes, payload_bytes = header[2:]
            if payload_bytes > 0:
                return
            receive_bytes(connection, body_bytes)


def grant_credit(connection: socket.socket, received_bytes: int) -> None:
    status = struct.pack("<8xQQ8x", received_bytes, 1 << 40)
    connection.sendall(encode_frame(FLOW_STATUS_FRAME, status))


def request_verdict(connection: socket.socket, frame: bytes) -> int:
    connection.sendall(frame)
    return receive_body(connection)[VERDICT_OFFSET]


def decode_token(token: str) -> tuple[bytes, bytes]:
    """Return the key and the ticket. See src/api/token.cc and src/auth/ticket.cc."""
    records = base64.urlsafe_b64decode(token.removeprefix("ramvol1_") + "==")
    seed_count, credential_length = struct.unpack_from("<HH", records, 4)
    credential = records[8 + 18 * seed_count:][:credential_length]
    key, claims_length = struct.unpack_from("<32s16xQ", credential)
    return key, credential[56 + claims_length:]


class Handshake:
    """A connection that has sent its hello."""

    def __init__(
        self, node: JsonObject, read_only_token: str, transport_kind: int, timeout: float = 30
    ) -> None:
        self._key, ticket = decode_token(read_only_token)
        host, port = node["address"].split(":")
        address = socket.inet_pton(socket.AF_INET6, f"::ffff:{host}") + struct.pack("<H", int(port))
        header = b"rmvl" + struct.pack("<HBBQ", 1, transport_kind, 4, len(ticket))  # 4: a ticket.
        self._hello = header + address + os.urandom(30)
        self.connection = connect_to_node(node, timeout)
        self.connection.sendall(self._hello + ticket)

    def send_proof(self, challenge: bytes, label: bytes) -> None:
        message = label + b"\0" + self._hello + challenge[8:40]
        self.connection.sendall(hmac.digest(self._key, message, "sha256"))


def open_session(
    node: JsonObject,
    read_only_token: str,
    transport_kind: int = UNIX_TRANSPORT,
    timeout: float = 30,
) -> socket.socket:
    """Return an authenticated connection that accepts requests."""
    handshake = Handshake(node, read_only_token, transport_kind, timeout)
    connection = handshake.connection
    handshake.send_proof(receive_bytes(connection, 72), SOCKET_PROOF)
    incarnation = divmod(int(node["incarnation"], 16), 1 << 64)
    flow_options = struct.pack("<HH", 1, 0)  # Without them, the node takes it for release 0.1.0.
    hello = struct.pack("<I20xQQ", 1, *incarnation) + flow_options
    connection.sendall(encode_frame(HELLO_FRAME, hello))
    receive_body(connection)
    grant_credit(connection, 0)
    return connection
