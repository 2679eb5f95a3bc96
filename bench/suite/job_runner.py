"""Runs one job on one storage system, and measures its steps.

A sample's metrics without a slash describe the whole job. The others are STEP/seconds,
STEP/requests/OPCODE and STEP/round_trips/OPCODE.
"""

import contextlib
import os
import re
import resource
import time
from collections.abc import Iterable
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

import psutil

from suite import fuse_trace
from suite.environment import (JOB_USER_ID, build_user_prefix, restrict_cpus, run_command,
                               start_server, wait_until)
from suite.job_definitions import Job
from suite.network import Network
from suite.samples import Sample
from suite.storage import Access, Storage, Volume, create_public_directory

NEIGHBOUR_BATCH_SIZE = 16

# The shell's parameters are the volume's directory, and a directory for the records.
PROLOGUE = """\
records=$2
begin_step() { echo "$1 $EPOCHREALTIME" >>"$records/steps"; }
begin_step mount
trap 'echo "this command failed: $BASH_COMMAND" >&2' ERR
cd "$1"
exec >"$records/output"
stat --format=%d . >"$records/device"
"""
EPILOGUE = """
begin_step unmount
times >"$records/times"
"""


def get_cpu_seconds(pids: Iterable[int]) -> float:
    """Return the CPU time of the processes and of their descendants."""
    seconds = 0.0
    for root in map(psutil.Process, pids):
        for process in (root, *root.children(recursive=True)):
            with contextlib.suppress(psutil.NoSuchProcess):
                seconds += sum(process.cpu_times()[:4])  # Includes the children that have ended.
    return seconds


