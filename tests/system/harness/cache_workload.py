"""Concurrent `ramvol run --cache` jobs on a few keys, which succeed, fail, pause and are killed."""

import collections
import contextlib
import dataclasses
import itertools
import json
import random
import select
import subprocess
import sys
import threading
import time
from collections.abc import Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor

import psutil

from harness import cache_job
from harness.cache_job import append_fields, read_clock
from harness.cluster import Cluster
from harness.front_ends import is_mounted
from harness.history import History
from harness.processes import kill_processes, list_process_tree, pause_processes
from harness.programs import EXIT_CODES, run_command

JOB_TIMEOUT_SECONDS = 120
FAILURE_EXIT_CODE = 42
# Within an attachment, beyond it, and beyond the ttl of the clone too.
PAUSE_SECONDS = [0.3, 3, 12, 30]


@dataclasses.dataclass(frozen=True)
class CacheLoad:
    runner_count: int = 3
    mean_gap_seconds: float = 3  # Between two jobs of a runner.
    max_file_size: int = 256 << 10
    fault_probability: float = 0.15


class CacheWorkload:
    """`hosts` maps a host name to the view of the cluster that runs commands on that host."""

    def __init__(
        self, hosts: Mapping[str, Cluster], history: History, load: CacheLoad, prefix: str = "keys"
    ) -> None:
        self.counts: collections.Counter[str] = collections.Counter()
        self._hosts = hosts
        self._history = history
        self._load = load
        # The main key is never deleted and has few concurrent publishers, so its chain grows.
        self._main_key = f"{prefix}/main"
        self._branch_keys = [f"{prefix}/branch-{index}" for index in range(2)]
        self._numbers = itertools.count()
        self._stop_event = threading.Event()

    @contextlib.contextmanager
    def run_jobs(self) -> Iterator[None]:
        with ThreadPoolExecutor(self._load.runner_count + 1) as executor:
            futures = [
                executor.submit(self._repeat_jobs, index)
                for index in range(self._load.runner_count)
            ]
            futures.append(executor.submit(self._repeat_deletions))
            try:
                yield
            finally:
                self._stop_event.set()
        for future in futures:
            future.result()

    def read_every_key(self) -> None:
        for key in (self._main_key, *self._branch_keys):
            self.record_job([key], change_count=0)

    def _repeat_jobs(self, runner_index: int) -> None:
        while not self._stop_event.wait(random.uniform(0, 2 * self._load.mean_gap_seconds)):
            if runner_index == 0:
                self.record_job([self._main_key], random.randint(1, 20))
                continue
            keys = [*random.sample(self._branch_keys, random.randint(1, 2)), self._main_key]
            has_fault = random.random() < self._load.fault_probability
            self.record_job(
                keys[-1:] if random.random() < 0.15 else keys,
                change_count=random.choice([0, 1, 5, 20, 20, 40]),
                seconds=random.choice([0, 0, 0, 0.2, 0.2, 2]),
                exit_code=FAILURE_EXIT_CODE if random.random() < 0.2 else 0,
                saves=random.random() < 0.85,
                fault=random.choice(["kill", "pause"]) if has_fault else None,
            )

    def _draw_host(self, kind: str) -> tuple[Cluster, str]:
        host_name = random.choice(list(self._hosts))
        return self._hosts[host_name], f"{kind}.{host_name}.{next(self._numbers)}"

    def _add_fields(self, name: str, **fields: object) -> None:
        append_fields(self._history.cache_records_path, name, **fields)

    def record_job(
        self, keys: Sequence[str], change_count: int, seconds: float = 0, exit_code: int = 0,
        saves: bool = True, fault: str | None = None,
    ) -> None:
        host, name = self._draw_host("job")
        directory, result_path = host.make_path("cache"), host.make_path("result.json")
        cache = f"{','.join(keys)}:{directory}{'' if saves else ':no-save'}"
        self._add_fields(name, keys=keys, saves=saves, invoke_time=read_clock())
        process, log_path = host.use_default_cache_timeout().spawn(
            "run", "--cache", cache, "--size", 24 * self._load.max_file_size + (8 << 20),
            "--result-file", result_path, "--", sys.executable, "-S", cache_job.__file__,
            directory, self._history.cache_records_path, name, self._load.max_file_size,
            change_count, seconds, exit_code, stdout=subprocess.PIPE, bufsize=0,
        )
        try:
            if fault:
                self._inject_fault(fault, name, process)
            process.communicate(timeout=JOB_TIMEOUT_SECONDS)
        finally:
            kill_processes(list_process_tree(process))
            if is_mounted(directory):
                run_command("fusermount3", "-u", "-z", directory)
        self._add_fields(
            name, completion_time=read_clock(), exit_code=process.wait(),
            result=json.loads(result_path.read_text()) if result_path.exists() else None,
            stderr=log_path.read_text(),
        )
        result_path.unlink(missing_ok=True)

    def _inject_fault(self, fault: str, name: str, process: psutil.Popen) -> None:
        """The fault hits the cloning, the command, or the flush, seal and publication."""
        step_index = random.choice([0, 1, 2, 2])
        for _ in range(step_index):
            if select.select([process.stdout], [], [], JOB_TIMEOUT_SECONDS)[0]:
                process.stdout.readline()
        time.sleep(random.uniform(0, random.choice([0.003, 0.03])))
        self.counts[f"fault.job_{fault}.{('clone', 'command', 'publication')[step_index]}"] += 1
        if fault == "kill":
            with self._history.record_event("kill", name):
                kill_processes([process])
            return
        with pause_processes([process], may_exit=True), self._history.record_event("pause", name):
            self._stop_event.wait(random.choice(PAUSE_SECONDS))

    def _repeat_deletions(self) -> None:
        while not self._stop_event.wait(random.uniform(0, 20)):
            self.record_deletion(random.choice(self._branch_keys))

    def record_deletion(self, key: str) -> None:
        """Repeat `cache delete` until it has a verdict, after which no earlier attempt applies."""
        names = []
        while True:
            host, name = self._draw_host("delete")
            names.append(name)
            self._add_fields(name, keys=[key], invoke_time=read_clock())
            result = host.run("cache", "delete", key, check=False)
            self._add_fields(name, exit_code=result.returncode, stderr=result.stderr.decode())
            if result.returncode in (0, EXIT_CODES["not_found"]):
                break
        for name in names:
            self._add_fields(name, completion_time=read_clock())
