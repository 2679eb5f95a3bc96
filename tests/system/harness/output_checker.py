"""Checks the history of one output's name, which nobody deletes. See docs/history-checker.md."""

import dataclasses
import itertools
import math
from collections.abc import Iterator, Sequence

from harness.programs import EXIT_CODES


@dataclasses.dataclass
class OutputJob:
    """Its volume was created before `start_time`, and can be published only after `finish_time`."""

    name: str
    replaces: bool = True
    start_time: float = math.inf  # The command was seen running.
    finish_time: float = math.inf  # The command was told to exit with 0.
    completion_time: float = math.inf
    exit_code: int | None = None  # None if `ramvol run` was killed.
    published: bool | None = None


@dataclasses.dataclass
class OutputRead:
    invoke_time: float
    job_name: str | None  # None if the name had no volume.
    is_whole: bool = True


def find_job_violations(job: OutputJob) -> Iterator[str]:
    if job.exit_code is None:
        return
    if (job.exit_code == 0) != bool(job.published) or (
        job.published is None and job.exit_code != EXIT_CODES["unknown_outcome"]
    ):
        yield f"wrong_exit_code: {job}"


def find_read_violations(read: OutputRead, jobs: Sequence[OutputJob]) -> Iterator[str]:
    source = next((job for job in jobs if job.name == read.job_name), None)
    if not read.is_whole or (read.job_name is not None and source is None):
        yield f"partial_output: {read}"
        return
    for job in jobs:
        if job.published and job.completion_time < read.invoke_time and job is not source:
            if source is None or source.start_time < job.finish_time:
                yield f"lost_publication: {read} follows {job}"


def find_violations(jobs: Sequence[OutputJob], reads: Sequence[OutputRead]) -> Iterator[str]:
    """Each text starts with the name of its rule."""
    read_names = {read.job_name for read in reads}
    publishers = [job for job in jobs if job.published or job.name in read_names]
    for job in jobs:
        yield from find_job_violations(job)
    for read in reads:
        yield from find_read_violations(read, jobs)
    for job in publishers:
        if job.published is False or job.finish_time == math.inf:
            yield f"forbidden_publication: {job}"
    for pair in itertools.combinations(publishers, 2):
        if not any(later.replaces and earlier.finish_time < later.start_time
                   for earlier, later in itertools.permutations(pair)):
            yield f"wrong_replacement: {pair}"
