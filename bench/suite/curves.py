"""Measures the data of the plots: p99 against offered load, and latency across each fault."""

import contextlib
import functools
from typing import Any

from suite import api_cases
from suite.cluster import Cluster
from suite.environment import BenchmarkError, Settings
from suite.fault_cases import FAULTS, run_fault
from suite.samples import Recorder, Systems

RATES = (25_000, 50_000, 100_000, 200_000, 400_000, 800_000)
VALKEY_BATCHES = ((4, 64), (16, 32))  # Connections per shard, and the largest batch.
SERIES_INTERVAL_MS = 25
PLOTTED_FAULTS = ("kill all daemons", "kill leader anchor", "pause leader")


def prepare_load_case(settings: Settings, stack: contextlib.ExitStack) -> Systems:
    """The set-up of S5 at 4 KiB, in an open loop. Each system is named NAME@RATE."""
    shard_count = api_cases.get_shard_count(settings)
    samplers: Systems = {
        "ramvol": functools.partial(
            api_cases.sample_ramvol, settings, Cluster(settings, stack, 3 * shard_count),
            settings.cpus, "writes", "--size", "4KiB", "--threads", shard_count,
            *api_cases.get_fleet_options(settings)),
        **api_cases.prepare_valkey_systems(settings, stack, "writes", "4KiB", VALKEY_BATCHES),
    }
    return {f"{name}@{rate}": functools.partial(sampler, "--rate", rate)
            for rate in RATES for name, sampler in samplers.items()}


def measure_load_curves(settings: Settings) -> dict[str, list[Any]]:
    """Return, per system, [offered k/s, lowest achieved k/s, p99 in us of each run] per rate."""
    recorder = Recorder(settings.run_count)
    recorder.run_case("load", functools.partial(prepare_load_case, settings))
    if recorder.failures:
        raise BenchmarkError(recorder.failures[0])
    curves: dict[str, list[Any]] = {}
    for system_name, samples in recorder.results["load"].items():
        name, rate = system_name.split("@")
        curves.setdefault(name, []).append([
            int(rate) // 1000, round(min(sample["thousands_per_second"] for sample in samples)),
            *(round(sample["p99_us"]) for sample in samples)])
    return curves


def measure_fault_series(settings: Settings, fault_name: str) -> dict[str, Any]:
    """`max_us` is the highest latency in each interval, or 0 if no operation completed in it."""
    with contextlib.ExitStack() as stack:
        run = run_fault(settings, FAULTS[fault_name], stack, "--series", f"{SERIES_INTERVAL_MS}ms")
    return {
        "interval_ms": SERIES_INTERVAL_MS,
        "fault_ms": round(run.fault_seconds * 1e3),
        "stall_ms": round(run.report["longest_stall_ms"], 1),
        "error_count": run.report["error_count"],
        "election_count": run.election_count,
        "max_us": [round(interval["max_us"]) if interval["count"] else 0
                   for interval in run.report["series"]],
    }


def measure_curves(settings: Settings) -> dict[str, Any]:
    return {"load": measure_load_curves(settings),
            "faults": {name: measure_fault_series(settings, name) for name in PLOTTED_FAULTS}}
