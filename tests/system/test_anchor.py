"""The anchor's supervision and upgrades, with a daemon whose behavior the test chooses."""

import json
import os
import secrets
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

import psutil
import pytest

from harness.processes import is_alive, kill_processes, pause_processes, send_signal, wait_for_exit
from harness.programs import BUILD_DIRECTORY, RAMVOLD, assert_error, run_command
from harness.waiting import wait_until

ANCHOR = BUILD_DIRECTORY / "bin" / "ramvol-anchor"
FAKE_DAEMON = Path(__file__).parent / "harness" / "fake_daemon.py"


class Node:
    def __init__(self, directory):
        self.directory = directory
        self.secret_path = directory / "secret"
        self.secret_path.touch(mode=0o600)
        self.secret_path.write_text(secrets.token_hex(32))
        self.daemon_path = self.write_fake_daemon("first", "serve")
        self.anchor = None

    def write_script(self, name, command):
        """Replace the file by a rename, as a package manager does."""
        path = self.directory / "script"
        path.write_text(f"#!/bin/sh\n{command}\n")
        path.chmod(0o755)
        return path.rename(self.directory / name)

    def write_fake_daemon(self, name, behavior):
        command = f"exec {sys.executable} -IS {FAKE_DAEMON} {behavior} {self.directory}"
        return self.write_script(name, command)

    def get_command(self, listen="127.0.0.1:0", allows_overcommit=True):
        """The segments of concurrent tests can add up to more than the machine's memory."""
        return [
            *(ANCHOR, "--name", "a", "--listen", listen, "--segment-size", "64MiB"),
            *("--secret-file", self.secret_path, "--daemon", self.daemon_path),
            *(["--allow-overcommit"] if allows_overcommit else []),
        ]

    def start_anchor(self, **options):
        with (self.directory / "anchor.log").open("ab") as log_file:
            self.anchor = psutil.Popen(
                self.get_command(**options), stdout=subprocess.PIPE, stderr=log_file, text=True
            )
        with self.anchor.stdout as output:
            state, *fields = output.read().split()
        assert state == "ready"
        return dict(field.split("=") for field in fields)

    def get_starts(self):
        path = self.directory / "starts.jsonl"
        # A concurrent append that crosses a page boundary can be visible in part.
        complete_lines = path.read_text().split("\n")[:-1] if path.exists() else []
        return [json.loads(line) for line in complete_lines]

    def wait_for_start(self, start_count, timeout=30):
        def find_start():
            return self.get_starts()[start_count - 1:start_count]

        return wait_until(find_start, f"daemon {start_count} started", timeout, interval=0.005)[0]

    def get_daemon(self, start_count):
        return psutil.Process(int(self.wait_for_start(start_count)["daemon_pid"]))

    def request_upgrade(self, start_count, upgrade_id, path):
        request = {"upgrade_id": upgrade_id, "path": str(path)}
        (self.directory / "request.json").write_text(json.dumps(request))
        self.get_daemon(start_count).send_signal(signal.SIGUSR2)


@pytest.fixture
def node(cluster_directory_factory):
    node = Node(cluster_directory_factory())
    yield node
    if node.anchor:
        send_signal([node.anchor], signal.SIGTERM)
        node.anchor.wait()
    assert not any(start["overlaps"] for start in node.get_starts())


def connect_to(address):
    host, port = address.split(":")
    return socket.create_connection((host, int(port)))


def test_killed_daemons_are_restarted_without_backoff_on_the_same_segment(node):
    report = node.start_anchor()
    for generation in range(1, 21):
        daemon = node.get_daemon(generation)
        daemon.kill()
        connect_to(report["address"]).close()
        start = node.wait_for_start(generation + 1)
        assert int(start["generation"]) == generation + 1
        assert start["previous_pid"] == daemon.pid
        incarnation = int(start["incarnation_high"]) << 64 | int(start["incarnation_low"])
        assert incarnation == int(report["incarnation"], 16)
    assert (node.directory / "anchor.log").read_text().count("restart_delay=0") == 20


def test_segment_size_is_sealed(node):
    node.start_anchor()
    descriptors = Path(f"/proc/{node.anchor.pid}/fd").iterdir()
    (path,) = [path for path in descriptors if "ramvol-segment" in os.readlink(path)]
    assert path.stat().st_size == 64 << 20
    for size_bytes in (0, 128 << 20):
        with pytest.raises(PermissionError):
            os.truncate(path, size_bytes)


def test_closed_standard_descriptors_do_not_become_the_segment(node):
    node.anchor = psutil.Popen(["sh", "-c", 'exec "$@" <&- >&- 2>&-', "sh", *node.get_command()])
    assert node.wait_for_start(1)["previous_pid"] == 0
    for descriptor in range(3):
        assert os.readlink(f"/proc/{node.anchor.pid}/fd/{descriptor}") == "/dev/null"


