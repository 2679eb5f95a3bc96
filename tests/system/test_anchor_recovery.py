"""An anchor keeps a daemon running through repeated upgrades and a stalled log."""

import contextlib
import os
import signal
import socket
import subprocess

import psutil
import pytest

from harness.processes import is_alive_and_not_auxiliary, kill_processes, list_children
from harness.programs import RAMVOLD
from harness.waiting import wait_until
from test_anchor import node  # noqa: F401


def test_second_upgrade_keeps_the_confirmed_binary_for_a_rollback(node):  # noqa: F811
    node.start_anchor()
    path = node.write_fake_daemon("second", "serve_upgraded")
    node.request_upgrade(1, 7, path)
    node.wait_for_start(2)
    node.request_upgrade(2, 8, path)
    node.get_daemon(3).send_signal(signal.SIGALRM)
    start = node.wait_for_start(4)
    assert (start["behavior"], start["upgrade_id"]) == ("serve", "8") and start["upgrade_failure"]


def open_log(kind):
    """Return the descriptors of a log's reader and writer, and a function that fills it."""
    if kind == "pipe":
        reader, writer = os.pipe()
    else:
        reader, writer = (end.detach() for end in socket.socketpair())

    def fill_log():
        os.set_blocking(writer, False)
        with contextlib.suppress(BlockingIOError):
            while True:
                os.write(writer, b"\n")
        os.set_blocking(writer, True)

    return reader, writer, fill_log


@pytest.mark.parametrize("kind", ["pipe", "socket"])
def test_daemon_starts_and_restarts_while_the_log_is_full(node, kind):  # noqa: F811
    reader, writer, fill_log = open_log(kind)
    fill_log()
    node.daemon_path = RAMVOLD
    node.anchor = psutil.Popen(node.get_command(), stdout=subprocess.PIPE, stderr=writer)

    def restart_daemon():
        def list_daemons():
            return list(filter(is_alive_and_not_auxiliary, list_children(node.anchor)))

        kill_processes(wait_until(list_daemons, "a daemon ran", 10))

    try:
        os.set_blocking(node.anchor.stdout.fileno(), False)
        assert wait_until(node.anchor.stdout.read, "the anchor was ready", 10).startswith(b"ready")
        for _ in range(3):
            restart_daemon()
        os.set_blocking(reader, False)

        def read_log_after_restart():
            restart_daemon()
            with contextlib.suppress(BlockingIOError):
                return b"dropped_line_count=" in os.read(reader, 1 << 20)

        wait_until(read_log_after_restart, "the log reported its gap", interval=0.2)
    finally:
        os.close(reader)
        os.close(writer)
