"""Racing `ramvol run --output` jobs of one name, which fail, pause, and are cancelled or killed."""

import contextlib
import itertools
import json
import random
import subprocess
import threading
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor

import psutil

from harness.cache_job import read_clock
from harness.cluster import Cluster
from harness.front_ends import is_mounted
from harness.output_checker import OutputJob, OutputRead
from harness.processes import kill_processes, list_process_tree, pause_processes
from harness.programs import EXIT_CODES, run_command

JOB_TIMEOUT_SECONDS = 120
RUNNER_COUNT = 3
PAUSE_SECONDS = [0.3, 0.3, 3, 12]  # The last one outlasts the attachment.
LINE_COUNT = 10_000
WRITE_SCRIPT = (f"cd $0; yes $1 | head -n {LINE_COUNT} > a; echo started; read exit_code;"
                " mkdir directory; cp a directory/b; exit $exit_code")
READ_SCRIPT = "cd $0; find . -type f -exec cat {} +"


class OutputWorkload:
    def __init__(self, hosts: Sequence[Cluster], name: str) -> None:
        self.jobs: list[OutputJob] = []
        self.reads: list[OutputRead] = []
        self._hosts = hosts
        self._name = name
        self._job_numbers = itertools.count()
        self._stop_event = threading.Event()

    @contextlib.contextmanager
    def run_jobs(self) -> Iterator[None]:
        def repeat_jobs() -> None:
            while not self._stop_event.wait(random.uniform(0, 0.5)):
                self.record_job(random.choice(["fail", "kill", "cancel", "pause", *[None] * 5]))
                self.record_read()

        with ThreadPoolExecutor(RUNNER_COUNT) as executor:
            futures = [executor.submit(repeat_jobs) for _ in range(RUNNER_COUNT)]
            try:
                yield
            finally:
                self._stop_event.set()
        for future in futures:
            future.result()

    def record_job(self, fault: str | None) -> None:
        host = random.choice(self._hosts)
        job = OutputJob(f"job-{next(self._job_numbers)}", replaces=random.random() < 0.9)
        self.jobs.append(job)
        directory, result_path = host.make_path("output"), host.make_path("result.json")
        size = random.choice(["8MiB", "256MiB"])  # Root stages an output of the larger size.
        options = f"size={size}{',replace' if job.replaces else ''}"
        process, _ = host.spawn(
            "run", "--result-file", result_path, "--output", f"{self._name}:{directory}:{options}",
            "--", "sh", "-ec", WRITE_SCRIPT, directory, job.name,
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0,
        )
        try:
            if process.stdout.readline():
                self._finish_command(job, process, fault)
            exit_code = int(process.wait(JOB_TIMEOUT_SECONDS))
        finally:
            kill_processes(list_process_tree(process))
            process.stdin.close()
            process.stdout.close()
            if is_mounted(directory):
                run_command("umount", "-l", directory, check=False)
        job.completion_time = read_clock()
        if exit_code >= 0:
            job.exit_code = exit_code
            job.published = json.loads(result_path.read_text())["outputs"][0]["published"]

    def _finish_command(self, job: OutputJob, process: psutil.Popen, fault: str | None) -> None:
        """The fault hits the end of the command, the import, the seal or the publication."""
        job.start_time = read_clock()
        time.sleep(random.choice([0, 0, 0.3]))
        if fault != "fail":
            job.finish_time = read_clock()
        with contextlib.suppress(BrokenPipeError):
            process.stdin.write(b"42\n" if fault == "fail" else b"0\n")
        time.sleep(random.uniform(0, 0.03))
        if fault == "kill":
            kill_processes([process])
        elif fault == "cancel":
            process.terminate()
        elif fault == "pause":
            with pause_processes([process], may_exit=True):
                self._stop_event.wait(random.choice(PAUSE_SECONDS))

    def record_read(self) -> None:
        """A read that fails, as after the replacement of its volume, shows nothing."""
        host = random.choice(self._hosts)
        directory, invoke_time = host.make_path("input"), read_clock()
        result = host.run("run", "--volume", f"{self._name}:{directory}:ro", "--",
                          "sh", "-ec", READ_SCRIPT, directory, check=False,
                          timeout=JOB_TIMEOUT_SECONDS)
        if result.returncode == 0:
            lines = result.stdout.decode(errors="replace").splitlines() or [""]
            is_whole = lines == lines[:1] * 2 * LINE_COUNT
            self.reads.append(OutputRead(invoke_time, lines[0], is_whole))
        elif result.returncode == EXIT_CODES["not_found"] and b"does not exist" in result.stderr:
            self.reads.append(OutputRead(invoke_time, None))
