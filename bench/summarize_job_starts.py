#!/usr/bin/env python3
"""Summarizes the outputs of job_start_driver from separate machines. See docs/benchmarks.md."""

import argparse
import sys
from pathlib import Path

from suite.job_results import parse_results, print_summary


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("outputs", type=Path, nargs="+", help="one file for each driver")
    parser.add_argument("--phase-seconds", type=float, default=10,
                        help="each line describes the jobs that have started in one such phase")
    options = parser.parse_args()
    results = [result for path in options.outputs for result in parse_results(path.read_text())]
    if not results:
        sys.exit("error: the outputs have no job")
    for index in sorted({result.start_seconds // options.phase_seconds for result in results}):
        first_seconds = index * options.phase_seconds
        print(f"from {first_seconds:.0f} s: ", end="")
        print_summary([result for result in results
                       if result.start_seconds // options.phase_seconds == index],
                      first_seconds, first_seconds + options.phase_seconds)
    sys.exit(1 if any(result.error for result in results) else 0)


if __name__ == "__main__":
    main()
