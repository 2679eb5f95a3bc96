"""A daemon that only speaks the anchor's protocol. Usage: fake_daemon.py BEHAVIOR DIRECTORY.

It appends each start message to DIRECTORY/starts.jsonl. On SIGUSR2 it sends the upgrade request in
DIRECTORY/request.json. It shares no code with the anchor, so it also pins the protocol.
"""

import json
import os
import random
import signal
import socket
import sys
import time
from pathlib import Path


def send_invalid_messages(channel: socket.socket) -> None:
    types = [b"loaded", b"start", b"ready", b"failed", b"progress", b"{}", b"\xff", b"\0"]
    names = [b"reason=", b"upgrade_id=", b"path=", b"=", b""]
    for _ in range(200):
        fields = [random.choice(names) + random.randbytes(random.choice([0, 3, 50, 40_000]))
                  for _ in range(random.randrange(4))]
        message = b"\0".join([random.choice(types), *fields])
        socket.send_fds(channel, [message], [0] * random.choice([0, 1, 9]))


def main(behavior: str, directory: Path) -> None:
    channel = socket.socket(fileno=int(os.environ["RAMVOL_ANCHOR_CHANNEL"]))

    def send_message(message_type: str, **fields: object) -> None:
        parts = [message_type, *(f"{name}={value}" for name, value in fields.items())]
        channel.send("\0".join(parts).encode())

    def request_upgrade(*_: object) -> None:
        send_message("upgrade", **json.loads((directory / "request.json").read_text()))

    signal.signal(signal.SIGUSR2, request_upgrade)
    send_message("loaded")
    message, descriptors, _, _ = socket.recv_fds(channel, 65536, 3)
    fields = dict(part.split("=", 1) for part in message.decode().split("\0")[1:])
    start: dict[str, object] = {**fields, "behavior": behavior, "time": time.monotonic()}
    # Each daemon reads the pid that its predecessor left in the segment.
    previous_pid = int.from_bytes(os.pread(descriptors[0], 4, 0), "little")
    os.pwrite(descriptors[0], os.getpid().to_bytes(4, "little"), 0)
    start.update(previous_pid=previous_pid, overlaps=Path(f"/proc/{previous_pid}").exists())

    should_crash = behavior == "crash_when_ready" or (directory / "crash").exists()
    if behavior == "unknown_layout":
        send_message("failed", reason="layout_version=1 is unknown")
    elif behavior != "hang_in_recovery":
        send_message("ready")
    with (directory / "starts.jsonl").open("a") as file:
        file.write(json.dumps(start) + "\n")
    if behavior == "unknown_layout" or should_crash:
        sys.exit(1)
    if behavior == "send_invalid_messages":
        send_invalid_messages(channel)
        os.kill(os.getpid(), signal.SIGKILL)
    while True:
        time.sleep(1)
        if behavior != "hang_in_recovery":
            send_message("progress")


if __name__ == "__main__":
    main(sys.argv[1], Path(sys.argv[2]))
