"""Parsers of command line values."""

import argparse
import os


def parse_names(text: str, valid_names: tuple[str, ...]) -> frozenset[str]:
    canonical_names = {name.lower(): name for name in valid_names}
    try:
        return frozenset(canonical_names[name.strip().lower()] for name in text.split(","))
    except KeyError as error:
        raise argparse.ArgumentTypeError(f"{error} is not one of {', '.join(valid_names)}")


def parse_cpu_list(text: str) -> list[int]:
    ranges = [[int(bound) for bound in part.split("-", 1)] for part in text.split(",")]
    cpus = sorted({cpu for bounds in ranges for cpu in range(bounds[0], bounds[-1] + 1)})
    if not cpus or not set(cpus) <= os.sched_getaffinity(0):
        raise argparse.ArgumentTypeError(f"{text} is not a subset of the available CPUs")
    return cpus


def parse_count(text: str) -> int:
    if int(text) < 1:
        raise argparse.ArgumentTypeError(f"{text} is less than 1")
    return int(text)