def test_stopped_daemon_dies_with_its_anchor_and_a_successor_is_a_new_node(node):
    report = node.start_anchor()
    daemon = node.get_daemon(1)
    with pause_processes([daemon]):
        kill_processes([node.anchor])
        wait_for_exit([daemon])
    node.anchor.wait()
    with pytest.raises(ConnectionRefusedError):
        connect_to(report["address"])

    assert node.start_anchor(listen=report["address"])["incarnation"] != report["incarnation"]
    start = node.wait_for_start(2)
    assert (start["generation"], start["previous_pid"]) == ("1", 0)


def test_daemon_dies_with_its_anchor_after_a_wrapper_clears_its_parent_death_signal(node):
    node.daemon_path = node.write_script("wrapper", f"exec setpriv --pdeathsig clear {RAMVOLD}")
    node.start_anchor()
    daemons = node.anchor.children()
    try:
        kill_processes([node.anchor])
        wait_for_exit(daemons)
    finally:
        kill_processes(daemons)


def test_hangup_is_ignored_and_sigterm_ends_both_processes(node):
    node.start_anchor()
    daemon = node.get_daemon(1)
    node.anchor.send_signal(signal.SIGHUP)
    time.sleep(0.2)
    node.anchor.terminate()
    assert node.anchor.wait() == 0
    assert not is_alive(daemon)


def test_anchor_outlives_invalid_messages_and_keeps_no_descriptor_of_them(node):
    node.daemon_path = node.write_fake_daemon("invalid", "send_invalid_messages")
    node.start_anchor()
    node.wait_for_start(20)
    assert node.anchor.num_fds() < 20


def test_anchor_outlives_a_log_at_its_size_limit(node):
    node.start_anchor()
    os.truncate(node.directory / "anchor.log", 1 << 20)
    node.anchor.rlimit(psutil.RLIMIT_FSIZE, (1 << 20, 1 << 20))
    node.get_daemon(1).kill()
    assert node.wait_for_start(2)["generation"] == "2"


def test_daemon_restarts_after_a_request_for_a_path_that_fills_a_message(node):
    node.start_anchor()
    node.request_upgrade(1, 7, "/" + "\n" * 30_000)
    assert "cannot open daemon" in node.wait_for_start(2)["upgrade_failure"]


def test_crash_loop_backs_off_and_ends(node):
    node.start_anchor()
    daemon = node.get_daemon(1)
    (node.directory / "crash").touch()
    daemon.kill()
    # Delays of 0, 0, 20, 40, ... 640 ms precede the starts 3 to 10.
    assert node.wait_for_start(10)["time"] - node.wait_for_start(9)["time"] >= 0.64
    (node.directory / "crash").unlink()
    daemon = node.get_daemon(11)
    time.sleep(1)
    assert is_alive(daemon)


def test_daemon_without_progress_is_killed_after_30_seconds(node):
    node.start_anchor()
    daemon = node.get_daemon(1)
    with pause_processes([daemon]):
        time.sleep(25)
        assert is_alive(daemon)
        assert node.wait_for_start(2)["previous_pid"] == daemon.pid
    assert "made no progress for 30s" in (node.directory / "anchor.log").read_text()


def test_pause_of_the_whole_node_kills_nothing(node):
    node.start_anchor()
    daemon = node.get_daemon(1)
    with pause_processes([daemon]):
        with pause_processes([node.anchor]):
            time.sleep(32)
        time.sleep(2)
    time.sleep(1)
    assert is_alive(daemon) and len(node.get_starts()) == 1


def test_replaced_binary_runs_only_on_request(node):
    node.start_anchor()
    node.write_fake_daemon("first", "serve_replaced")
    node.secret_path.unlink()
    node.get_daemon(1).kill()
    assert node.wait_for_start(2)["behavior"] == "serve"
    node.anchor.send_signal(signal.SIGUSR1)
    assert node.wait_for_start(3)["behavior"] == "serve_replaced"


def test_upgrade_is_reported_survives_kills_and_ignores_a_repeated_request(node):
    node.start_anchor()
    path = node.write_fake_daemon("second", "serve_upgraded")
    node.request_upgrade(1, 7, path)
    node.get_daemon(2).kill()
    for start in (node.wait_for_start(2), node.wait_for_start(3)):
        assert (start["behavior"], start["daemon_path"]) == ("serve_upgraded", str(path))
        assert (start["upgrade_id"], start["upgrade_failure"]) == ("7", "")
    node.request_upgrade(3, 7, path)
    time.sleep(1)
    assert len(node.get_starts()) == 3


