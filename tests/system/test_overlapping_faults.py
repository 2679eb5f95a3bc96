"""Two overlaps that the fleet's default plan avoids, or that the history checker permits."""

import os
import re
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.known_issues import mark_known_issue
from harness.programs import RAMVOLD
from harness.waiting import wait_until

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


@mark_known_issue("a call on a mount can wait for each of two outages in a row")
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
