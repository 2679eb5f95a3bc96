"""S9: how long a job waits for its volume."""

import contextlib
import functools
import math
import time
from pathlib import Path

from suite.cluster import Cluster
from suite.environment import Settings, create_directory
from suite.samples import Sample, Systems

CLUSTER_SIZE = 5
STARTS_PER_SECOND = 50  # Of --seconds.


def sample_job_starts(settings: Settings, cluster: Cluster, mount_point: Path) -> Sample:
    """Time `ramvol run` from its start until its command's first write has returned."""
    latencies = []
    for _ in range(STARTS_PER_SECOND * settings.seconds):
        name = cluster.generate_volume_name()
        start_time = time.time()
        output = cluster.run_ramvol(
            "run", "--volume", f"{name}:{mount_point}", "--",
            "bash", "-ec", 'echo data >"$0/file"; echo "${EPOCHREALTIME/,/.}"', mount_point)
        latencies.append((float(output) - start_time) * 1e3)
        cluster.run_ramvol("volume", "delete", name)
    latencies.sort()
    return {"p50_ms": latencies[len(latencies) // 2],
            "p99_ms": latencies[math.ceil(0.99 * len(latencies)) - 1]}


def prepare_start_case(settings: Settings, stack: contextlib.ExitStack) -> Systems:
    cluster = Cluster(settings, stack, CLUSTER_SIZE)
    return {"ramvol": functools.partial(sample_job_starts, settings, cluster,
                                        create_directory(stack))}
