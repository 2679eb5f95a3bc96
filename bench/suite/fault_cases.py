"""R1 to R3: the stall, errors and elections of a volume under load when one fault hits it."""

import contextlib
import functools
import json
import os
import signal
import subprocess
import time
from dataclasses import dataclass
from typing import Any

from suite.cluster import Client, Cluster
from suite.environment import COMMAND_TIMEOUT_SECONDS, BenchmarkError, Settings, stop_process
from suite.samples import Sample, Systems, bind_new_stack

CLUSTER_SIZE = 5
OPERATIONS_PER_SECOND = 5000
FAULT_DELAY_SECONDS = 0.5
SMALL_VOLUME_MIB = 128


@dataclass(frozen=True)
class Fault:
    target_role: str  # "leader", "follower" or "all".
    pid_field: str  # Of `ramvol node list`.
    signal_number: signal.Signals
    load_seconds: float

    def select_nodes(self, volume_info: Any) -> list[str]:
        leader = volume_info["leader"]
        followers = [replica["node"] for replica in volume_info["replicas"]
                     if replica["node"] != leader]
        return {"leader": [leader], "follower": followers[:1], "all": [leader, *followers]}[
            self.target_role]


# An election that a restart provokes would come within 1.5 s, so the load outlasts that.
FAULTS = {
    "kill leader daemon": Fault("leader", "daemon_pid", signal.SIGKILL, 2.5),
    "kill follower daemon": Fault("follower", "daemon_pid", signal.SIGKILL, 2.5),
    "kill all daemons": Fault("all", "daemon_pid", signal.SIGKILL, 2.5),
    "kill leader anchor": Fault("leader", "anchor_pid", signal.SIGKILL, 2.5),
    "pause leader": Fault("leader", "daemon_pid", signal.SIGSTOP, 3.5),
}


@dataclass(frozen=True)
class FaultRun:
    report: Any  # The JSON of `ramvol bench`.
    fault_seconds: float  # From the start of the measured period to the first signal.
    election_count: int


def start_load(
    cluster: Client, stack: contextlib.ExitStack, volume_name: str, seconds: float,
    *options: object
) -> subprocess.Popen[str]:
    """Start `ramvol bench`, and return at the start of its measured period."""
    command = cluster.build_command(
        "bench", "--json", "--volume", volume_name, "--overwrite", "--rate", OPERATIONS_PER_SECOND,
        "--read-ratio", 0.5, "--readers", 1, "--warm-up", "200ms", "--duration", seconds, *options)
    process = stack.enter_context(
        subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True))
    stack.callback(stop_process, process)
    assert process.stderr is not None
    line = ""
    for line in process.stderr:
        if line.startswith("Measuring"):
            return process
    raise BenchmarkError(f"`ramvol bench` ended before its measured period: {line}")


def run_fault(
    settings: Settings, fault: Fault, stack: contextlib.ExitStack, *options: object
) -> FaultRun:
    """Inject `fault` into a new cluster under load. `options` go to `ramvol bench`."""
    is_restart = (fault.pid_field, fault.signal_number) == ("daemon_pid", signal.SIGKILL)
    cluster = Cluster(settings, stack, CLUSTER_SIZE)
    volume_name = cluster.create_volume(
        "block", settings.resident_mib if is_restart else SMALL_VOLUME_MIB)
    pids = {node["name"]: node[fault.pid_field] for node in cluster.read_report("node", "list")}
    load = start_load(cluster, stack, volume_name, fault.load_seconds, *options)
    info_before = cluster.read_report("volume", "info", volume_name)
    time.sleep(FAULT_DELAY_SECONDS)
    fault_time = time.time()
    for node_name in fault.select_nodes(info_before):
        os.kill(pids[node_name], fault.signal_number)
        if fault.signal_number == signal.SIGSTOP:
            stack.callback(os.kill, pids[node_name], signal.SIGCONT)
    output, messages = load.communicate(timeout=COMMAND_TIMEOUT_SECONDS)
    if not output or json.loads(output)["violation_count"] != 0:
        raise BenchmarkError(f"`ramvol bench` exited with code {load.returncode}: {messages}")
    report = json.loads(output)
    info_after = cluster.read_report("volume", "info", volume_name)
    return FaultRun(report, fault_time - report["start_unix_seconds"],
                    info_after["raft_term"] - info_before["raft_term"])


def sample_fault(settings: Settings, fault: Fault, stack: contextlib.ExitStack) -> Sample:
    run = run_fault(settings, fault, stack)
    return {
        "stall_ms": run.report["longest_stall_ms"],
        "error_count": run.report["error_count"],
        "election_count": run.election_count,
    }


def prepare_fault_case(fault: Fault, settings: Settings, stack: contextlib.ExitStack) -> Systems:
    return {"ramvol": bind_new_stack(functools.partial(sample_fault, settings, fault))}
