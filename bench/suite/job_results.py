"""The output of job_start_driver."""

import collections
import math
from dataclasses import dataclass


@dataclass(frozen=True)
class JobResult:
    start_seconds: float
    write_seconds: float
    end_seconds: float
    error: str


def parse_results(output: str) -> list[JobResult]:
    rows = (line.split(" ", 3) for line in output.splitlines()[1:])
    return [JobResult(float(start), float(write), float(end), error)
            for start, write, end, error in rows]


def compute_quantile(values: list[float], fraction: float) -> float:
    return sorted(values)[math.ceil(fraction * len(values)) - 1] if values else math.nan


def print_summary(results: list[JobResult], first_seconds: float, last_seconds: float) -> float:
    """Return the number of jobs that have completed between the two times of the load."""
    errors = collections.Counter(result.error[:120] for result in results if result.error)
    for error, count in errors.most_common(3):
        print(f"{count} jobs: {error}")
    successes = [result for result in results if not result.error]
    start_ms = [1e3 * (result.write_seconds - result.start_seconds) for result in successes]
    # Under overload, starts and ends do not complete at the same rate.
    job_count = sum((first_seconds <= result.write_seconds < last_seconds)
                    + (first_seconds <= result.end_seconds < last_seconds)
                    for result in successes) / 2
    print(f"jobs={len(results)} failed_jobs={errors.total()} "
          f"completed_per_s={job_count / (last_seconds - first_seconds):.0f} "
          f"last_end_s={max(result.end_seconds for result in results):.1f} "
          f"start_p50_ms={compute_quantile(start_ms, 0.5):.1f} "
          f"start_p99_ms={compute_quantile(start_ms, 0.99):.1f} "
          f"start_max_ms={compute_quantile(start_ms, 1):.0f}")
    return job_count
