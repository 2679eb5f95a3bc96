"""A local client cannot delay the restart of a killed daemon by delaying its exit."""

import contextlib
import ctypes
import os
import socket
import struct
import sys

import psutil

from harness.files import requires_root
from harness.processes import is_alive, list_children, pause_processes
from harness.raw_client import connect_to_node, open_session
from harness.waiting import FAILOVER_SECONDS, wait_until

# A file system with the kernel's write-back cache and one file, which never answers a write.
SERVER_SOURCE = """
import os, struct
attributes = lambda node, mode: struct.pack("<Q52xII20x", node, mode, 1)
while True:
    opcode, unique, node = struct.unpack_from("<4xIQQ", os.read(0, 1 << 20))
    replies = {
        26: struct.pack("<IIII4xI40x", 7, 31, 0, 1 << 16, 4096),  # INIT, with WRITEBACK_CACHE.
        1: struct.pack("<QQQQ8x", 2, 0, 600, 600) + attributes(2, 0o100666),  # LOOKUP.
        3: struct.pack("<Q8x", 600) + attributes(node, 0o40777 if node == 1 else 0o100666),
        14: struct.pack("<QI4x", 0, 2),  # OPEN, with KEEP_CACHE.
    }
    if opcode not in (2, 4, 16, 42):  # FORGET, SETATTR, WRITE and BATCH_FORGET.
        reply = replies.get(opcode, b"")
        os.write(0, struct.pack("<IiQ", 16 + len(reply), 0 if reply else -38, unique) + reply)
"""
MNT_DETACH = 2


@contextlib.contextmanager
def open_blocking_file(directory):
    """Yield a file, and a function after which its release blocks until the block has ended.

    So does the start of any program, which closes an inherited descriptor of the file.
    """
    libc = ctypes.CDLL(None, use_errno=True)
    with open("/dev/fuse", "r+b", buffering=0) as device:
        options = f"fd={device.fileno()},rootmode=40000,user_id=0,group_id=0".encode()
        assert libc.mount(b"blocking", bytes(directory), b"fuse", 0, options) == 0
        server = psutil.Popen([sys.executable, "-c", SERVER_SOURCE], stdin=device)
    descriptors = []
    try:
        descriptors.append(os.open(directory / "file", os.O_RDWR))
        with open(directory / "file", "r+b", buffering=0) as file:
            yield file, lambda: os.write(descriptors[0], bytes(4096))
    finally:
        server.kill()
        server.wait()
        for descriptor in descriptors:
            with contextlib.suppress(OSError):
                os.close(descriptor)
        libc.umount2(bytes(directory), MNT_DETACH)


@requires_root
def test_daemon_restarts_although_its_predecessor_cannot_release_a_file(start_cluster, tmp_path):
    cluster = start_cluster(3, "256MiB")
    cluster.write_volume(cluster.create_volume("disk", kind="block"), b"data")
    token, node = cluster.create_token("disk", "--read-only"), cluster.get_node("node-0")
    daemon = cluster.get_daemon("node-0")
    with open_blocking_file(tmp_path) as (file, block_release), connect_to_node(node) as connection:
        open_session(node, token).close()  # The daemon has accepted `connection` too.
        with pause_processes([daemon]):
            rights = struct.pack("i", file.fileno())
            connection.sendmsg([b"x"], [(socket.SOL_SOCKET, socket.SCM_RIGHTS, rights)])
            file.close()
            block_release()
            daemon.kill()
        open_session(node, token, timeout=FAILOVER_SECONDS).close()
        assert is_alive(daemon), "the release did not block"
    with cluster.pause_daemons("node-1"):
        assert cluster.read_volume("disk", 4) == b"data"
    anchor = cluster.anchors["node-0"]
    wait_until(lambda: daemon not in list_children(anchor), "the anchor reaped the old daemon")
