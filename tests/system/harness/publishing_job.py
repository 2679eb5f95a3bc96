"""Runs a job with one cache or output, and injects a fault into one of its phases.

The job's command prints one line when it has started, and then reads its exit code from stdin.
"""

import contextlib
import dataclasses
import json
import math
import os
import random
import subprocess
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

import psutil

from harness.cache_job import read_clock
from harness.cluster import Cluster, JsonObject
from harness.front_ends import is_mounted
from harness.namespace_cluster import isolate_client_host
from harness.processes import (
    EXITED_PROCESS_ERRORS, kill_processes, list_process_tree, pause_processes
)
from harness.programs import EXIT_CODES, run_command
from harness.waiting import wait_until

JOB_TIMEOUT_SECONDS = 120
FAILURE_EXIT_CODE = 42
LAPSE_SECONDS = 12  # It outlasts an attachment.
FAULT_SECONDS = [0.3, 0.3, 3, LAPSE_SECONDS]
# "cut" needs a host without a node. "revoke" gives the job a token of its own.
JOB_FAULTS = ("fail", "kill", "kill", "kill", "cancel", "cancel", "pause", "pause", "cut", "revoke")
REFUSAL_NAMES = ("already_exists", "expired", "no_quorum", "not_found")  # Nothing is published.
PHASES = ("start", "command", *["publication"] * 8)


@dataclasses.dataclass(frozen=True)
class JobSpecification:
    kind: str  # "cache" or "output"
    name: str
    size: str
    flags: Sequence[str]  # Such as "replace".
    command: Sequence[object]  # It gets the directory as its last argument.
    has_steps: bool = False  # `mount` and `unmount --publish` instead of `run`.
    fault: str | None = None
    phase: str = "publication"


@dataclasses.dataclass
class JobRecord:
    specification: JobSpecification
    invoke_time: float
    start_time: float = math.inf  # The command was seen running.
    finish_time: float = math.inf  # Only from then on may the job publish.
    completion_time: float = math.inf
    first_line: str = ""
    exit_code: int | None = None  # None if the process that reports it was killed.
    report: JsonObject | None = None
    stderr: str = ""
    is_served_after_revocation: bool = False


def has_publish_socket(mount: psutil.Process) -> bool:
    with contextlib.suppress(*EXITED_PROCESS_ERRORS, FileNotFoundError):
        links = {os.readlink(path) for path in Path(f"/proc/{mount.pid}/fd").iterdir()}
        lines = Path(f"/proc/{mount.pid}/net/unix").read_text().splitlines()
        return any(f"socket:[{line.split()[6]}]" in links
                   for line in lines if "ramvol-publish/" in line)
    return False


