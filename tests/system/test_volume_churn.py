"""Deleted volumes give all their memory back."""

import os
import random
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.clients import start_api_client
from harness.history import run_checked_load
from harness.waiting import repeat_in_background, wait_until

CLIENT_COUNT = 4


def get_memory_use(cluster):
    return {
        node["name"]: (node["used_bytes"], node["reserved_bytes"], node["replica_count"])
        for node in cluster.list_nodes()
    }


@pytest.mark.timeout(1800)
def test_memory_returns_after_create_write_delete_cycles(cluster, is_full_size):
    cycle_count = 10_000 if is_full_size else 600
    initial_memory_use = get_memory_use(cluster)
    volume = cluster.create_volume("job", kind="block")

    def run_cycles(client_index):
        with start_api_client(cluster) as client:
            for cycle in range(client_index, cycle_count, CLIENT_COUNT):
                name = f"cycle-{cycle}"
                data = os.urandom(random.randint(1, 65536))
                offset = random.randrange(8 << 20)
                client.run_command("create", name, 16 << 20)
                client.run_command("attach", name, "write", 0)
                client.write_bytes(offset, data)
                # The bytes around the write show whether a reused page leaks old data.
                assert client.read_bytes(offset, len(data) + 4096) == data + bytes(4096)
                client.run_command("release")
                client.run_command("delete", name)

    def kill_random_daemons():
        cluster.kill_daemons(*random.sample(list(cluster.anchors), random.randint(1, 3)))

    with (
        run_checked_load(cluster, [volume]),
        repeat_in_background(kill_random_daemons, interval=0.5),
        ThreadPoolExecutor(CLIENT_COUNT) as executor,
    ):
        list(executor.map(run_cycles, range(CLIENT_COUNT)))

    cluster.run("volume", "delete", volume)
    assert cluster.run_json("volume", "list") == []
    try:
        wait_until(lambda: get_memory_use(cluster) == initial_memory_use, "memory was released")
    finally:
        assert get_memory_use(cluster) == initial_memory_use
