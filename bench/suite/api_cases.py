"""S4 to S7: the client API, against Valkey and the replication probe."""

import contextlib
import functools
import json
from dataclasses import dataclass
from typing import Any

from suite.cluster import Client, Cluster
from suite.environment import Settings, restrict_cpus, run_command
from suite.samples import Sample, Systems
from suite.valkey import Valkey

WARM_UP = "300ms"
CPUS_PER_SHARD = 4  # A client, a leader and two followers.
VOLUMES_PER_SHARD = 8
SIZE_BYTES = {"4KiB": 4096, "mix": 184 * 1024, "1MiB": 1024 * 1024}  # The mean, for the mix.


@dataclass(frozen=True)
class Concurrency:
    """The settings at which each system saturates one shard."""

    ramvol_depths: tuple[int, ...]
    valkey_batches: tuple[tuple[int, int], ...]  # Connection count and depth.
    probe_batch_count: int


SATURATION = {
    "4KiB": Concurrency((256,), ((8, 16), (16, 32)), 32),
    "mix": Concurrency((8,), ((8, 1),), 1),
    "1MiB": Concurrency((2,), ((2, 1),), 1),
}


def convert_report(report: Any, operation_type: str) -> Sample:
    """Reduce the JSON of `ramvol bench` or of the Valkey driver."""
    operations = report[operation_type]
    return {
        "p50_us": operations["p50_us"],
        "p99_us": operations["p99_us"],
        "thousands_per_second": operations["per_second"] / 1e3,
        "gigabytes_per_second": operations["bytes_per_second"] / 1e9,
        "cpu_us": report["cpu"]["us_per_operation"],
    }


def get_period_options(settings: Settings) -> tuple[object, ...]:
    return ("--warm-up", WARM_UP, "--duration", settings.seconds)


def sample_ramvol(
    settings: Settings, cluster: Client, cpus: list[int], operation_type: str, *options: object
) -> Sample:
    with restrict_cpus(cpus):
        report = cluster.read_report("bench", *get_period_options(settings), *options,
                                     "--read-ratio", int(operation_type == "reads"))
    return convert_report(report, operation_type)


def sample_valkey(
    settings: Settings, valkey: Valkey, cpus: list[int], operation_type: str, *options: object
) -> Sample:
    with restrict_cpus(cpus):
        report = valkey.run_driver(*get_period_options(settings), *options,
                                   "--operation", operation_type)
    return convert_report(report, operation_type)


def sample_probe(settings: Settings, *options: object) -> Sample:
    output = run_command(settings.get_program("bench/replication_probe"), *options)
    return convert_report(json.loads(output), "writes")


def start_valkey(
    settings: Settings, stack: contextlib.ExitStack, shard_count: int, *key_options: object
) -> Valkey:
    valkey = Valkey(settings, stack, shard_count)
    valkey.run_driver(*key_options, "--operation", "prefill", "--connections", 4 * shard_count,
                      "--depth", 16)
    return valkey


def get_shard_count(settings: Settings) -> int:
    return max(len(settings.cpus) // CPUS_PER_SHARD, 1)


def get_fleet_options(settings: Settings) -> tuple[object, ...]:
    volume_count = VOLUMES_PER_SHARD * get_shard_count(settings)
    return ("--volumes", volume_count,
            "--volume-size", f"{max(settings.working_set_mib // volume_count, 1)}MiB")


def prepare_latency_case(size: str, settings: Settings, stack: contextlib.ExitStack) -> Systems:
    """Depth 1. A cross-core wake-up can cost more than a write, so one CPU is also tried."""
    working_set = f"{settings.working_set_mib // 4}MiB"
    placements = {"all CPUs": settings.cpus}
    if size == "4KiB":
        placements["1 CPU"] = settings.cpus[-1:]
    systems: Systems = {}
    for name, cpus in placements.items():
        with restrict_cpus(cpus):
            systems[f"ramvol/{name}"] = functools.partial(
                sample_ramvol, settings, Cluster(settings, stack, 3), cpus, "writes",
                "--size", size, "--volume-size", working_set)
            if settings.has_peers:
                key_options = ("--size", size, "--working-set", working_set)
                systems[f"valkey/{name}"] = functools.partial(
                    sample_valkey, settings, start_valkey(settings, stack, 1, *key_options), cpus,
                    "writes", *key_options)
    if settings.has_peers:
        can_spin = len(settings.cpus) >= CPUS_PER_SHARD
        systems["probe"] = functools.partial(sample_probe, settings, "--size", SIZE_BYTES[size],
                                             *(["--spin"] if can_spin else []))
    return systems


def prepare_valkey_systems(
    settings: Settings, stack: contextlib.ExitStack, operation_type: str, size: str,
    batches: tuple[tuple[int, int], ...]
) -> Systems:
    shard_count = get_shard_count(settings)
    key_options = ("--size", size, "--working-set", f"{settings.working_set_mib}MiB")
    valkey = start_valkey(settings, stack, shard_count, *key_options)
    return {
        f"valkey/{connection_count * shard_count}x{depth}": functools.partial(
            sample_valkey, settings, valkey, settings.cpus, operation_type, *key_options,
            "--connections", connection_count * shard_count, "--depth", depth)
        for connection_count, depth in batches
    }


def prepare_throughput_case(size: str, settings: Settings, stack: contextlib.ExitStack) -> Systems:
    shard_count = get_shard_count(settings)
    concurrency = SATURATION[size]
    cluster = Cluster(settings, stack, 3 * shard_count)
    systems: Systems = {
        f"ramvol/{shard_count}x{depth}": functools.partial(
            sample_ramvol, settings, cluster, settings.cpus, "writes", "--size", size,
            "--threads", shard_count, "--depth", depth, *get_fleet_options(settings))
        for depth in concurrency.ramvol_depths
    }
    if settings.has_peers:
        systems |= prepare_valkey_systems(settings, stack, "writes", size,
                                          concurrency.valkey_batches)
        systems["probe"] = functools.partial(
            sample_probe, settings, "--groups", len(settings.cpus), "--size", SIZE_BYTES[size],
            "--batch", concurrency.probe_batch_count)
    return systems


def prepare_read_case(settings: Settings, stack: contextlib.ExitStack) -> Systems:
    """Reads of many volumes, and of one volume through 256 read attachments."""
    shard_count = get_shard_count(settings)
    cluster = Cluster(settings, stack, 3 * shard_count)
    sample_reads = functools.partial(sample_ramvol, settings, cluster, settings.cpus, "reads",
                                     "--threads", 2 * shard_count, "--depth", 256)
    systems: Systems = {
        "ramvol": functools.partial(sample_reads, "--readers", 1, *get_fleet_options(settings)),
        "ramvol hot": functools.partial(sample_reads, "--readers", 256,
                                        "--volume-size", f"{settings.working_set_mib}MiB"),
    }
    if settings.has_peers:
        systems |= prepare_valkey_systems(settings, stack, "reads", "4KiB", ((4, 32),))
    return systems
