"""One machine's part in a round of the main job: its writers, and the previous machine's readers.

Each half of a job is a main_job.sh that is spawned early, so that no launch waits for this process.
"""

import contextlib
import hashlib
import os
import random
import re
import selectors
import shutil
import signal
import socket
import subprocess
import tarfile
import tempfile
import time
from pathlib import Path

from suite.environment import WORK_DIRECTORY, BenchmarkError, get_program
from suite.fleet_machine import Machine
from suite.fleet_plan import JsonObject, Phase, sleep_until

JOB_SCRIPT = Path(__file__).with_name("main_job.sh")
STEPS = ("write", "read")
SPAWN_SECONDS = 4  # From the start of a round's phase until its jobs start.
CACHE_KEY_COUNT = 100
MAX_MESSAGE_LENGTH = 400


class Tree:
    """The input of every job. It must be the same on all machines."""

    def __init__(self, source_directory: Path, file_count: int, directory: Path) -> None:
        paths = sorted(path for path in source_directory.rglob("*")
                       if path.is_file() and not path.is_symlink())[:file_count]
        if len(paths) < file_count:
            raise BenchmarkError(f"--tree {source_directory} has fewer than {file_count} files")
        self.content = b"".join(map(Path.read_bytes, paths))
        self.archive_path = directory / "tree.tar"
        with tarfile.open(self.archive_path, "w", format=tarfile.GNU_FORMAT) as archive:
            for path in paths:
                archive.add(path, "tree" / path.relative_to(source_directory))

    def compute_digest(self, job_name: str) -> str:
        """Return the digest of the files in that job's artifact."""
        return hashlib.sha256(f"{job_name}\n".encode() + self.content).hexdigest()


def read_cpu_seconds(path: Path) -> float:
    """`path` has the output of the shell's `times`, unless the shell has failed."""
    durations = re.findall(r"(\d+)m([\d.]+)s", path.read_text() if path.exists() else "")
    return round(sum(60 * int(minutes) + float(seconds) for minutes, seconds in durations), 3)


