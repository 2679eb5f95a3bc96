"""The popular sealed cache of a fleet run, which jobs on all machines read at the same time."""

import contextlib
import os
import re
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

from suite.environment import (BenchmarkError, create_directory, run_command, stop_process,
                               wait_until)
from suite.fleet_load import format_job_error
from suite.fleet_machine import FIRST_PORT, Machine
from suite.fleet_plan import COORDINATOR_INDEX, JsonObject, Layout, Phase, sleep_until

CACHE_KEY = "bench-popular"
FILE_COUNT = 64
JOBS_PER_MACHINE = 3
MONITOR_ADDRESS = f"127.0.0.1:{FIRST_PORT - 2}"
MONITOR_SECONDS = 3  # Before the next phase, whose fault may reset the counters.
SENT_BYTES_PATTERN = r'ramvol_node_cache_sent_bytes_total{.*destination="node".*} (\S+)'


def find_cache_phase(machine: Machine) -> Phase | None:
    return next((phase for phase in machine.phases if phase.has_load("cache")), None)


def get_volume_bytes(machine: Machine) -> int:
    """Each clone reserves this size, which includes the file system's own use."""
    return int(machine.arguments.cache_mib * 9 // 8 + 4) * 2**20


def publish_cache(machine: Machine, size_bytes: int) -> None:
    with contextlib.ExitStack() as stack:
        source, directory = create_directory(stack), create_directory(stack)
        for index in range(FILE_COUNT):
            (source / f"file-{index}").write_bytes(os.urandom(size_bytes // FILE_COUNT))
        run_command("sh", "-ec", "md5sum file-* >checksums", cwd=source)
        machine.client.run_ramvol(
            "run", "--cache", f"{CACHE_KEY}:{directory}:required", "--size",
            get_volume_bytes(machine), "--", "cp", "-r", f"{source}/.", directory)


def read_metrics() -> str:
    """Return an empty string until the monitor has polled the root leader."""
    with contextlib.suppress(OSError):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        opener.open(f"http://{MONITOR_ADDRESS}/readyz").close()
        with opener.open(f"http://{MONITOR_ADDRESS}/metrics") as response:
            return str(response.read().decode())
    return ""


def measure_cache_traffic(machine: Machine, _layout: Layout) -> JsonObject:
    """Publish the cache. Return the bytes of it that each node sends to others in its phase."""
    if machine.index != COORDINATOR_INDEX or not (phase := find_cache_phase(machine)):
        return {}
    size_bytes = machine.arguments.cache_mib * 2**20
    sleep_until(machine.phases[2].start_time)  # The placement then avoids the filled cells.
    publish_cache(machine, size_bytes)
    sleep_until(phase.end_time - MONITOR_SECONDS)
    monitor = machine.start_process(
        "monitor", *machine.client.build_command("monitor", "--listen", MONITOR_ADDRESS))
    try:
        wait_until(lambda: bool(read_metrics()), "the monitor had polled the root leader")
        sent_bytes = list(map(float, re.findall(SENT_BYTES_PATTERN, read_metrics())))
    finally:
        stop_process(monitor)
    return {"size_bytes": size_bytes, "sent_bytes": sent_bytes,
            "seconds": phase.get_seconds() - MONITOR_SECONDS}


def read_cache(machine: Machine, _layout: Layout) -> list[JsonObject]:
    """Each job verifies every file of its own clone."""
    if not (phase := find_cache_phase(machine)):
        return []

    def run_job(start_time: float) -> JsonObject:
        try:
            with contextlib.ExitStack() as stack:
                directory = create_directory(stack)
                machine.client.run_ramvol(
                    "run", "--cache", f"{CACHE_KEY}:{directory}:no-save,required",
                    "--size", get_volume_bytes(machine), "--",
                    "sh", "-ec", 'cd "$0"; md5sum --quiet --check checksums >&2', directory)
            return {"seconds": time.time() - start_time}
        except (BenchmarkError, OSError) as error:
            return {"error": format_job_error(error)}

    sleep_until(phase.start_time)
    with ThreadPoolExecutor(JOBS_PER_MACHINE) as executor:
        return list(executor.map(run_job, [phase.start_time] * JOBS_PER_MACHINE))
