"""A mount's attachment is renewed whatever the mount's own thread is doing."""

import contextlib
import ctypes
import os
import time

from harness.front_ends import mount_volume
from harness.programs import assert_error

PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207
BLOCKED_SECONDS = 10.5  # An attachment that is not renewed lapses after 9.5 s.


def call_ptrace(request, thread_id):
    libc = ctypes.CDLL(None, use_errno=True)
    assert libc.ptrace(request, thread_id, None, None) == 0, os.strerror(ctypes.get_errno())


@contextlib.contextmanager
def block_thread(thread_id):
    """Stop one thread. SIGSTOP would stop all threads of its process."""
    call_ptrace(PTRACE_SEIZE, thread_id)
    try:
        call_ptrace(PTRACE_INTERRUPT, thread_id)
        os.waitpid(thread_id, 0)
        yield
    finally:
        call_ptrace(PTRACE_DETACH, thread_id)


def test_attachment_outlives_a_blocked_mount_thread_and_a_daemon_restart(cluster, tmp_path):
    with mount_volume(cluster, cluster.create_volume("files")) as writer:
        (writer.path / "before").write_text("before")
        with block_thread(writer.process.pid):
            cluster.kill_daemons(cluster.get_volume_info("files")["leader"])
            time.sleep(BLOCKED_SECONDS)
            successor = ("run", "--volume", f"files:{tmp_path}", "--", "true")
            assert_error(cluster.run(*successor, check=False), "busy")
        (writer.path / "after").write_text("after")
        assert sorted(os.listdir(writer.path)) == ["after", "before"]
        assert writer.stop() == 0
