"""Checks the history of one cache key whose jobs all have `merge`. See docs/history-checker.md."""

import dataclasses
import itertools
import math
from collections.abc import Iterator, Sequence


@dataclasses.dataclass(frozen=True)
class MergeJob:
    name: str
    finish_time: float  # Infinite if the job must not publish.
    completion_time: float
    exit_code: int | None = 0  # None if it is unknown.
    published: bool | None = True  # None after a kill, or a warning of an unknown outcome.
    has_warning: bool = False


@dataclasses.dataclass(frozen=True)
class MergeRead:
    """The version that a job has restored."""

    invoke_time: float
    completion_time: float
    job_names: frozenset[str]
    stamps: Sequence[str]  # The contents of two ranges of the file that every job overwrites.
    wrong_paths: Sequence[str] = ()

    def __str__(self) -> str:
        return (f"the read at {self.invoke_time} of {len(self.job_names)} jobs with "
                f"stamps={self.stamps} and wrong_paths={self.wrong_paths}")


def find_job_violations(job: MergeJob) -> Iterator[str]:
    if job.published and job.finish_time == math.inf:
        yield f"forbidden_publication: {job}"
    if job.published and job.exit_code != 0:
        yield f"wrong_exit_code: {job}"
    if job.exit_code == 0 and not job.published and not job.has_warning:
        yield f"wrong_exit_code: {job} has no warning"


def find_read_violations(read: MergeRead, jobs: Sequence[MergeJob]) -> Iterator[str]:
    if read.wrong_paths or len(read.stamps) != 1 or read.stamps[0] not in (read.job_names or [""]):
        yield f"partial_merge: {read}"
    for job in jobs:
        if job.name not in read.job_names:
            if job.published and job.completion_time < read.invoke_time:
                yield f"lost_merge: {read} lacks {job}"
        elif job.published is False or job.finish_time > read.completion_time:
            yield f"forbidden_publication: {read} has {job}"


def find_order_violations(reads: Sequence[MergeRead]) -> Iterator[str]:
    """The versions form one chain, and reads follow it in real time."""
    ordered_reads = sorted(reads, key=lambda read: len(read.job_names))
    for earlier, later in itertools.pairwise(ordered_reads):
        added_names = later.job_names - earlier.job_names
        if not earlier.job_names <= later.job_names:
            yield f"lost_merge: {later} lacks {sorted(earlier.job_names - later.job_names)}"
        elif not set(later.stamps) <= (added_names or set(earlier.stamps)):
            yield f"outdated_file: {later} follows {earlier}"
    latest = None
    for read in ordered_reads:
        if latest and read.completion_time < latest.invoke_time:
            if len(latest.job_names) < len(read.job_names):
                yield f"stale_version: {latest} follows {read}"
        if not latest or read.invoke_time > latest.invoke_time:
            latest = read


def find_violations(jobs: Sequence[MergeJob], reads: Sequence[MergeRead]) -> Iterator[str]:
    """Each text starts with the name of its rule."""
    for job in jobs:
        yield from find_job_violations(job)
    for read in reads:
        yield from find_read_violations(read, jobs)
    yield from find_order_violations(sorted(reads, key=lambda read: read.invoke_time))
