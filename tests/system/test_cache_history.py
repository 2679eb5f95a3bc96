"""Long histories of cache jobs alone, also while their layers are lost."""

import json
import random
import time

import pytest

from harness.cache_job import read_clock
from harness.cache_workload import CacheLoad, CacheWorkload
from harness.fault_injector import FaultInjector
from harness.history import History
from harness.leftovers import assert_deletion_frees_everything, assert_no_leftovers
from harness.waiting import wait_until

pytestmark = pytest.mark.timeout(0)  # The duration is an option, and every wait has a timeout.


def inject_no_fault(cluster, history, seconds):
    time.sleep(seconds)


def inject_node_faults(cluster, history, seconds):
    FaultInjector(cluster, history).inject_faults(seconds)


def lose_volumes(cluster, history, seconds):
    """Kill the anchors of a sealed volume, but only a minority of the root's voters."""

    def has_five_root_voters():
        nodes = cluster.list_nodes()
        return sum(node["root_voter"] and node["state"] == "up" for node in nodes) == 5

    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        time.sleep(random.uniform(1, 8))
        volumes = cluster.run_json("volume", "list", "--state", "healthy")
        sealed_volumes = [volume for volume in volumes if volume["sealed"]]
        if not sealed_volumes:
            continue
        node_names = [replica["node"] for replica in random.choice(sealed_volumes)["replicas"]]
        if set(node_names) <= set(cluster.get_root_voters()) or random.random() < 0.3:
            node_names.pop()
        start_time = read_clock()
        cluster.kill_anchors(*node_names)
        for name in node_names:
            cluster.start_node(name)
        wait_until(has_five_root_voters, "the root group was rebuilt", 60)
        history.add_event("loss", start_time, read_clock())


@pytest.mark.long_fault
@pytest.mark.parametrize("max_file_size", [64 << 10, 8 << 20], ids=["small", "large"])
@pytest.mark.parametrize("inject_faults", [inject_no_fault, inject_node_faults, lose_volumes])
def test_cache_history_violates_no_promise(
    start_cluster, is_full_size, request, inject_faults, max_file_size
):
    if not is_full_size and (inject_faults, max_file_size) != (lose_volumes, 64 << 10):
        pytest.skip("needs --full-size; test_history.py has a short variant")
    cluster = start_cluster(9 if inject_faults is lose_volumes else 5, "4GiB", uses_namespaces=True)
    history = History(cluster.make_path("history"))
    load = CacheLoad(runner_count=8, mean_gap_seconds=0.05, max_file_size=max_file_size)
    caches = CacheWorkload(cluster.hosts, history, load)
    seconds = request.config.getoption("--history-seconds") if is_full_size else 10

    with caches.run_jobs():
        inject_faults(cluster, history, seconds)
    caches.read_every_key()

    counts = history.check_caches()
    print(json.dumps(counts | caches.counts, indent=2))
    assert counts["cache.job.published"] > 0
    if inject_faults is not lose_volumes:
        assert_no_leftovers(cluster)
    assert_deletion_frees_everything(cluster)
