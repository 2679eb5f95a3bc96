"""Connections that never finish their handshakes do not make an idle root leader overloaded."""

import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.namespace_cluster import PORT, get_ip_address
from harness.programs import run_command
from harness.waiting import FAILOVER_SECONDS, assert_duration_below, wait_until

HOLD_IDLE_CONNECTIONS = """
import collections, socket, sys, time
connections = collections.deque(maxlen=2)
while True:
    connections.append(socket.create_connection((sys.argv[1], int(sys.argv[2]))))
    time.sleep(0.2)
"""
# The leader needs a backlog of 1 s and 32 answers to report an overload.
BACKLOG_SECONDS = 3
ANSWER_COUNT = 64


@pytest.mark.long_fault
def test_broken_path_to_the_root_leader_is_bypassed_beside_idle_connections(start_cluster):
    cluster = start_cluster(3, "128MiB", uses_namespaces=True)
    cluster.create_volume("disk", kind="block", size="1MiB")
    leader = next(node["name"] for node in cluster.list_nodes() if node["root_leader"])
    client_host, other_host = (host for name, host in cluster.hosts.items() if name != leader)
    rule = f"ip saddr {get_ip_address(leader)} tcp sport {PORT} meta length gt 1400 drop"
    for index in range(30):  # So that the listing needs a full packet.
        cluster.create_volume(f"volume-{index}", kind="block", size="1MiB")
    answers, is_done = [], threading.Event()

    def send_lookups():
        while not is_done.wait(0.02):
            answers.append(other_host.get_volume_info("disk"))

    holder = subprocess.Popen([*other_host.command_prefix, sys.executable, "-c",
                               HOLD_IDLE_CONNECTIONS, get_ip_address(leader), str(PORT)])
    with holder, ThreadPoolExecutor() as executor:
        try:
            lookups = executor.submit(send_lookups)
            wait_until(lambda: len(answers) >= ANSWER_COUNT, "the leader had answered", timeout=60)
            time.sleep(BACKLOG_SECONDS)
            chain = f"chain input {{ type filter hook input priority 0; {rule}; }};"
            run_command(*client_host.command_prefix, "nft", f"table ip faults {{ {chain} }}")
            with assert_duration_below(FAILOVER_SECONDS, "the listing"):
                assert len(client_host.run_json("volume", "list")) == 31
        finally:
            is_done.set()
            holder.kill()
    lookups.result()
