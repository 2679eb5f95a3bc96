"""The far end of the plain TCP reference. Usage: tcp_server.py ADDRESS

A request is a header and that many bytes. The response has the size that the header states.
"""

import socket
import socketserver
import struct
import sys

PORT = 7391
HEADER = struct.Struct("!QQ")  # The sizes of the request's body and of the response.
BUFFER = memoryview(bytearray(1 << 20))


def send_bytes(connection: socket.socket, byte_count: int) -> None:
    for offset in range(0, byte_count, len(BUFFER)):
        connection.sendall(BUFFER[:byte_count - offset])


def receive_bytes(connection: socket.socket, byte_count: int) -> None:
    while byte_count > 0:
        received_count = connection.recv_into(BUFFER[:byte_count])
        if received_count == 0:
            raise ConnectionError(f"the connection closed with {byte_count} bytes outstanding")
        byte_count -= received_count


class Handler(socketserver.BaseRequestHandler):
    def handle(self) -> None:
        while header := self.request.recv(HEADER.size, socket.MSG_WAITALL):
            request_bytes, response_bytes = HEADER.unpack(header)
            receive_bytes(self.request, request_bytes)
            send_bytes(self.request, response_bytes)


if __name__ == "__main__":
    socketserver.TCPServer.allow_reuse_address = True
    socketserver.ThreadingTCPServer((sys.argv[1], PORT), Handler).serve_forever()