@dataclass(frozen=True)
class Runner:
    network: Network
    is_busy: bool
    has_root: bool
    is_traced: bool
    tools_directory: Path
    spare_cpus: Sequence[int] = ()  # Of no host. They run the job's readers and busy writer.

    def take_sample(self, job: Job, inputs: Path, storage: Storage, options: list[str],
                    stack: contextlib.ExitStack) -> Sample:
        self.network.update_round_trip()
        volume = storage.create_volume(stack, options)
        if script := job.setup_script or job.warm_up_script:
            self._run_untimed(script, inputs, volume, is_read_only=False)
        if job.is_sealed:
            volume.seal()
        records = create_public_directory(stack)
        with contextlib.ExitStack() as run_stack:
            self._start_neighbours(run_stack, job, volume)
            access = volume.open(run_stack, is_read_only=bool(job.setup_script))
            if self.is_traced:
                fuse_trace.start_recording(run_stack, records / "trace")
            sample, step_times = self._run_timed(job, inputs, storage, access, records)
        if job.is_sealed_for_output:
            volume.seal()
        job.check_output(self._run_untimed(job.output_script, inputs, volume, is_read_only=True)
                         if job.output_script else (records / "output").read_bytes())
        sample["round_trip_us"] = self.network.round_trip_us
        if self.is_traced:
            sample |= count_step_requests(records, step_times, self.network.round_trip_us)
        return sample

    def take_tcp_sample(self, job: Job, stack: contextlib.ExitStack) -> Sample:
        self._start_spinners(stack)
        sizes = (0, job.transferred_bytes) if job.setup_script else (job.transferred_bytes, 0)
        return {"total_s": self.network.measure_transfer_seconds(*sizes)}

    def _build_user_prefix(self) -> list[str]:
        return build_user_prefix(0 if self.has_root else JOB_USER_ID)

    def _run_script(self, script: str, inputs: Path, access: Access, records: Path) -> None:
        (records / "job.sh").write_text(PROLOGUE + script + EPILOGUE)
        run_command(*(access.command_prefix or self._build_user_prefix()), "env", "-i",
                    "PATH=/usr/local/bin:/usr/bin:/bin", f"HOME={records}", f"TMPDIR={records}",
                    f"INPUTS={inputs}", f"TOOLS={self.tools_directory}",
                    f"IS_LENIENT={str(access.is_lenient).lower()}",
                    "bash", "-e", "-o", "pipefail", "job.sh", access.path, records, cwd=records)

    def _run_untimed(self, script: str, inputs: Path, volume: Volume, is_read_only: bool) -> bytes:
        with contextlib.ExitStack() as stack:
            records = create_public_directory(stack)
            access = volume.open_remotely(stack) if is_read_only else volume.open(stack, False)
            self._run_script(script, inputs, access, records)
            output = (records / "output").read_bytes()
        return output

    def _start_neighbours(self, stack: contextlib.ExitStack, job: Job, volume: Volume) -> None:
        """Start the job's busy writer and readers, and wait until each has its mount."""
        scripts = [(job.reader_script, True)] * job.reader_count
        scripts += [(job.busy_writer_script, False)] if job.busy_writer_script else []
        markers = create_public_directory(stack)
        cpus = self.spare_cpus or self.network.hosts[-1].cpus or self.network.hosts[0].cpus
        accesses = [volume.open_neighbour(stack, is_read_only) for _, is_read_only in scripts]
        processes = []
        for index, (access, (script, _)) in enumerate(zip(accesses, scripts)):
            marker = markers / str(index)
            with restrict_cpus(cpus):  # A batch starts together, and only its last is awaited.
                is_awaited = (index + 1) % NEIGHBOUR_BATCH_SIZE == 0 or index + 1 == len(scripts)
                processes.append(start_server(
                    stack, marker.exists if is_awaited else lambda: True, *access.command_prefix,
                    "bash", "-ec", f"cd {access.path}; : >{marker}; {script}"))
        wait_until(lambda: len(os.listdir(markers)) == len(scripts), "every neighbour had a mount")
        for process in processes:  # They unmount together, before `stack` waits for each.
            stack.callback(process.terminate)

    def _start_spinners(self, stack: contextlib.ExitStack) -> list[int]:
        """They share the job's session, cgroup, priority and CPUs."""
        return [start_server(stack, lambda: True, *self._build_user_prefix(), "sh", "-c",
                             "while :; do :; done").pid
                for _ in os.sched_getaffinity(0) if self.is_busy]

    def _run_timed(self, job: Job, inputs: Path, storage: Storage, access: Access,
                   records: Path) -> tuple[Sample, dict[str, tuple[float, float]]]:
        """Also return the Unix times of each step's start and end."""
        script = "\n".join(f"begin_step {name}\n{step}" for name, step in job.steps.items())
        with contextlib.ExitStack() as stack:
            groups = {
                "mount": [access.mount_pid] if access.mount_pid else [],
                "local_server": [server.pid for host, server in storage.servers if not host.index],
                "other_server": [server.pid for host, server in storage.servers if host.index],
                "spinner": self._start_spinners(stack),
            }

            def read_cpu_seconds() -> Sample:
                return {"command": sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]),
                        **{name: get_cpu_seconds(pids) for name, pids in groups.items()}}

            initial_cpu = read_cpu_seconds()
            start_time = time.time()
            self._run_script(script, inputs, access, records)
            end_time = time.time()
            cpu = {name: value - initial_cpu[name] for name, value in read_cpu_seconds().items()}
        tool_seconds = sum(60 * int(minutes) + float(seconds) for minutes, seconds
                           in re.findall(r"(\d+)m([\d.]+)s", (records / "times").read_text()))
        sample = {"total_s": end_time - start_time, "tool_cpu_s": tool_seconds,
                  "mount_cpu_s": cpu["mount"] + max(cpu["command"] - tool_seconds, 0)}
        sample |= {f"{name}_cpu_s": cpu[name] for name in ("local_server", "other_server")
                   if groups[name]}
        if self.is_busy:
            sample["spinner_loss_s"] = len(groups["spinner"]) * sample["total_s"] - cpu["spinner"]
        starts = dict(line.split() for line in (records / "steps").read_text().splitlines())
        bounds = [start_time, *map(float, list(starts.values())[1:]), end_time]
        step_times = dict(zip(starts, zip(bounds, bounds[1:])))
        sample |= {f"{name}/seconds": end - start for name, (start, end) in step_times.items()}
        return sample, step_times


def count_step_requests(records: Path, step_times: dict[str, tuple[float, float]],
                        round_trip_us: float) -> Sample:
    requests = fuse_trace.read_requests(records / "trace", int((records / "device").read_text()))
    sample: Sample = {}
    for step, (start_time, end_time) in step_times.items():
        step_requests = [request for request in requests
                         if start_time <= request.start_time < end_time]
        counts = {"requests": fuse_trace.count_requests(step_requests)}
        if round_trip_us:
            counts["round_trips"] = fuse_trace.count_serial_round_trips(step_requests,
                                                                        round_trip_us)
        for kind, counter in counts.items():
            sample |= {f"{step}/{kind}/{opcode}": count for opcode, count in counter.items()}
            sample[kind] = sample.get(kind, 0) + counter.total()
    return sample
