"""An open loop above the rate of one node's link. It is slowed down, and nothing fails."""

import json
import subprocess
import time

import pytest

from harness.waiting import wait_until

DURATION_SECONDS = 20
MIX_MEAN_BYTES = 184 * 1024


def count_elections(cluster):
    return sum(volume["raft_term"] - 1 for volume in cluster.run_json("volume", "list"))


# The limited node leads every volume. Each thread of the load is a client with its own connections.
@pytest.mark.parametrize(
    ("megabytes_per_second", "volume_count", "client_count", "is_client_local", "read_ratio"),
    [
        (5, 100, 1, False, 0),
        (5, 40, 40, False, 0),
        (5, 40, 40, True, 0),
        (5, 100, 1, False, 1),
        (5, 40, 40, False, 0.5),
        (50, 300, 1, True, 0),
        (20, 300, 4, False, 0.5),
    ],
)
def test_saturated_link_causes_no_error_or_election(
    start_cluster, is_full_size, megabytes_per_second, volume_count, client_count, is_client_local,
    read_ratio,
):
    if not is_full_size:
        pytest.skip("needs --full-size")
    cluster = start_cluster(5, "4GiB", uses_namespaces=True)
    client_host = cluster.hosts["node-0"] if is_client_local else cluster
    rate = 3 * megabytes_per_second * 10**6 // MIX_MEAN_BYTES + 2 * volume_count
    load, log_path = client_host.spawn(
        "bench", "--size", "mix", "--rate", rate,
        "--max-in-flight", 3 * volume_count // client_count,
        "--volumes", volume_count, "--volume-size", "1MiB", "--zipf", 0, "--near", "node-0",
        "--threads", client_count, "--read-ratio", read_ratio, "--no-read-back",
        "--duration", f"{DURATION_SECONDS}s", "--json", stdout=subprocess.PIPE,
    )
    wait_until(lambda: "Measuring" in log_path.read_text(), "the load had started", timeout=60)
    cluster.limit_rate("node-0", megabytes_per_second * 10**6)
    time.sleep(DURATION_SECONDS / 2)
    cluster.kill_daemons("node-0")
    time.sleep(DURATION_SECONDS / 2 - 2)
    election_count = count_elections(cluster)
    report = json.loads(load.communicate(timeout=120)[0])

    assert (report["errors"], report["violations"], election_count) == ({}, {}, 0)
    assert report["unsent_count"] > 0, "the load did not saturate the link"
