"""An open loop above the rate of one node's link. It is slowed down, and hides no outage."""

import json
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.clients import VolumeError, attach_client
from harness.waiting import FAILOVER_SECONDS, wait_until

DURATION_SECONDS = 20
MIX_MEAN_BYTES = 184 * 1024


def get_handed_over_ids(cluster):
    text = "".join((cluster.directory / f"{name}.log").read_text() for name in cluster.anchors)
    return set(re.findall(r"volume_id=(\d+) \S+ campaigns by transfer", text))


def count_elections(cluster):
    """Leave out the first handover of each volume."""
    volumes = cluster.run_json("volume", "list")
    handed_over_ids = get_handed_over_ids(cluster)
    return sum(
        volume["raft_term"] - 1 - (str(volume["volume_id"]) in handed_over_ids)
        for volume in volumes
    )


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
    # The load can catch up once the saturated node has handed all of its volumes over.
    assert report["unsent_count"] > 0 or len(get_handed_over_ids(cluster)) >= volume_count, (
        "the load did not saturate the link")


def repeat_until_error(operation, *arguments):
    """Return the time of the first error."""
    with pytest.raises(VolumeError):
        while True:
            operation(*arguments)
    return time.monotonic()


@pytest.mark.long_fault
@pytest.mark.parametrize("is_client_local", [False, True])
def test_loss_of_majority_on_saturated_link_is_reported_within_10_s(start_cluster, is_client_local):
    cluster = start_cluster(5, "1GiB", uses_namespaces=True)
    client_host = cluster.hosts["node-0"] if is_client_local else cluster
    cluster.create_volume("v", "--near", "node-0", kind="block", size="8MiB")
    followers = set(cluster.get_replica_nodes("v")) - {"node-0"}
    _, log_path = client_host.spawn(
        "bench", "--size", "mix", "--rate", 200, "--max-in-flight", 120, "--volumes", 40,
        "--volume-size", "1MiB", "--zipf", 0, "--near", "node-0", "--read-ratio", 0.5,
        "--no-read-back", "--duration", "60s",
    )
    wait_until(lambda: "Measuring" in log_path.read_text(), "the load had started", timeout=60)
    with (
        ThreadPoolExecutor() as executor,
        attach_client(client_host, "v", "nbd", "write") as writer,
        attach_client(client_host, "v", "api", "read") as reader,
    ):
        cluster.limit_rate("node-0", 3 * 10**6)
        error_times = [
            executor.submit(repeat_until_error, writer.write_bytes, 0, b"x" * 2**20),
            executor.submit(repeat_until_error, reader.read_bytes, 0, 2**18),
        ]
        time.sleep(12)  # Longer than a timeout, so the clients are deferring theirs.
        loss_time = time.monotonic()
        with cluster.pause_daemons(*followers):
            delays = [error_time.result(30) - loss_time for error_time in error_times]

    assert all(0 < delay < FAILOVER_SECONDS for delay in delays), delays