@pytest.mark.parametrize(
    "command, expected_failure",
    [
        (None, "No such file or directory"),
        ("not executable", "Permission denied"),
        ("exit 0", "exited with code 0"),
        ("kill -SEGV $$", "ended on signal 11"),
        ("exec sleep 1000", "made no progress for 5s"),
    ],
)
def test_binary_that_does_not_load_never_gets_the_segment(node, command, expected_failure):
    node.start_anchor()
    path = node.write_script("broken", command) if command else node.directory / "missing"
    if command == "not executable":
        path.chmod(0o644)
    daemon = node.get_daemon(1)
    node.request_upgrade(1, 7, path)
    if "sleep" in str(command):
        time.sleep(2)
        assert is_alive(daemon)
    start = node.wait_for_start(2)
    assert (start["generation"], start["daemon_path"]) == ("2", str(node.daemon_path))
    assert start["upgrade_id"] == "7" and expected_failure in start["upgrade_failure"]


@pytest.mark.parametrize(
    "behavior, expected_failure",
    [
        ("unknown_layout", "layout_version=1 is unknown"),
        ("hang_in_recovery", "made no progress for 3s"),
        ("crash_when_ready", "exited with code 1"),
    ],
)
def test_binary_that_fails_on_the_segment_is_rolled_back(node, behavior, expected_failure):
    node.start_anchor()
    node.daemon_path.unlink()
    node.request_upgrade(1, 7, node.write_fake_daemon("broken", behavior))
    start = node.wait_for_start(3)
    assert start["behavior"] == "serve"
    assert start["upgrade_id"] == "7" and expected_failure in start["upgrade_failure"]

    node.request_upgrade(3, 8, node.write_fake_daemon("repaired", "serve_upgraded"))
    start = node.wait_for_start(4)
    assert (start["upgrade_id"], start["upgrade_failure"]) == ("8", "")


def test_crash_after_a_confirmed_upgrade_keeps_the_new_binary(node):
    node.start_anchor()
    node.request_upgrade(1, 7, node.write_fake_daemon("second", "serve_upgraded"))
    daemon = node.get_daemon(2)
    time.sleep(13)
    daemon.send_signal(signal.SIGALRM)
    start = node.wait_for_start(3)
    assert (start["behavior"], start["upgrade_failure"]) == ("serve_upgraded", "")


def test_anchor_exits_with_the_reason_if_its_first_daemon_fails(node):
    node.write_fake_daemon("first", "unknown_layout")
    result = run_command(*node.get_command(), check=False)
    assert result.returncode != 0 and result.stdout == b""
    assert b"layout_version=1 is unknown" in result.stderr


@pytest.mark.parametrize("prefix", ["", "@"])
def test_service_manager_is_notified_once_a_daemon_serves(node, monkeypatch, prefix):
    socket_name = f"{prefix}{node.directory}/notify"
    monkeypatch.setenv("NOTIFY_SOCKET", socket_name)
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as receiver:
        receiver.bind(socket_name.replace("@", "\0"))
        node.write_fake_daemon("first", "unknown_layout")
        run_command(*node.get_command(), check=False)
        with pytest.raises(BlockingIOError):
            receiver.recv(100, socket.MSG_DONTWAIT)

        node.write_fake_daemon("first", "serve")
        node.start_anchor()
        receiver.settimeout(30)
        assert receiver.recv(100) == b"READY=1"


def test_address_in_use_is_refused(node):
    address = node.start_anchor()["address"]
    result = run_command(*node.get_command(listen=address), check=False)
    assert address in assert_error(result, "already_exists")


@pytest.mark.skipif(os.geteuid() != 0, reason="a mount namespace needs root")
def test_segment_above_the_memory_limit_of_an_ancestor_cgroup_is_refused(node):
    limit_script = (
        "mount -t tmpfs none /sys/fs/cgroup; cd /sys/fs/cgroup; mkdir memory;"
        ' echo 50331648 | tee memory.max > memory/memory.limit_in_bytes; exec "$@"'
    )
    prefix = ("unshare", "--mount", "sh", "-ec", limit_script, "sh")
    command = node.get_command(allows_overcommit=False)
    result = run_command(*prefix, *command, check=False, timeout=10)
    message = assert_error(result, "invalid_argument")
    assert "memory_limit=48 MiB is below segment_size=64 MiB" in message
    assert "--allow-overcommit" in message

    node.get_command = lambda: [*prefix, *command, "--allow-overcommit"]
    node.start_anchor()


def test_oom_killer_prefers_the_daemon_to_its_anchor(node):
    node.daemon_path = RAMVOLD
    node.start_anchor()
    [daemon] = node.anchor.children()
    anchor_adjustment, daemon_adjustment = (
        int(Path(f"/proc/{process.pid}/oom_score_adj").read_text())
        for process in (node.anchor, daemon)
    )
    assert daemon_adjustment == min(anchor_adjustment + 1000, 1000)
