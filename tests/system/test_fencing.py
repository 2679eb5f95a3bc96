"""A leader and a writer that were paused for 12 s have both lost their roles."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from harness.clients import VolumeError, attach_client, get_volume_kind
from harness.processes import pause_processes
from harness.waiting import FAILOVER_SECONDS, assert_duration_below, sleep_until

PAUSE_SECONDS = 12
WRITERS = [
    ("api",),
    ("api", "--skip-deadline-check"),
    ("nbd",),
    ("mount",),
    ("mount", "--write-back"),
]


def assert_expired(operation, *arguments):
    with pytest.raises(VolumeError) as error:
        operation(*arguments)
    assert error.value.name == "expired"


@pytest.mark.parametrize("first_operation", ["write", "read"])
@pytest.mark.parametrize("writer_arguments", WRITERS, ids="".join)
def test_paused_leader_and_writer_are_both_replaced(cluster, writer_arguments, first_operation):
    interface, *options = writer_arguments
    cluster.create_volume("v", kind=get_volume_kind(interface))
    with contextlib.ExitStack() as exit_stack:
        executor = exit_stack.enter_context(ThreadPoolExecutor())
        writer = exit_stack.enter_context(attach_client(cluster, "v", interface, "write", *options))
        reader = exit_stack.enter_context(attach_client(cluster, "v", interface, "read"))
        writer.write_bytes(0, b"old")
        assert writer.read_bytes(0, 3) == reader.read_bytes(0, 3) == b"old"
        initial_info = cluster.get_volume_info("v")
        late_operations = [(writer.write_bytes, 0, b"expired"), (writer.read_bytes, 0, 3)]
        if first_operation == "read":
            late_operations.reverse()

        pause_time = time.monotonic()
        with pause_processes([*writer.processes, cluster.get_daemon(initial_info["leader"])]):
            with assert_duration_below(FAILOVER_SECONDS, "the successor's first write"):
                successor = exit_stack.enter_context(
                    attach_client(cluster, "v", interface, "write")
                )
                successor.write_bytes(0, b"new")
            assert reader.read_bytes(0, 3) == b"new"
            # The request is already waiting when the writer resumes.
            first_result = executor.submit(assert_expired, *late_operations[0])
            sleep_until(pause_time + PAUSE_SECONDS)

        for _ in range(200):
            assert reader.read_bytes(0, 7) == b"new\0\0\0\0"
        first_result.result()
        assert_expired(*late_operations[1])
        successor.write_bytes(7, b"!")
        assert reader.read_bytes(0, 8) == b"new\0\0\0\0!"
        final_info = cluster.get_volume_info("v")
        assert final_info["writer_term"] == initial_info["writer_term"] + 1
        assert final_info["raft_term"] > initial_info["raft_term"]
        assert {replica["node"] for replica in final_info["replicas"]} == {
            replica["node"] for replica in initial_info["replicas"]
        }


@pytest.mark.parametrize("has_successor", [True, False])
def test_daemon_refuses_late_write_that_client_does_not_check(cluster, has_successor):
    cluster.create_volume("v", kind="block")
    replica_nodes = cluster.get_replica_nodes("v")
    with (
        ThreadPoolExecutor() as executor,
        attach_client(cluster, "v", "api", "write", "--skip-deadline-check") as writer,
        contextlib.ExitStack() as daemon_pause,
    ):
        writer.write_bytes(0, b"old")
        pause_time = time.monotonic()
        with pause_processes(writer.processes):
            if has_successor:
                cluster.run("write", "v", "--wait", "20s", input=b"new")
            sleep_until(pause_time + PAUSE_SECONDS)
            daemon_pause.enter_context(cluster.pause_daemons(*replica_nodes))

        # While no daemon answers, the write waits: so the refusal does not come from the client.
        late_write = executor.submit(assert_expired, writer.write_bytes, 0, b"expired")
        assert wait([late_write], timeout=0.5).not_done
        daemon_pause.close()
        late_write.result()

    assert cluster.read_volume("v", 7) == (b"new" if has_successor else b"old") + bytes(4)
