"""Concurrent jobs that merge their files into one cache key."""

import json
import sys

from harness import merge_job
from harness.job_runners import JobRunners
from harness.merge_checker import MergeJob, MergeRead
from harness.result_file import omit_stall_warnings

UNKNOWN_OUTCOME_WARNING = "may still have its previous version"


class MergeWorkload:
    def __init__(self, runners: JobRunners, key: str) -> None:
        self.jobs: list[MergeJob] = []
        self.reads: list[MergeRead] = []
        self._runners = runners
        self._key = key

    def record_job(self, has_faults: bool = True) -> None:
        name = self._runners.make_job_name()
        command = [sys.executable, "-S", merge_job.__file__, name]
        record = self._runners.record_job(
            "cache", self._key, "64MiB", ["merge"], command, has_faults
        )
        is_unknown = not record.report or UNKNOWN_OUTCOME_WARNING in record.stderr
        has_warning = "warning:" in omit_stall_warnings(record.stderr)
        self.jobs.append(MergeJob(
            name, record.finish_time, record.completion_time, record.exit_code,
            None if is_unknown else (record.report or {})["published"], has_warning,
        ))
        if not record.first_line.endswith("\n"):
            return
        version = json.loads(record.first_line)
        if version["job_names"] or not has_warning:  # A job may start empty with a warning.
            self.reads.append(MergeRead(
                record.invoke_time, record.start_time, frozenset(version["job_names"]),
                version["stamps"], version["wrong_paths"],
            ))
