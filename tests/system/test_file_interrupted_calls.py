"""A caller that waits for the volume can be killed, and no other signal ends its call."""

import mmap
import os
import signal
import time

import pytest

from harness.files import MIB, requires_root
from harness.forked_calls import fork_call, wait_for_exit_code
from harness.front_ends import mount_volume
from harness.known_issues import mark_known_issue
from harness.mappings import PAGE_FAULT_WAIT, wait_until_blocked_in
from harness.processes import kill_processes
from harness.system_calls import LIBC, close_on_exit
from harness.waiting import assert_duration_below
from test_file_handles import encode_handle

CALLS = {
    "stat": lambda path, descriptor: os.stat(path),
    "write": lambda path, descriptor: os.write(descriptor, b"new"),
    "fsync": lambda path, descriptor: (os.write(descriptor, b"new"), os.fsync(descriptor)),
    "close": lambda path, descriptor: (os.write(descriptor, b"new"), os.close(descriptor)),
    "refusal": lambda path, descriptor: os.posix_fallocate(descriptor, 0, 1 << 40),
}


def start_waiting_call(call):
    """Return once the mount has read the request, after which the kernel does not withdraw it."""

    def run_call():
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        signal.signal(signal.SIGUSR1, lambda *_: None)
        call()

    pid = fork_call(run_call)
    wait_until_blocked_in(pid, "request_wait_answer")
    time.sleep(0.3)
    return pid


@pytest.mark.parametrize("call_name, mount_options, signal_number", [
    ("stat", (), signal.SIGKILL),
    ("write", (), signal.SIGKILL),
    ("write", (), signal.SIGTERM),
    ("refusal", (), signal.SIGKILL),
    ("close", ("--write-back",), signal.SIGKILL),
    ("fsync", ("--async",), signal.SIGKILL),
], ids=str)
def test_killed_caller_exits_during_an_outage(cluster, writer, reader, call_name, signal_number):
    """If it waited until the call's timeout, that timeout would fail the mount."""
    path = writer.path / "file"
    with open(path, "wb", buffering=0) as file:
        os.fsync(file.fileno())
        with cluster.pause_daemons(*cluster.get_replica_nodes("files")):
            pid = start_waiting_call(lambda: CALLS[call_name](path, file.fileno()))
            if signal_number == signal.SIGKILL:  # No other is fatal beside a pending signal.
                os.kill(pid, signal.SIGUSR1)  # Only the first signal causes a FUSE_INTERRUPT.
                time.sleep(0.1)
            os.kill(pid, signal_number)
            assert wait_for_exit_code(pid) == -signal_number
        os.fsync(file.fileno())
    expected_data = b"" if call_name in ("stat", "refusal") else b"new"
    assert path.read_bytes() == (reader.path / "file").read_bytes() == expected_data
    assert writer.stop() == 0


@pytest.mark.parametrize("call_name", ["fault", "readahead"])
def test_caller_that_is_killed_in_a_page_read_exits_during_an_outage(cluster, writer, call_name):
    """Another caller that waits for the same page gets it."""

    def load_byte():
        assert mapping[0] == ord("x")

    def request_readahead():
        mapping.madvise(mmap.MADV_WILLNEED)
        load_byte()

    (writer.path / "file").write_bytes(b"x" * MIB)
    assert writer.stop() == 0
    with mount_volume(cluster, "files") as successor:
        with (
            open(successor.path / "file", "rb") as file,
            mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping,
        ):
            with cluster.pause_daemons(*cluster.get_replica_nodes("files")):
                pid = start_waiting_call(load_byte if call_name == "fault" else request_readahead)
                other_pid = fork_call(load_byte)
                wait_until_blocked_in(other_pid, PAGE_FAULT_WAIT)
                with assert_duration_below(4, "the exit"):  # Half of the call's timeout.
                    os.kill(pid, signal.SIGKILL)
                    assert wait_for_exit_code(pid) == -signal.SIGKILL
            assert wait_for_exit_code(other_pid) == 0
        assert successor.stop() == 0


@requires_root
def test_caller_that_is_killed_in_a_lookup_exits_during_an_outage(cluster, writer):
    """No other request precedes the lookup of a file handle."""
    (writer.path / "file").write_bytes(b"data")
    handle = encode_handle(writer.path / "file")
    assert writer.stop() == 0
    with mount_volume(cluster, "files") as successor:
        with (
            close_on_exit(os.open(successor.path, os.O_RDONLY)) as root,
            cluster.pause_daemons(*cluster.get_replica_nodes("files")),
        ):
            pid = start_waiting_call(lambda: LIBC.open_by_handle_at(root, handle, os.O_RDONLY))
            with assert_duration_below(4, "the exit"):  # Half of the call's timeout.
                os.kill(pid, signal.SIGKILL)
                assert wait_for_exit_code(pid) == -signal.SIGKILL
        assert (successor.path / "file").read_bytes() == b"data"
        assert successor.stop() == 0


@pytest.mark.long_fault
@requires_root
@mark_known_issue("a mount cannot see the death of a caller outside its pid namespace",
                  failure="the exit took")
def test_killed_caller_of_another_pid_namespace_exits_during_an_outage(cluster):
    cluster.create_volume("files")
    host = cluster.use_config(cluster.config_path)
    host.command_prefix = ["unshare", "--pid", "--kill-child=TERM"]
    with (
        mount_volume(host, "files", "--read-only") as reader,
        cluster.pause_daemons(*cluster.get_replica_nodes("files")),
    ):
        pid = start_waiting_call(reader.path.stat)
        try:
            with assert_duration_below(4, "the exit"):  # Half of the call's timeout.
                os.kill(pid, signal.SIGKILL)
                wait_for_exit_code(pid)
        finally:
            kill_processes(reader.get_processes())


@pytest.mark.parametrize("call_name, mount_options", [
    ("stat", ()), ("write", ()), ("exit", ("--write-back",))
], ids=str)
def test_call_that_is_not_killed_waits_for_the_volume(cluster, writer, call_name):
    path = writer.path / "file"
    with open(path, "wb", buffering=0) as file:
        os.fsync(file.fileno())
        with cluster.pause_daemons(*cluster.get_replica_nodes("files")):
            call = CALLS["write" if call_name == "exit" else call_name]
            pid = start_waiting_call(lambda: call(path, file.fileno()))
            os.kill(pid, signal.SIGUSR1)
            time.sleep(2)
            assert os.waitpid(pid, os.WNOHANG) == (0, 0)
        assert wait_for_exit_code(pid) == 0
