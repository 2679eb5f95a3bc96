"""Connects two new TAP devices, and delays each frame: frame_relay.py NAME NAME DELAY_SECONDS.

It replaces netem, which not every kernel has.
"""

import collections
import contextlib
import fcntl
import os
import select
import struct
import sys
import time

TUNSETIFF, IFF_TAP, IFF_NO_PI = 0x400454CA, 0x2, 0x1000
MAX_FRAME_BYTES = 1 << 16


def create_tap_device(name: str) -> int:
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", name.encode(), IFF_TAP | IFF_NO_PI))
    return descriptor


def relay_frames(first: int, second: int, delay_seconds: float) -> None:
    frames: collections.deque[tuple[float, int, bytes]] = collections.deque()
    while True:
        timeout = max(0.0, frames[0][0] - time.monotonic()) if frames else None
        for source in select.select([first, second], [], [], timeout)[0]:
            frame = os.read(source, MAX_FRAME_BYTES)
            frames.append((time.monotonic() + delay_seconds, first + second - source, frame))
        while frames and frames[0][0] <= time.monotonic():
            _, destination, frame = frames.popleft()
            with contextlib.suppress(OSError):  # The device is down.
                os.write(destination, frame)


if __name__ == "__main__":
    devices = [create_tap_device(name) for name in sys.argv[1:3]]
    print("ready", flush=True)
    relay_frames(devices[0], devices[1], float(sys.argv[3]))
