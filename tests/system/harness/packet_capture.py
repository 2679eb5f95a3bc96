"""Captures the packets on the bridge of a NamespaceCluster."""

import contextlib
import sys
from collections.abc import Iterator
from pathlib import Path

from harness.cluster import Cluster
from harness.waiting import wait_until

# Copies every packet of its network namespace to stdout.
CAPTURE_PROGRAM = """
import os, socket
ETH_P_ALL, SO_RCVBUFFORCE = 3, 33
capture = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(ETH_P_ALL))
capture.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 64 << 20)
os.write(1, b"ready")
while True:
    os.write(1, capture.recv(1 << 17))
"""


@contextlib.contextmanager
def capture_packets(cluster: Cluster, min_bytes: int) -> Iterator[Path]:
    """Yield the path of a file that afterwards holds at least `min_bytes` of bridge traffic."""
    path = cluster.make_path("packets")
    with path.open("wb") as file:
        process, _ = cluster.spawn("-c", CAPTURE_PROGRAM, program=Path(sys.executable), stdout=file)
    wait_until(lambda: path.stat().st_size > 0, "the capture had started")
    yield path
    wait_until(lambda: path.stat().st_size >= min_bytes, "the packets were captured")
    process.kill()
