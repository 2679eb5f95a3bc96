"""The anchors of earlier releases, which an upgrade does not replace."""

import os
import subprocess
import sys
import time

import pytest

from harness import namespace_cluster
from harness.front_ends import mount_volume
from harness.known_issues import mark_known_issue
from harness.processes import (
    is_alive, is_alive_and_not_auxiliary, kill_processes, list_children, pause_processes
)
from harness.programs import RAMVOLD, assert_error
from harness.releases import (
    get_daemon_path, get_released_program, requires_releases, run_released_cluster
)
from harness.stored_data import MIB, StoredData
from test_node_cache import SealedTree
from test_released_upgrade import finalize_upgrade, upgrade_daemons

pytestmark = requires_releases

# Stops a process for 50 us at a time, as a preemption would. 29 is PR_SET_TIMERSLACK.
PAUSE_SCRIPT = """import ctypes, os, signal, sys, time
ctypes.CDLL(None).prctl(29, 1)
os.nice(-20)
descriptor = os.pidfd_open(int(sys.argv[1]))
while True:
    time.sleep(150e-6)
    signal.pidfd_send_signal(descriptor, signal.SIGSTOP)
    time.sleep(50e-6)
    signal.pidfd_send_signal(descriptor, signal.SIGCONT)"""


@pytest.mark.parametrize("release", ["0.3.0", "0.4.0"])
def test_daemon_under_an_old_anchor_has_one_thread(start_cluster, release, monkeypatch):
    """Those anchors can abort when a second thread of their daemon exits."""
    anchor_path = get_released_program(release, "ramvol-anchor")
    monkeypatch.setattr(namespace_cluster, "RAMVOL_ANCHOR", anchor_path)
    cluster = start_cluster(5, "256MiB", "--daemon", RAMVOLD, uses_namespaces=True)
    tree = SealedTree(cluster)

    tree.read_through_new_mount()

    tree.wait_for_client_bytes(tree.total_bytes)
    assert {cluster.get_daemon(name).num_threads() for name in cluster.anchors} == {1}


@mark_known_issue("an anchor of 0.4.0 can abort while a daemon with several threads exits",
                  failure="the anchor has ended")
def test_old_anchor_outlives_its_old_daemon(start_cluster, is_full_size, monkeypatch):
    """An upgrade ends that daemon once. The race takes microseconds, so this ends it for 60 s."""
    if not is_full_size:
        pytest.skip("needs --full-size")
    monkeypatch.setattr(
        namespace_cluster, "RAMVOL_ANCHOR", get_released_program("0.4.0", "ramvol-anchor")
    )
    cluster = start_cluster(5, "256MiB", uses_namespaces=True)
    cluster.create_volume("fixture", size="32MiB")
    with mount_volume(cluster, "fixture") as writer:
        (writer.path / "file").write_bytes(os.urandom(64 << 10))
    cluster.run("volume", "seal", "fixture")
    node_name = min(set(cluster.hosts) - set(cluster.get_replica_nodes("fixture")))
    anchor = cluster.anchors[node_name]
    anchor.cpu_affinity([min(os.sched_getaffinity(0))])  # Its next daemons share that CPU.
    deadline = time.monotonic() + 60

    with subprocess.Popen([sys.executable, "-c", PAUSE_SCRIPT, str(anchor.pid)]) as pauser:
        try:
            while time.monotonic() < deadline and is_alive(anchor):
                # The node cache starts a second thread.
                cluster.hosts[node_name].run("volume", "export", "fixture")
                kill_processes(list(filter(is_alive_and_not_auxiliary, list_children(anchor))))
                time.sleep(0.02)
        finally:
            pauser.kill()
    log_path = cluster.directory / f"{node_name}.log"
    if "basic_filebuf::underflow" in log_path.read_text():
        log_path.write_text("")  # The harness would report this abort as a second failure.
    assert is_alive(anchor), "the anchor has ended"


def test_upgrade_that_ends_an_anchor_loses_nothing_and_can_be_repeated(
    cluster_directory_factory, release, tmp_path
):
    """The wrapper of the new daemon kills the second anchor that starts it."""
    wrapper_path = tmp_path / "ramvold"
    wrapper_path.write_text(
        f"#!/bin/sh\nmkdir {tmp_path}/first || ! mkdir {tmp_path}/second || kill -9 $PPID\n"
        f"exec {RAMVOLD}\n"
    )
    wrapper_path.chmod(0o755)
    with run_released_cluster(cluster_directory_factory(), 5, "256MiB", release) as old_cluster:
        cluster = old_cluster.use_current_program()
        stored_data = StoredData(old_cluster, MIB)
        stored_data.add_volumes(6)

        cluster.run("cluster", "upgrade", "--daemon", wrapper_path, check=False, timeout=120)

        [lost_name] = [name for name, anchor in cluster.anchors.items() if not is_alive(anchor)]
        stored_data.assert_intact()
        old_cluster.start_node(lost_name)
        cluster.wait_until_settled()
        upgrade_daemons(cluster, RAMVOLD)
        finalize_upgrade(cluster)
        stored_data.assert_intact()


def test_failed_upgrade_after_a_finalization_returns_to_the_new_daemon(
    cluster_directory_factory, release
):
    """A paused anchor keeps the old daemon as its fallback for longer."""
    with run_released_cluster(cluster_directory_factory(), 3, "256MiB", release) as old_cluster:
        cluster = old_cluster.use_current_program()
        cluster.write_volume(cluster.create_volume("disk", kind="block"), b"saved")
        upgrade_daemons(cluster, RAMVOLD)
        with pause_processes(list(cluster.anchors.values())):
            time.sleep(9)
        finalize_upgrade(cluster)

        old_daemon = get_daemon_path(old_cluster)
        result = cluster.run("cluster", "upgrade", "--daemon", old_daemon, check=False)

        assert "rolled back" in assert_error(result, "invalid_argument")
        cluster.wait_until_settled()
        assert {cluster.get_daemon(name).exe() for name in cluster.anchors} == {str(RAMVOLD)}
        assert cluster.read_volume("disk", 5) == b"saved"
