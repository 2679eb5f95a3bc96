"""Overlaps that the fleet's default plan avoids, or that a recorded history rarely shows."""

import os
import re
import select
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import nbd
import pytest

from harness.front_ends import export_volume, mount_volume
from harness.known_issues import mark_known_issue
from harness.processes import pause_processes
from harness.programs import RAMVOLD
from harness.waiting import FAILOVER_SECONDS, wait_until

pytestmark = pytest.mark.long_fault


def list_logged_terms(cluster, action):
    """Return the volume id and the term of each line with `action`, after the first term."""
    text = "".join((cluster.directory / f"{name}.log").read_text() for name in cluster.anchors)
    pattern = rf"volume_id=(\d+) replica_id=\d+ {action} raft_term=(\d+)"
    return {(volume_id, term) for volume_id, term in re.findall(pattern, text) if term != "1"}


def test_upgrade_during_a_burst_of_attaches_holds_no_election(start_cluster, is_full_size):
    node_count, volumes_per_client = (40, 300) if is_full_size else (8, 100)
    cluster = start_cluster(node_count, "256MiB")
    initial_terms = list_logged_terms(cluster, "leads")
    upgrade, log_path = cluster.spawn("cluster", "upgrade", "--daemon", RAMVOLD, "--rate", 2)

    def attach_until_upgraded(_):
        while upgrade.poll() is None:
            cluster.run(
                "bench", "--volumes", volumes_per_client, "--volume-size", "64KiB", "--zipf", 0,
                "--rate", 2500, "--warm-up", 0, "--duration", "100ms",
            )

    with ThreadPoolExecutor(node_count // 4) as executor:
        list(executor.map(attach_until_upgraded, range(node_count // 4)))

    assert upgrade.returncode == 0, log_path.read_text()
    transferred_terms = list_logged_terms(cluster, "campaigns by transfer in")
    assert list_logged_terms(cluster, "leads") - transferred_terms <= initial_terms


@mark_known_issue("a call on a mount can wait for each of two outages in a row",
                  failure="call.done()")
def test_call_on_a_mount_ends_within_10_s_across_two_outages(cluster, writer, reader):
    (writer.path / "a").mkdir()
    (writer.path / "link").symlink_to("a/../" * 800)
    followers = set(cluster.get_replica_nodes("files")) - {cluster.get_leader("files")}
    with ThreadPoolExecutor(1) as executor:
        with cluster.pause_daemons(*followers):
            call = executor.submit(os.stat, reader.path / ("link/" * 10))
            time.sleep(5)
        wait_until(lambda: os.path.exists(reader.path / "a"), "the majority had returned")
        with cluster.pause_daemons(*followers):
            time.sleep(5.1)
            assert call.done()


@pytest.mark.parametrize("first_read_mib", [8, pytest.param(32, marks=mark_known_issue(
    "a request in an export's socket can wait for each of two outages in a row",
    failure="duration < FAILOVER_SECONDS"))])
def test_queued_nbd_read_ends_within_10_s_across_two_outages(cluster, first_read_mib):
    cluster.create_volume("v", kind="block", size=f"{first_read_mib}MiB")
    followers = set(cluster.get_replica_nodes("v")) - {cluster.get_leader("v")}
    with export_volume(cluster, "v", "--read-only") as export:
        connection = export.connect_nbd()
        with cluster.pause_daemons(*followers):
            start_time = time.monotonic()
            connection.aio_pread(nbd.Buffer(first_read_mib << 20), 0)
            connection.aio_pread(nbd.Buffer(1), 0)
            time.sleep(5)
        # If the second read is still in the socket, it starts once most of the first reply is sent.
        assert select.select([connection.aio_get_fd()], [], [], 30)[0]
        with cluster.pause_daemons(*followers):
            while connection.aio_in_flight() > 0:
                assert connection.poll(30_000)
            duration = time.monotonic() - start_time

    assert duration < FAILOVER_SECONDS


def test_takeover_under_a_resumed_follower_ends_within_10_s(start_cluster):
    cluster = start_cluster(4)
    names = [
        cluster.create_volume(f"volume-{index}", "--near", "node-0", kind="block", size="1MiB")
        for index in range(24)
    ]

    def measure_takeover(name):
        cluster.run("write", name, "--wait", "30s", input=b"new")
        return time.monotonic() - kill_time

    with ThreadPoolExecutor(len(names)) as executor:
        with cluster.pause_daemons("node-1"):
            writers = [cluster.spawn("write", name, stdin=subprocess.PIPE)[0] for name in names]
            wait_until(lambda: all(cluster.get_volume_info(name)["attached"] for name in names),
                       "every volume has its writer")
            for process in writers:
                process.kill()
            kill_time = time.monotonic()
            results = executor.map(measure_takeover, names)
            time.sleep(6)
        time.sleep(0.5)
        cluster.run("node", "drain", "node-0", "--no-wait")
        durations = list(results)

    assert max(durations) < FAILOVER_SECONDS


@pytest.mark.parametrize("has_node_cache", [
    True,
    pytest.param(False, marks=mark_known_issue("other readers can starve a reader's connection",
                                               failure="not any(exit_codes)")),
])
def test_reads_of_a_sealed_volume_survive_a_slow_link(start_cluster, has_node_cache):
    cluster = start_cluster(4, uses_namespaces=True)
    with mount_volume(cluster, cluster.create_volume("files")) as writer:
        (writer.path / "file").write_bytes(os.urandom(30 << 20))
    cluster.run("volume", "seal", "files")
    (node_name,) = set(cluster.hosts) - set(cluster.get_replica_nodes("files"))
    host = cluster.hosts[node_name]
    if not has_node_cache:
        cluster.kill_anchors(node_name)
    with ExitStack() as stack:
        readers = [
            stack.enter_context(mount_volume(host, "files", "--read-only")) for _ in range(3)
        ]
        cluster.limit_rate(node_name, 60_000)
        processes = [
            cluster.spawn(f"if={reader.path}/file", "of=/dev/null", "bs=1M", f"skip={9 * index}",
                          "count=2", program=Path("dd"))[0]
            for index, reader in enumerate(readers)
        ]
        time.sleep(2 * FAILOVER_SECONDS)
        cluster.remove_rate_limit(node_name)
        exit_codes = [process.wait(60) for process in processes]

    assert not any(exit_codes)


@mark_known_issue("a successor's first write can wait for both its predecessor and a paused reader",
                  failure="duration < FAILOVER_SECONDS")
def test_takeover_beside_a_paused_reader_ends_within_10_s(cluster, writer, reader):
    (writer.path / "file").write_bytes(b"old")
    with (reader.path / "file").open("rb") as file, pause_processes(writer.get_processes()):
        start_time = time.monotonic()
        assert file.read() == b"old"
        with (
            mount_volume(cluster, "files", "--wait", "20s") as successor,
            pause_processes(reader.get_processes()),
        ):
            (successor.path / "file").write_bytes(b"new")
            duration = time.monotonic() - start_time

    assert duration < FAILOVER_SECONDS


@pytest.mark.parametrize("is_takeover", [False, True])
def test_takeover_beside_a_read_lease_keeps_the_leader(start_cluster, is_takeover):
    """A new leader restarts the lease, for which the first write can then wait in full."""
    cluster = start_cluster(3, uses_namespaces=True)
    cluster.create_volume("files")
    leader = cluster.get_leader("files")
    first_follower, second_follower = sorted(set(cluster.hosts) - {leader})
    with ExitStack() as stack, ExitStack() as writer_stack:
        writer = writer_stack.enter_context(mount_volume(cluster.hosts[leader], "files"))
        (writer.path / "file").write_bytes(b"old")
        reader = stack.enter_context(
            mount_volume(cluster.hosts[first_follower], "files", "--read-only", "--lease-reads")
        )
        file = stack.enter_context((reader.path / "file").open("rb", buffering=0))
        assert file.read() == b"old"
        if is_takeover:
            writer_stack.enter_context(pause_processes(writer.get_processes()))
        else:
            writer_stack.close()
        with mount_volume(cluster.hosts[second_follower], "files", "--wait", "20s") as successor:
            (successor.path / "file").write_bytes(b"new")
            assert os.pread(file.fileno(), 3, 0) == b"new"
            assert cluster.get_leader("files") == (leader if is_takeover else second_follower)


def test_write_ends_within_10_s_if_the_last_follower_drops_large_packets(start_cluster):
    cluster = start_cluster(3, uses_namespaces=True)
    cluster.create_volume("files")
    leader = cluster.get_leader("files")
    lost_follower, last_follower = sorted(set(cluster.hosts) - {leader})
    with mount_volume(cluster.hosts[leader], "files") as writer:
        cluster.kill_anchors(lost_follower)
        time.sleep(4)
        with cluster.drop_packets([(leader, last_follower)], min_length=1400):
            process, _ = cluster.spawn(
                "if=/dev/urandom", f"of={writer.path}/file", "bs=16k", "count=1", program=Path("dd")
            )
            time.sleep(FAILOVER_SECONDS + 2)
            has_ended = process.poll() is not None
        process.wait(2 * FAILOVER_SECONDS)
    assert has_ended
