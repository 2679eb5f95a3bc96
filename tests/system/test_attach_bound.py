"""An attach without a majority fails within the bound, also after a slow lookup."""

import time

import pytest

from harness.programs import EXIT_CODES
from harness.waiting import FAILOVER_SECONDS, assert_duration_below, wait_until

ROOT_OUTAGE_SECONDS = 4


@pytest.mark.long_fault
def test_lookup_counts_against_the_timeout_of_the_attach(cluster, tmp_path):
    wait_until(lambda: len(cluster.get_root_voters()) == 5, "the root had 5 voters")
    cluster.create_volume("disk", kind="block")
    nodes, replica_names = cluster.list_nodes(), cluster.get_replica_nodes("disk")
    follower_names = [node["name"] for node in nodes if not node["root_leader"]]
    paused_names = [name for name in follower_names if name in replica_names][:2]
    third_name = next(name for name in follower_names if name not in paused_names)
    commands = [
        ("read", "disk"),
        ("write", "disk"),
        ("nbd", "disk", "--socket", cluster.make_path("nbd.sock")),
        ("mount", "disk", tmp_path),
    ]
    with cluster.pause_daemons(*paused_names):
        with assert_duration_below(FAILOVER_SECONDS, "the attaches"):
            with cluster.pause_daemons(third_name):
                processes = [cluster.spawn(*command)[0] for command in commands]
                time.sleep(ROOT_OUTAGE_SECONDS)
            exit_codes = [process.wait(30) for process in processes]
    assert exit_codes == [EXIT_CODES["no_quorum"]] * len(commands)
