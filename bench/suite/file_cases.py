"""S1 to S3 and S9: jobs on a mount, against tmpfs, a FUSE pass-through and GlusterFS."""

import contextlib
import functools
import math
import time
from pathlib import Path

from suite.cluster import Cluster
from suite.distant_cluster import DistantCluster, measure_round_trip_us
from suite.environment import Settings, create_directory, report_progress, start_mount
from suite.file_job import FileJob
from suite.glusterfs import mount_glusterfs
from suite.samples import Sample, Systems, bind_new_stack

CLUSTER_SIZE = 5
MIB_PER_THOUSAND_FILES = 100
TOOL_STEPS = ("tar", "git", "npm", "ccache")
STARTS_PER_SECOND = 50  # Of --seconds.


class FileCase:
    """Each sample uses a new, empty file system."""

    def __init__(self, settings: Settings, stack: contextlib.ExitStack) -> None:
        self._settings = settings
        self._job = FileJob(settings, create_directory(stack))
        cluster_type = DistantCluster if settings.round_trip_us else Cluster
        self._cluster = cluster_type(settings, stack, CLUSTER_SIZE)
        if settings.round_trip_us:
            report_progress(f"measured round trip: {measure_round_trip_us():.0f} us")
        self._has_reads = "S3" in settings.rows
        self._default_steps = TOOL_STEPS if "S1" in settings.rows else ("tar",)
        self._write_back_steps = (*TOOL_STEPS, "build")
        self._peer_steps = self._write_back_steps if "S2" in settings.rows else self._default_steps

    def select_systems(self) -> Systems:
        samplers = {}
        if self._settings.rows & {"S1", "S3"}:
            samplers["ramvol"] = self._sample_default_mount
        if "S2" in self._settings.rows:
            samplers["ramvol write-back"] = self._sample_write_back_mount
        if self._settings.has_peers:
            samplers |= {"bindfs": self._sample_bindfs, "tmpfs": self._sample_tmpfs}
        if "glusterfs" in self._settings.optional_peers:
            samplers["glusterfs"] = self._sample_glusterfs
        return {name: bind_new_stack(sampler) for name, sampler in samplers.items()}

    def _run_steps(self, steps: tuple[str, ...], writer: Path, reader: Path) -> Sample:
        sample = {}
        for name in steps:
            sample[f"{name}_s"] = self._job.run_step(name, writer)
            if name == "tar" and self._has_reads:
                sample["read_s"] = self._job.read_tree(reader)
            else:
                self._job.verify_step(name, reader)
        return sample

    def _create_volume(self, stack: contextlib.ExitStack) -> str:
        size_mib = 1024 + MIB_PER_THOUSAND_FILES * self._settings.file_count // 1000
        name = self._cluster.create_volume("files", size_mib)
        stack.callback(self._cluster.run_ramvol, "volume", "delete", name)
        return name

    def _run_on_volume(self, name: str, steps: tuple[str, ...], *options: str) -> Sample:
        with contextlib.ExitStack() as stack:
            writer = self._cluster.mount_volume(stack, name, *options)
            reader = self._cluster.mount_volume(stack, name, "--read-only")
            sample = self._run_steps(steps, writer.path, reader.path)
            sample["writer_mib"] = writer.get_peak_memory_mib()
        return sample

    def _sample_new_reader(self, name: str) -> Sample:
        with contextlib.ExitStack() as stack:
            start_time = time.monotonic()
            reader = self._cluster.mount_volume(stack, name, "--read-only")
            sample = {"mount_ms": (time.monotonic() - start_time) * 1e3,
                      "reader_mib": reader.get_peak_memory_mib()}
        return sample

    def _sample_default_mount(self, stack: contextlib.ExitStack) -> Sample:
        name = self._create_volume(stack)
        sample = self._run_on_volume(name, self._default_steps)
        if self._has_reads:
            sample |= self._sample_new_reader(name)
            self._cluster.run_ramvol("volume", "seal", name)
            reader = self._cluster.mount_volume(stack, name, "--read-only")
            sample["warm_read_s"] = self._read_warm_tree(reader.path)
        return sample

    def _sample_write_back_mount(self, stack: contextlib.ExitStack) -> Sample:
        name = self._create_volume(stack)
        return self._run_on_volume(name, self._write_back_steps, "--write-back")

    def _read_warm_tree(self, reader: Path) -> float:
        self._job.read_tree(reader)
        return self._job.read_tree(reader)

    def _sample_tmpfs(self, stack: contextlib.ExitStack) -> Sample:
        directory = create_directory(stack)
        sample = self._run_steps(self._peer_steps, directory, directory)
        return sample | {"warm_read_s": self._read_warm_tree(directory)}

    def _sample_bindfs(self, stack: contextlib.ExitStack) -> Sample:
        directory = create_directory(stack)
        writer, reader = (start_mount(stack, "bindfs", "-f", directory).path for _ in range(2))
        return self._run_steps(self._peer_steps, writer, reader)

    def _sample_glusterfs(self, stack: contextlib.ExitStack) -> Sample:
        return self._run_steps(("tar",), *mount_glusterfs(stack))


def prepare_file_case(settings: Settings, stack: contextlib.ExitStack) -> Systems:
    return FileCase(settings, stack).select_systems()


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
