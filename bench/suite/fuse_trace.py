"""Counts a mount's FUSE requests from the kernel's tracepoints, which Linux has since 6.12."""

import collections
import contextlib
import os
import re
import time
from dataclasses import dataclass
from pathlib import Path

from suite.environment import run_command, start_server

EVENT_PATTERN = re.compile(
    r"([\d.]+): +connection (\d+) req (\d+) (?:opcode \d+ \(FUSE_(\w+)\))?")
BACKGROUND_OPCODES = ("RELEASE", "RELEASEDIR")  # No caller waits for them.
KERNEL_MINOR_BIT_COUNT = 20  # The kernel names a connection by its own encoding of st_dev.
MIN_WAIT_FRACTION = 0.7  # Of the median round trip. Single ones are shorter on a real network.


@dataclass(frozen=True)
class Request:
    opcode: str
    start_time: float  # Unix time.
    end_time: float


def start_recording(stack: contextlib.ExitStack, path: Path) -> None:
    """Record the requests of all mounts, on this process's CPUs, until `stack` closes."""
    ready_path = path.with_suffix(".ready")
    start_server(stack, ready_path.exists, "perf", "record", "--output", path, "--no-buildid",
                 "--no-bpf-event", "--synth=no", "--clockid=monotonic", "--mmap-pages=16M",
                 "--cpu", ",".join(map(str, sorted(os.sched_getaffinity(0)))),
                 "--event=fuse:fuse_request_send,fuse:fuse_request_end", "--",
                 "sh", "-c", 'touch "$0"; exec sleep infinity', ready_path)


def read_requests(path: Path, device: int) -> list[Request]:
    """Return the requests of the mount whose st_dev is `device`, in the order of their ends."""
    text = run_command("perf", "script", "--input", path, "--fields=time,trace")
    connection = str(os.major(device) << KERNEL_MINOR_BIT_COUNT | os.minor(device))
    clock_offset = time.time() - time.monotonic()
    pending, requests = {}, []
    for timestamp, event_connection, request_id, opcode in EVENT_PATTERN.findall(text):
        if event_connection != connection:
            continue
        if opcode:
            pending[request_id] = (opcode, float(timestamp) + clock_offset)
        elif request_id in pending:
            requests.append(Request(*pending.pop(request_id), float(timestamp) + clock_offset))
    return requests


def count_requests(requests: list[Request]) -> collections.Counter[str]:
    return collections.Counter(request.opcode for request in requests)


def count_serial_round_trips(requests: list[Request],
                             round_trip_us: float) -> collections.Counter[str]:
    """Count the longest chain of requests that do not overlap, and each waited for the network.

    On busy CPUs it includes requests that only waited for a CPU.
    """
    chain: list[Request] = []
    for request in requests:
        if (request.end_time - request.start_time >= MIN_WAIT_FRACTION * round_trip_us / 1e6
                and request.opcode not in BACKGROUND_OPCODES
                and (not chain or request.start_time >= chain[-1].end_time)):
            chain.append(request)
    return count_requests(chain)
