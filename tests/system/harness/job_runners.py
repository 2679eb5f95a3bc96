"""Threads that repeat publishing jobs with random faults, on the hosts of a cluster."""

import collections
import contextlib
import itertools
import random
import threading
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import Cluster
from harness.namespace_cluster import NamespaceCluster
from harness.publishing_job import JOB_FAULTS, PHASES, JobRecord, JobSpecification, PublishingJob

FAULT_PROBABILITY = 0.5


class JobRunners:
    def __init__(self, cluster: NamespaceCluster, runner_count: int) -> None:
        self.records: list[JobRecord] = []
        self._records_path = cluster.make_path("jobs.txt")
        self._node_hosts = list(cluster.hosts.values())
        self._client_hosts = [cluster.add_client_host() for _ in range(runner_count)]
        self._job_numbers = itertools.count()
        self._thread_state = threading.local()

    @contextlib.contextmanager
    def repeat_action(self, action: Callable[[], None]) -> Iterator[None]:
        stop_event = threading.Event()

        def run_runner(client_host: Cluster) -> None:
            self._thread_state.client_host = client_host
            while not stop_event.wait(random.uniform(0, 0.5)):
                action()

        with ThreadPoolExecutor(len(self._client_hosts)) as executor:
            futures = [executor.submit(run_runner, host) for host in self._client_hosts]
            try:
                yield
            finally:
                stop_event.set()
        for future in futures:
            future.result()

    def make_job_name(self) -> str:
        return f"job-{next(self._job_numbers)}"

    def draw_host(self) -> Cluster:
        """Only its own runner uses a host without a node, because a job's fault can cut it off."""
        client_host = getattr(self._thread_state, "client_host", self._client_hosts[0])
        return random.choice([*self._node_hosts, client_host])

    def record_job(
        self, kind: str, name: str, size: str, flags: Sequence[str], command: Sequence[object],
        has_faults: bool = True,
    ) -> JobRecord:
        has_fault = has_faults and random.random() < FAULT_PROBABILITY
        fault = random.choice(JOB_FAULTS) if has_fault else None
        host = self._thread_state.client_host if fault == "cut" else self.draw_host()
        specification = JobSpecification(
            kind, name, size, flags, command, random.random() < 0.4, fault, random.choice(PHASES)
        )
        self.records.append(record := PublishingJob(host, specification).record_job())
        return record

    def count_outcomes(self) -> dict[str, int]:
        counts: collections.Counter[str] = collections.Counter()
        for record in self.records:
            job, report = record.specification, record.report or {}
            fault = f"{job.fault}.{job.phase}" if job.fault not in (None, "fail") else job.fault
            counts[f"{job.kind}.{'steps' if job.has_steps else 'run'}"] += 1
            counts[f"{job.kind}.fault.{fault}"] += 1
            counts[f"{job.kind}.exit.{record.exit_code}.published.{report.get('published')}"] += 1
        return dict(sorted(counts.items()))

    def assert_no_violations(self, violations: Iterable[str]) -> None:
        """Also check the revocations, and write the records to the cluster's directory."""
        self._records_path.write_text("".join(f"{record}\n" for record in self.records))
        texts = [*violations, *(f"served_after_revocation: {record}" for record in self.records
                                if record.is_served_after_revocation)]
        assert not texts, "\n".join([f"see {self._records_path}", *texts[:20]])
