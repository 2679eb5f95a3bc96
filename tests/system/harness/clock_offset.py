"""Bounds the offset between this machine's CLOCK_BOOTTIME and that of a reference machine."""

import bisect
import contextlib
import socket
import struct
import time
from collections.abc import Iterable
from pathlib import Path

from harness.cache_job import read_clock

MAX_DRIFT = 200e-6
SAMPLE_INTERVAL_SECONDS = 0.05
REPLY_FORMAT = "qq"  # The send time of the request, and the reference time.

Address = tuple[str, int]


def serve_clock(address: Address) -> None:
    with socket.socket(type=socket.SOCK_DGRAM) as server:
        server.bind(address)
        while True:
            request, sender = server.recvfrom(8)
            server.sendto(request + struct.pack("q", read_clock()), sender)


def record_samples(address: Address, path: Path) -> None:
    """Append a line `SEND_TIME REFERENCE_TIME RECEIVE_TIME` for each reply, without end."""
    with socket.socket(type=socket.SOCK_DGRAM) as client, path.open("a", buffering=1) as file:
        client.connect(address)
        client.settimeout(SAMPLE_INTERVAL_SECONDS)
        while True:
            with contextlib.suppress(OSError):
                client.send(struct.pack("q", read_clock()))
                while True:  # Until the timeout, so that late replies do not accumulate.
                    send_time, reference_time = struct.unpack(REPLY_FORMAT, client.recv(16))
                    file.write(f"{send_time} {reference_time} {read_clock()}\n")
            time.sleep(SAMPLE_INTERVAL_SECONDS)


class UpperBound:
    """The least upper bound on an offset that drifts by at most MAX_DRIFT."""

    def __init__(self, bounds_by_time: Iterable[tuple[int, int]]) -> None:
        pairs = sorted(bounds_by_time)
        self.times = [local_time for local_time, _ in pairs]
        self._bounds = [bound for _, bound in pairs]
        for index in range(1, len(self.times)):
            self._tighten_bound(index, index - 1)
        for index in reversed(range(len(self.times) - 1)):
            self._tighten_bound(index, index + 1)

    def _extend_bound(self, index: int, local_time: int) -> int:
        return int(self._bounds[index] + MAX_DRIFT * abs(local_time - self.times[index]))

    def _tighten_bound(self, index: int, neighbor_index: int) -> None:
        neighbor_bound = self._extend_bound(neighbor_index, self.times[index])
        self._bounds[index] = min(self._bounds[index], neighbor_bound)

    def get_bound(self, local_time: int) -> int:
        index = bisect.bisect(self.times, local_time)
        return min(
            self._extend_bound(max(index - 1, 0), local_time),
            self._extend_bound(min(index, len(self.times) - 1), local_time),
        )


class ClockOffset:
    """Converts a local time to the earliest and the latest reference time that it can be."""

    def __init__(self, path: Path) -> None:
        samples = [tuple(map(int, line.split())) for line in path.read_text().splitlines()]
        self._offset = UpperBound((send, reference - send) for send, reference, _ in samples)
        self._negated_offset = UpperBound((end, end - reference) for _, reference, end in samples)
        self.uncertainties = sorted(
            self.get_latest_time(time) - self.get_earliest_time(time) for time in self._offset.times
        )
        assert self.uncertainties[0] >= 0, f"{path}: the clock drifts by more than {MAX_DRIFT}"

    def get_earliest_time(self, local_time: int) -> int:
        return local_time - self._negated_offset.get_bound(local_time)

    def get_latest_time(self, local_time: int) -> int:
        return local_time + self._offset.get_bound(local_time)
