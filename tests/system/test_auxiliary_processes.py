"""The daemon's populator and the holder of its address space. No promise depends on either."""

import os
import re
from pathlib import Path

import pytest

from harness.processes import (
    AUXILIARY_PROCESS_NAMES, kill_processes, list_children, pause_processes, wait_for_exit
)
from harness.waiting import wait_until

NODE_NAMES = ("node-0", "node-1", "node-2")


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(3, "256MiB")
    cluster.create_volume("disk", kind="block")
    return cluster


def get_auxiliary_processes(cluster, process_name):
    def find_processes():
        daemons = map(cluster.get_daemon, NODE_NAMES)
        children = [child for daemon in daemons for child in list_children(daemon)]
        processes = [child for child in children if child.name() == process_name]
        return len(processes) == len(NODE_NAMES) and processes

    return wait_until(find_processes, f"each daemon had a {process_name}")


def get_segment_permissions(process):
    mappings = Path(f"/proc/{process.pid}/maps").read_text()
    return re.findall(r" ([-r][-w]-s) .*ramvol-segment", mappings)


def check_write_and_read(cluster):
    data = os.urandom(16 << 20)
    cluster.write_volume("disk", data)
    assert cluster.read_volume("disk", len(data)) == data


def test_restart_does_not_wait_for_the_teardown_of_the_old_address_space(cluster):
    holders = get_auxiliary_processes(cluster, "ramvol-unmap")
    with pause_processes(holders):
        cluster.kill_daemons(*NODE_NAMES)
        check_write_and_read(cluster)
        assert [get_segment_permissions(holder) for holder in holders] == [["rw-s"]] * 3
    wait_for_exit(holders)


def test_populator_cannot_store_and_is_not_waited_for(cluster):
    populators = get_auxiliary_processes(cluster, "ramvol-populate")
    for populator in populators:
        wait_until(lambda: get_segment_permissions(populator) == ["r--s"], "it mapped the segment")
    with pause_processes(populators):
        check_write_and_read(cluster)


@pytest.mark.parametrize("process_name", AUXILIARY_PROCESS_NAMES)
def test_daemon_survives_the_loss_of_an_auxiliary_process(cluster, process_name):
    kill_processes(get_auxiliary_processes(cluster, process_name))
    check_write_and_read(cluster)
    assert [node["generation"] for node in cluster.list_nodes()] == [1, 1, 1]


def test_anchor_reaps_the_auxiliary_processes_of_a_killed_daemon(cluster):
    for process_name in AUXILIARY_PROCESS_NAMES:
        processes = get_auxiliary_processes(cluster, process_name)
        with pause_processes(processes):
            cluster.kill_daemons(*NODE_NAMES)
            anchor_pids = [cluster.anchors[name].pid for name in NODE_NAMES]
            wait_until(lambda: [process.ppid() for process in processes] == anchor_pids, "adopted")
        wait_until(lambda: not any(process.is_running() for process in processes), "reaped")
