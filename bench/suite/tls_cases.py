"""S10 and R6: writes and a rebuild with TLS, which is the default between machines."""

import contextlib
import functools
import json
import os
import signal
import statistics
import time
from typing import Any

from suite.api_cases import SATURATION, sample_ramvol
from suite.cluster import Client
from suite.environment import (COMMAND_TIMEOUT_SECONDS, BenchmarkError, Settings, create_directory,
                               wait_until)
from suite.fault_cases import start_load
from suite.network import REPLICA_COUNT, Host
from suite.ramvol_storage import FIRST_PORT, write_secret
from suite.samples import Sample, Systems, bind_new_stack

VOLUME_COUNT = 9
BASELINE_SECONDS = 2
REBUILD_LOAD_SECONDS = 36  # Before the finalization, a copy starts only after 20 s.
POLL_SECONDS = 0.05


def start_cluster(settings: Settings, stack: contextlib.ExitStack, node_count: int, tls: str,
                  first_port: int = FIRST_PORT) -> Client:
    """`ramvol cluster up` has no option for the TLS policy. The client is on the same host."""
    directory = create_directory(stack)
    host = Host(0, "127.0.0.1", settings.cpus)
    secret_path = write_secret(directory / "secret", os.urandom(32), user_id=0)
    ports = range(first_port, first_port + node_count)
    seeds = [f"{host.address}:{port}" for port in ports]
    for index, port in enumerate(ports):
        host.start_server(stack, port, settings.get_program("bin/ramvol-anchor"), "--name",
                          f"node-{index}", "--failure-domain", index, "--listen", seeds[index],
                          *(f"--seed={seed}" for seed in seeds), "--secret-file", secret_path,
                          "--segment-size", "64GiB", "--allow-overcommit", "--tls", tls)
    config_path = directory / "client.toml"
    config_path.write_text(f'seeds = {seeds}\nsecret_file = "{secret_path}"\ntls = "{tls}"\n')
    client = Client(settings.get_program("bin/ramvol"), config_path)
    client.run_ramvol("cluster", "init")
    wait_until(lambda: len(client.read_report("node", "list")) == node_count, "all nodes joined")
    return client


def prepare_write_case(settings: Settings, stack: contextlib.ExitStack) -> Systems:
    """Three nodes, which each store every write and lead a third of the volumes."""
    options = ("--size", "mix", "--threads", REPLICA_COUNT, "--zipf", 0, "--volumes", VOLUME_COUNT,
               "--depth", *SATURATION["mix"].ramvol_depths,
               "--volume-size", f"{settings.working_set_mib // VOLUME_COUNT}MiB",
               *(f"--near=node-{index}" for index in range(REPLICA_COUNT)))
    return {name: functools.partial(
        sample_ramvol, settings,
        start_cluster(settings, stack, REPLICA_COUNT, tls, FIRST_PORT + index * REPLICA_COUNT),
        settings.cpus, "writes", *options)
        for index, (name, tls) in enumerate((("ramvol", "always"), ("plaintext", "never")))}


def wait_for_new_replica(client: Client, name: str, old_nodes: set[str],
                         must_be_current: bool) -> float:
    """Return the Unix time at which the root first listed it."""
    deadline = time.time() + REBUILD_LOAD_SECONDS
    while time.time() < deadline:
        for replica in client.read_report("volume", "info", name)["replicas"]:
            if replica["node"] not in old_nodes and (replica["condition"] == "current"
                                                     or not must_be_current):
                return time.time()
        time.sleep(POLL_SECONDS)
    raise BenchmarkError(f"volume={name} was not rebuilt within {REBUILD_LOAD_SECONDS} s")


def get_median_p99_us(report: Any, start_time: float, end_time: float) -> float:
    """Return the median over the intervals that start between the two Unix times."""
    return float(statistics.median(
        interval["p99_us"] for interval in report["series"]
        if start_time <= report["start_unix_seconds"] + interval["start_seconds"] < end_time))


def sample_rebuild(settings: Settings, stack: contextlib.ExitStack) -> Sample:
    """Kill the anchor of a follower, while the volume serves small reads and writes."""
    client = start_cluster(settings, stack, REPLICA_COUNT + 3, "always")
    size_mib = 2 * settings.resident_mib
    name = client.create_volume("block", size_mib)
    load = start_load(client, stack, name, REBUILD_LOAD_SECONDS, "--series", "100ms")
    info = client.read_report("volume", "info", name)
    old_nodes = {replica["node"] for replica in info["replicas"]}
    anchor_pid = next(node["anchor_pid"] for node in client.read_report("node", "list")
                      if node["name"] in old_nodes - {info["leader"]})
    time.sleep(BASELINE_SECONDS)
    kill_time = time.time()
    os.kill(anchor_pid, signal.SIGKILL)
    start_time = wait_for_new_replica(client, name, old_nodes, must_be_current=False)
    end_time = wait_for_new_replica(client, name, old_nodes, must_be_current=True)
    output, messages = load.communicate(timeout=COMMAND_TIMEOUT_SECONDS)
    if load.returncode != 0:
        raise BenchmarkError(f"`ramvol bench` exited with code {load.returncode}: {messages}")
    report = json.loads(output)
    return {"start_s": start_time - kill_time,
            "gigabytes_per_second": size_mib * 2**20 / 1e9 / (end_time - start_time),
            "p99_ratio": (get_median_p99_us(report, start_time, end_time)
                          / get_median_p99_us(report, 0, kill_time))}


def prepare_rebuild_case(settings: Settings, stack: contextlib.ExitStack) -> Systems:
    return {"ramvol": bind_new_stack(functools.partial(sample_rebuild, settings))}