class Round:
    def __init__(self, machine: Machine, tree: Tree, phase: Phase,
                 stack: contextlib.ExitStack) -> None:
        self.machine = machine
        self.tree = tree
        self.phase = phase
        self.features = phase.name.split("+")
        self.is_local = "tmpfs" in self.features
        self.directory = Path(tempfile.mkdtemp(dir=WORK_DIRECTORY))
        stack.callback(shutil.rmtree, self.directory, ignore_errors=True)  # Dead mounts remain.
        self.processes: dict[tuple[str, str], subprocess.Popen[bytes]] = {}
        self.records: dict[str, JsonObject] = {}  # By job name. The keys of each are its events.
        self.running_count = 2 * machine.arguments.jobs
        self.starting_names = set(self._list_names(machine.index))
        event_descriptor, self.report_descriptor = os.pipe()
        stack.callback(os.close, self.report_descriptor)
        self.event_pipe = stack.enter_context(open(event_descriptor, "rb", buffering=0))
        stack.callback(self._stop_processes)

    def _list_names(self, machine_index: int) -> list[str]:
        prefix = f"bench-job-{self.machine.phases.index(self.phase)}"
        return [f"{prefix}-{machine_index % len(self.machine.addresses)}-{job_index}"
                for job_index in range(self.machine.arguments.jobs)]

    def _get_directory(self, step: str, name: str) -> Path:
        return self.directory / step / name

    def _build_prefix(self, step: str, name: str) -> list[object]:
        if self.is_local:
            return []
        directory, size = self._get_directory(step, name), self.machine.arguments.volume_size
        if step == "read":
            options = ["--volume", f"{name}:{directory}:ro"]
        elif "output" in self.features:
            options = ["--output", f"{name}:{directory}:size={size}"]
        else:
            options = ["--volume", f"{name}:{directory}:size={size}", "--async"]
        if step == "write" and "cache" in self.features:
            ranks = range(1, CACHE_KEY_COUNT + 1)
            rank, = random.Random(name).choices(ranks, [1 / rank for rank in ranks])
            options += ["--cache", f"bench/{rank}:{directory}.cache:size={size},required"]
        return [get_program(self.machine.arguments.build, "bin/ramvol"), "run", *options,
                "--result-file", f"{directory}.json", "--"]

    def _spawn_step(self, step: str, name: str) -> None:
        directory = self._get_directory(step, name)
        directory.parent.mkdir(exist_ok=True)
        if self.is_local and step == "read":
            directory.symlink_to(self._get_directory("write", name))
        else:
            directory.mkdir()
        command = ["nice", "-n", -os.nice(0), "bash", JOB_SCRIPT, step, name, directory,
                   *self._build_prefix(step, name)]
        with open(f"{directory}.log", "wb") as log_file:
            self.processes[step, name] = subprocess.Popen(
                list(map(str, command)), bufsize=0, stdin=subprocess.PIPE, stderr=log_file,
                stdout=self.report_descriptor, process_group=0,
                env={"PATH": os.environ["PATH"], "RAMVOL_CONFIG": str(self.machine.config_path),
                     "TREE_ARCHIVE": str(self.tree.archive_path),
                     "EXPECTED_DIGEST": self.tree.compute_digest(name)})

    def _resume_step(self, step: str, name: str) -> None:
        pipe = self.processes[step, name].stdin
        assert pipe is not None
        with contextlib.suppress(BrokenPipeError):
            pipe.write(b"\n")

    def _stop_processes(self) -> None:
        for process in self.processes.values():
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGKILL)
        for process in self.processes.values():
            assert process.stdin is not None
            process.stdin.close()
            process.wait()

    def _handle_event(self, line: str, next_machine: socket.socket) -> None:
        name, event, unix_seconds, *exit_code = line.split()
        self.records.setdefault(name, {})[event] = round(float(unix_seconds), 3)
        if exit_code:
            self.records[name][f"{event}-code"] = int(exit_code[0])
            self.running_count -= 1
        if name in self.starting_names and event in ("write-mount", "write-exit"):
            self.starting_names.remove(name)
            if "barrier" in self.features and not self.starting_names:
                for waiting_name in self._list_names(self.machine.index):
                    self._resume_step("write", waiting_name)
        if event == "write-exit" and self.is_local:
            self._resume_step("read", name)
        elif event == "write-exit":
            with contextlib.suppress(ConnectionError):  # The report shows the missing readers.
                next_machine.sendall(f"{name}\n".encode())

    def run_jobs(self, previous_machine: socket.socket, next_machine: socket.socket) -> JsonObject:
        """Each socket carries the names of the volumes whose writers have exited."""
        writer_names = self._list_names(self.machine.index)
        reader_names = writer_names if self.is_local else self._list_names(self.machine.index - 1)
        for step, names in zip(STEPS, (writer_names, reader_names)):
            for name in names:
                self._spawn_step(step, name)
        sleep_until(start_time := self.phase.start_time + SPAWN_SECONDS)
        for name in writer_names * (1 if "barrier" in self.features else 2):
            self._resume_step("write", name)
        with selectors.DefaultSelector() as selector:
            selector.register(self.event_pipe, selectors.EVENT_READ, bytearray())
            selector.register(previous_machine, selectors.EVENT_READ, bytearray())
            while self.running_count and (timeout := self.phase.end_time - time.time()) > 0:
                for key, _ in selector.select(timeout):
                    if not (data := os.read(key.fd, 1 << 16)):
                        selector.unregister(key.fileobj)
                    *lines, key.data[:] = (key.data + data).split(b"\n")
                    for line in map(bytearray.decode, lines):
                        if key.fileobj is self.event_pipe:
                            self._handle_event(line, next_machine)
                        elif ("read", line) in self.processes:  # Or else of an earlier round.
                            self._resume_step("read", line)
        self._stop_processes()
        return {"start_time": start_time, "stored_bytes": self._measure_files(writer_names[0]),
                "steps": [self._describe_step(*key) for key in self.processes]}

    def _measure_files(self, name: str) -> JsonObject:
        """The files of a job are visible after its end only on tmpfs."""
        path = self._get_directory("write", name) / "artifact"
        return {"tree": len(self.tree.content),
                "artifact": path.stat().st_size if self.is_local else 0}

    def _describe_step(self, step: str, name: str) -> JsonObject:
        directory = self._get_directory(step, name)
        return {
            "step": step, "name": name,
            **{event.removeprefix(f"{step}-"): value
               for event, value in self.records.get(name, {}).items() if event.startswith(step)},
            "cpu_seconds": read_cpu_seconds(directory.with_suffix(".total_times")),
            "tool_cpu_seconds": read_cpu_seconds(directory.with_suffix(".tool_times")),
            "message": directory.with_suffix(".log").read_text()[-MAX_MESSAGE_LENGTH:]}