class PublishingJob:
    # The latest duration of a faultless publication, by kind and has_steps.
    _publication_seconds: dict[tuple[str, bool], float] = {}

    def __init__(self, host: Cluster, specification: JobSpecification) -> None:
        self._operator = self._host = host
        self._specification = specification
        self._directory = host.make_path(specification.kind)
        self._record = JobRecord(specification, read_clock())
        self._processes: list[tuple[psutil.Popen, Path]] = []
        self._token_id = ""
        self._may_publish = specification.fault != "fail"

    def record_job(self) -> JobRecord:
        if self._specification.fault == "revoke":
            self._create_token()
        try:
            if self._specification.has_steps:
                self._run_steps()
            else:
                self._run_in_one_process()
            self._record.completion_time = read_clock()
        finally:
            for process, log_path in self._processes:
                kill_processes(list_process_tree(process))
                with contextlib.suppress(BrokenPipeError):
                    process.stdin.close()
                process.stdout.close()
                self._record.stderr += log_path.read_text(errors="replace")
            if is_mounted(self._directory):
                run_command("umount", "-l", self._directory, check=False)
        if not self._specification.fault and self._record.exit_code == 0:
            nanoseconds = self._record.completion_time - self._record.finish_time
            self._publication_seconds[self._get_timing_key()] = min(nanoseconds / 1e9, 1)
        return self._record

    def _get_timing_key(self) -> tuple[str, bool]:
        return self._specification.kind, self._specification.has_steps

    def _create_token(self) -> None:
        result = self._host.run("token", "create", "--tenant", "default", "--json", check=False)
        if result.returncode == 0:
            token = json.loads(result.stdout)
            self._host, self._token_id = self._host.use_token_text(token["token"]), token["id"]

    def _spawn(self, *arguments: object, program: Path | None = None) -> psutil.Popen:
        self._processes.append(self._host.spawn(
            *arguments, program=program, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0
        ))
        return self._processes[-1][0]

    def _run_in_one_process(self) -> None:
        job, result_path = self._specification, self._host.make_path("result.json")
        options = ",".join([f"size={job.size}", *job.flags])
        process = self._spawn(
            "run", "--result-file", result_path, f"--{job.kind}",
            f"{job.name}:{self._directory}:{options}", "--", *job.command, self._directory,
        )
        self._inject_fault("start", process)
        if self._finish_command(process, process):
            self._inject_fault("publication", process)
        exit_code = int(process.wait(JOB_TIMEOUT_SECONDS))
        if exit_code >= 0:
            self._record.exit_code = exit_code
            # A job that fails or is cancelled before it has mounted its cache does not list that.
            reports = json.loads(result_path.read_text())[f"{job.kind}s"]
            self._record.report = reports[0] if reports else {"published": False}

    def _run_steps(self) -> None:
        job = self._specification
        mount = self._spawn("mount", f"--{job.kind}", job.name, self._directory,
                            "--size", job.size, *(f"--{flag}" for flag in job.flags))
        self._inject_fault("start", mount)
        wait_until(lambda: mount.poll() is not None or has_publish_socket(mount),
                   "the mount is ready or has ended", JOB_TIMEOUT_SECONDS)
        if mount.poll() is not None:
            return
        command = self._spawn(*job.command[1:], self._directory, program=Path(str(job.command[0])))
        self._finish_command(command, mount)
        options = ["--publish"] if command.wait(JOB_TIMEOUT_SECONDS) == 0 else []
        unmount = self._spawn("unmount", self._directory, *options)
        kills_unmount = job.fault == "kill" and random.random() < 0.3
        self._inject_fault("publication", unmount if kills_unmount else mount)
        exit_code = int(unmount.wait(JOB_TIMEOUT_SECONDS))
        if exit_code >= 0 and options:
            self._record.exit_code = exit_code
            if exit_code == 0 or exit_code in map(EXIT_CODES.get, REFUSAL_NAMES):
                self._record.report = {"published": exit_code == 0}
        if not options:
            self._record.finish_time = math.inf
        if is_mounted(self._directory):
            self._host.run("unmount", self._directory, check=False, timeout=JOB_TIMEOUT_SECONDS)
        mount.wait(JOB_TIMEOUT_SECONDS)

    def _finish_command(self, command: psutil.Popen, holder: psutil.Popen) -> bool:
        """Return whether the command has started."""
        self._record.first_line = command.stdout.readline().decode()
        if not self._record.first_line:
            return False
        self._record.start_time = read_clock()
        time.sleep(random.choice([0, 0, 0.3]))
        self._inject_fault("command", holder)
        if self._may_publish:
            self._record.finish_time = read_clock()
        exit_code = FAILURE_EXIT_CODE if self._specification.fault == "fail" else 0
        with contextlib.suppress(BrokenPipeError):
            command.stdin.write(b"%d\n" % exit_code)
        return True

    def _inject_fault(self, phase: str, process: psutil.Popen) -> None:
        fault = self._specification.fault
        if phase != self._specification.phase or fault in (None, "fail"):
            return
        if phase == "publication":  # Half of the faults hit its last 50 ms.
            seconds = self._publication_seconds.get(self._get_timing_key(), 0.03)
            time.sleep(random.uniform(random.choice([0, max(0, seconds - 0.05)]), seconds))
        else:
            time.sleep(random.uniform(0, 0.05))
        is_fatal = True
        if fault == "kill":
            kill_processes([process])
        elif fault == "cancel":
            with contextlib.suppress(*EXITED_PROCESS_ERRORS):
                process.terminate()
        elif fault == "revoke":
            is_fatal = self._revoke_token()
        else:
            seconds = random.choice(FAULT_SECONDS)
            with self._suspend_job(process):
                time.sleep(seconds)
            is_fatal = seconds == LAPSE_SECONDS and phase == "command"
        self._may_publish &= not is_fatal

    @contextlib.contextmanager
    def _suspend_job(self, process: psutil.Popen) -> Iterator[None]:
        if self._specification.fault == "cut":
            with isolate_client_host(self._host, random.choice(["input", "output"])):
                yield
        else:
            with pause_processes([process], may_exit=True):
                yield

    def _revoke_token(self) -> bool:
        """Return whether the revocation has succeeded."""
        if not self._token_id:
            return False
        if self._operator.run("token", "revoke", self._token_id, check=False).returncode != 0:
            return False
        listing = self._host.run("volume", "list", check=False)
        self._record.is_served_after_revocation = listing.returncode == 0
        return True
