"""A leader whose link drops packets at random, while its heartbeats still pass."""

import os
import time

import pytest

from harness.clients import attach_client
from harness.waiting import FAILOVER_SECONDS


def write_within_failover(writer):
    start_time = time.monotonic()
    writer.write_bytes(0, os.urandom(1 << 20))
    assert time.monotonic() - start_time < FAILOVER_SECONDS


def write_beside_packet_loss(start_cluster, is_inbound_only, **loss):
    cluster = start_cluster(4, "256MiB", uses_namespaces=True)
    cluster.create_volume("v", kind="block", size="8MiB")
    leader = cluster.get_leader("v")
    (client_node,) = set(cluster.hosts) - set(cluster.get_replica_nodes("v"))
    links = cluster.get_links_across([leader])
    links = [link for link in links if link[1] == leader or not is_inbound_only]

    with (
        attach_client(cluster.hosts[client_node], "v", "nbd", "write") as writer,
        cluster.drop_packets(links, **loss),
    ):
        for _ in range(10):
            write_within_failover(writer)


@pytest.mark.long_fault
def test_leader_that_receives_no_large_packets_is_replaced(start_cluster):
    write_beside_packet_loss(start_cluster, is_inbound_only=True, min_length=1400)


@pytest.mark.long_fault
@pytest.mark.parametrize("is_inbound_only", [False, True])
def test_leader_on_lossy_link_is_replaced(start_cluster, is_inbound_only):
    write_beside_packet_loss(start_cluster, is_inbound_only, percent=30)
